package io.wharf.exec.expression;

import io.wharf.error.WharfException;
import io.wharf.exec.function.RowKernel;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Coalesce;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.Fail;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expression.Parameter;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Builds evaluators. Compilation allocates no row buffers and generates no code. */
public final class ExpressionCompiler {
  private static final int MAX_COMPARED_ELEMENTS = 8;
  private static final int MAX_MEMOIZED_KEY_COUNT = 4;

  private final List<Variable> inputs;
  private final EvaluationContext context;
  private final int maxMemoizedKeyCount;

  private ExpressionCompiler(
      List<Variable> inputs, EvaluationContext context, int maxMemoizedKeyCount) {
    this.inputs = inputs;
    this.context = context;
    this.maxMemoizedKeyCount = maxMemoizedKeyCount;
  }

  /** Returns an evaluator for batches whose columns are {@code inputs}. */
  public static Evaluator compile(
      Expression expression, List<Variable> inputs, EvaluationContext context) {
    return SlicedEvaluation.wrapEvaluator(
        compileForSlices(expression, inputs, context), expression.type());
  }

  /** Returns an evaluator that only {@link SlicedEvaluation#evaluateSlices} may call. */
  public static Evaluator compileForSlices(
      Expression expression, List<Variable> inputs, EvaluationContext context) {
    return new ExpressionCompiler(inputs, context, MAX_MEMOIZED_KEY_COUNT).compile(expression);
  }

  /** Returns a filter for batches whose columns are {@code inputs}. */
  public static RowFilter compileFilter(
      Expression predicate, List<Variable> inputs, EvaluationContext context) {
    return SlicedEvaluation.wrapFilter(
        new ConjunctionFilter(
            new ExpressionCompiler(inputs, context, MAX_MEMOIZED_KEY_COUNT)
                .compileOperands(Expressions.splitConjuncts(predicate))),
        SlicedEvaluation.computeMaxRowCount(List.of(predicate)));
  }

  public static ConstantEvaluator createConstantEvaluator(EvaluationContext context) {
    return expression ->
        expression instanceof Constant constant
            ? constant.value()
            : compile(expression, List.of(), context).evaluate(new Batch(1)).getValue(0);
  }

  private Evaluator compile(Expression expression) {
    List<Variable> keys = ExpressionTraits.findMemoizationKeys(expression, maxMemoizedKeyCount);
    if (!keys.isEmpty()) {
      return new MemoizingEvaluator(
          keys.stream().mapToInt(this::getInputIndex).toArray(),
          keys.getFirst().type(),
          compileMemoized(expression, keys),
          expression.type());
    }
    return compileRoot(expression);
  }

  /**
   * Where several columns have too many combinations, the operands of one may still be memoized.
   */
  private Evaluator compileMemoized(Expression expression, List<Variable> keys) {
    return new ExpressionCompiler(keys, context, keys.size() > 1 ? 1 : 0).compileRoot(expression);
  }

  private Evaluator compileRoot(Expression expression) {
    Evaluator rounding =
        EstimatedRounding.tryCompile(
            expression,
            this::compile,
            (exact, operands) ->
                new ExpressionCompiler(operands, context, 0).compileExactly(exact));
    return rounding != null ? rounding : compileExactly(expression);
  }

  private Evaluator compileExactly(Expression expression) {
    return switch (Objects.requireNonNullElse(
        DecimalEvaluators.findFixedPointForm(expression), expression)) {
      case Variable variable -> {
        int index = getInputIndex(variable);
        yield batch -> batch.getColumn(index);
      }
      case Constant constant -> new LiteralEvaluator(constant.type(), constant.value());
      case Call call -> compileCall(call);
      case Cast cast -> compileCast(cast);
      case Comparison comparison ->
          new ComparisonEvaluator(
              comparison.operator(),
              comparison.left().type().kind(),
              compile(comparison.left()),
              compile(comparison.right()));
      case And(List<Expression> operands) -> new LogicalEvaluator(false, compileOperands(operands));
      case Or(List<Expression> operands) -> {
        TupleInEvaluator.Tuples tuples = TupleInEvaluator.findTuples(expression);
        yield tuples == null
            ? new LogicalEvaluator(true, compileOperands(operands))
            : new TupleInEvaluator(
                tuples, Lists.mapAll(tuples.operands(), operand -> compile(operand)));
      }
      case Not(Expression operand) -> UnaryEvaluators.createNot(compile(operand));
      case IsNull(Expression operand) -> UnaryEvaluators.createIsNull(compile(operand));
      case InList in -> compileInList(in);
      case Case searched -> compileCase(searched);
      case Coalesce coalesce ->
          new CoalesceEvaluator(coalesce.type(), compileOperands(coalesce.operands()));
      case Fail fail ->
          batch -> {
            if (batch.rowCount() > 0) {
              throw new WharfException(fail.sqlState(), fail.message());
            }
            return new ColumnBuilder(fail.type()).getView();
          };
      case Parameter _, Subquery _ ->
          throw new IllegalArgumentException("planning did not replace " + expression);
    };
  }

  private int getInputIndex(Variable variable) {
    for (int i = 0; i < inputs.size(); i++) {
      if (inputs.get(i).id() == variable.id()) {
        return i;
      }
    }
    throw new IllegalArgumentException(variable + " is not among the inputs " + inputs);
  }

  private ConditionalOperand[] compileOperands(List<Expression> expressions) {
    ConditionalOperand[] operands = new ConditionalOperand[expressions.size()];
    Arrays.setAll(operands, i -> compileOperand(expressions.get(i)));
    return operands;
  }

  private ConditionalOperand compileOperand(Expression expression) {
    Set<Variable> variables = Expressions.collectVariables(expression);
    int[] inputIndexes = new int[variables.size()];
    int count = 0;
    for (Variable variable : variables) {
      inputIndexes[count++] = getInputIndex(variable);
    }
    return new ConditionalOperand(
        compile(expression), inputIndexes, ExpressionTraits.isSpeculable(expression));
  }

  private Evaluator compileCall(Call call) {
    long bucketWidth = DecimalEvaluators.findBucketWidth(call);
    if (bucketWidth > 0) {
      List<Expression> operands = ((Call) call.arguments().getFirst()).arguments();
      return DecimalEvaluators.createBucketing(
          call, bucketWidth, compile(operands.getFirst()), compile(operands.getLast()));
    }
    Evaluator[] arguments = new Evaluator[call.arguments().size()];
    Arrays.setAll(arguments, i -> compile(call.arguments().get(i)));
    Evaluator decimalFloatEvaluator = DecimalFloatEvaluator.findForCall(call, arguments);
    if (decimalFloatEvaluator != null) {
      return decimalFloatEvaluator;
    }
    RowKernel kernel = RowKernel.createForCall(call, context);
    if (ExactArithmeticEvaluator.supports(call)) {
      return new ExactArithmeticEvaluator(call, arguments[0], arguments[1], kernel);
    }
    Evaluator decimalEvaluator = DecimalEvaluators.findEvaluator(call, arguments);
    if (decimalEvaluator != null) {
      return decimalEvaluator;
    }
    if (BitFieldEvaluator.supports(call)) {
      return new BitFieldEvaluator(call, arguments[0]);
    }
    if (FloatArithmeticEvaluator.supports(call)) {
      return new FloatArithmeticEvaluator(call.function(), arguments[0], arguments[1], kernel);
    }
    if (MemberEvaluator.supports(call)) {
      MemberEvaluator members = new MemberEvaluator(call, arguments[0], arguments[1], kernel);
      return ArrayElementEvaluator.supports(call)
          ? new ArrayElementEvaluator(arguments[0], arguments[1], members)
          : members;
    }
    Evaluator substring = UnaryEvaluators.findSubstring(call, arguments);
    if (substring != null) {
      return substring;
    }
    if (call.function() == ScalarFunction.LOWER || call.function() == ScalarFunction.UPPER) {
      return UnaryEvaluators.createCaseConversion(call, arguments[0], kernel);
    }
    Evaluator like = UnaryEvaluators.findLike(call, arguments);
    if (like != null) {
      return like;
    }
    if (call.function() == ScalarFunction.RANDOM && arguments.length == 0) {
      return compileRandom();
    }
    LongFunctionEvaluator.Kernel division = LongFunctionEvaluator.findDivision(call);
    if (division != null) {
      return new LongFunctionEvaluator(arguments[0], division, call.type());
    }
    Evaluator timestampEvaluator = TimestampEvaluators.findEvaluator(call, arguments, context);
    if (timestampEvaluator != null) {
      return timestampEvaluator;
    }
    return batch -> {
      ColumnVector[] columns = new ColumnVector[arguments.length];
      Arrays.setAll(columns, i -> arguments[i].evaluate(batch));
      return kernel.apply(batch.rowCount(), columns);
    };
  }

  private static Evaluator compileRandom() {
    ResultBuffers buffers = new ResultBuffers();
    return batch -> {
      double[] values = buffers.getDoubles(batch.rowCount());
      ThreadLocalRandom random = ThreadLocalRandom.current();
      for (int row = 0; row < batch.rowCount(); row++) {
        values[row] = random.nextDouble();
      }
      return new DoubleColumn(values, null);
    };
  }

  private Evaluator compileCast(Cast cast) {
    Evaluator operand = compile(cast.operand());
    return ExpressionTraits.isIdentity(cast)
        ? operand
        : CastEvaluators.create(cast, operand, RowKernel.createForCast(cast, context));
  }

  private Evaluator compileCase(Case searched) {
    ConditionalOperand[] conditions =
        compileOperands(searched.branches().stream().map(Expression.When::condition).toList());
    List<Expression> results =
        new ArrayList<>(searched.branches().stream().map(Expression.When::result).toList());
    results.add(searched.otherwise());
    if (searched.type().getPhysicalType() != PhysicalType.LONG
        && results.stream().allMatch(Constant.class::isInstance)) {
      return new ConstantCaseEvaluator(
          searched.type(),
          Lists.mapAll(results, result -> ((Constant) result).value()),
          createCase(
              Type.INTEGER,
              searched,
              conditions,
              IntStream.range(0, results.size())
                  .<Expression>mapToObj(index -> new Constant(Type.INTEGER, Value.of(index)))
                  .toList()));
    }
    return createCase(searched.type(), searched, conditions, results);
  }

  private Evaluator createCase(
      Type type, Case searched, ConditionalOperand[] conditions, List<Expression> results) {
    return type.getPhysicalType() == PhysicalType.LONG && ExpressionTraits.isSpeculable(searched)
        ? new BlendingCaseEvaluator(conditions, compileOperands(results))
        : new CaseEvaluator(type, conditions, compileOperands(results));
  }

  private Evaluator compileInList(InList in) {
    Type type = in.operand().type();
    Evaluator operand = compile(in.operand());
    boolean comparesFaster =
        type.getPhysicalType() == PhysicalType.LONG
            && in.elements().size() <= MAX_COMPARED_ELEMENTS;
    if (!comparesFaster && in.elements().stream().allMatch(Constant.class::isInstance)) {
      return new InListEvaluator(
          type,
          operand,
          in.elements().stream().map(element -> ((Constant) element).value()).toList());
    }
    // The operand becomes an additional input, so that it is evaluated once.
    int inputCount = inputs.size();
    Variable value = new Variable(Integer.MIN_VALUE + inputCount, "operand", type);
    List<Variable> extendedInputs = new ArrayList<>(inputs);
    extendedInputs.add(value);
    Evaluator disjunction =
        new ExpressionCompiler(extendedInputs, context, maxMemoizedKeyCount)
            .compile(
                new Or(
                    Lists.mapAll(
                        in.elements(),
                        element -> new Comparison(ComparisonOperator.EQUAL, value, element))));
    return batch -> {
      ColumnVector[] columns = Arrays.copyOf(batch.columns(), inputCount + 1, ColumnVector[].class);
      columns[inputCount] = operand.evaluate(batch);
      return disjunction.evaluate(new Batch(batch.rowCount(), columns));
    };
  }
}
