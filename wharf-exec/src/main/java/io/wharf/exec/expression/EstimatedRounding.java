package io.wharf.exec.expression;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Decimals;
import io.wharf.type.Int128;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Rounds inexact arithmetic on exact operands, such as {@code round(a / b * c, 2)}, from doubles
 * that carry a bound of their error. Only the rows that lie within that bound of a tie, or that may
 * fail, are computed in decimal floating point.
 *
 * <p>Invariant: the bound covers the rounding errors of both computations, so they agree.
 */
final class EstimatedRounding implements Evaluator {
  /** More operands could leave the range of a double. */
  private static final int MAX_OPERAND_COUNT = 6;

  private static final int MAX_RESULT_DIGITS = 14;

  /** Exceeds the relative error of converting an operand, and of any one operation. */
  private static final double STEP_ERROR = 0x1p-49;

  /** Leaves room for the rounding errors of the bound itself. */
  private static final double MAX_DISTANCE = 0.4999;

  private final Evaluator[] operands;
  private final Term root;
  private final Evaluator exactEvaluator;
  private final Type type;
  private final Gatherer[] gatherers;
  private final ResultBuffers buffers = new ResultBuffers();
  private int[] uncertainRows = {};

  private EstimatedRounding(Evaluator[] operands, Term root, Evaluator exactEvaluator, Type type) {
    this.operands = operands;
    this.root = root;
    this.exactEvaluator = exactEvaluator;
    this.type = type;
    this.gatherers = Gatherer.createArray(operands.length);
  }

  /**
   * Returns null unless {@code expression} is such a rounding.
   *
   * @param exactCompiler compiles an expression of the given inputs without this class
   */
  static @Nullable Evaluator tryCompile(
      Expression expression,
      Function<Expression, Evaluator> operandCompiler,
      BiFunction<Expression, List<Variable>, Evaluator> exactCompiler) {
    Type type = expression.type();
    boolean rounds =
        expression instanceof Call call
            ? call.function() == ScalarFunction.ROUND && DecimalEvaluators.keepsScale(call)
            : expression instanceof Cast && type.variant() == Type.Variant.DECLARED;
    if (!rounds || type.kind() != TypeKind.DECIMAL || type.scale() > MAX_RESULT_DIGITS / 2) {
      return null;
    }
    Expression value = Expressions.getChildren(expression).getFirst();
    if (!isArithmetic(value)) {
      return null;
    }
    List<Expression> operands = new ArrayList<>();
    List<Variable> inputs = new ArrayList<>();
    Expression arithmetic = replaceOperands(value, operands, inputs);
    if (operands.size() > MAX_OPERAND_COUNT
        || !operands.stream().allMatch(operand -> ExactVectors.isExactNumber(operand.type()))) {
      return null;
    }
    Expression exact =
        expression instanceof Cast cast
            ? new Cast(arithmetic, type, cast.explicit())
            : Expressions.mapChildren(
                expression, child -> child.type().isDecimalFloat() ? arithmetic : child);
    return new EstimatedRounding(
        operands.stream().map(operandCompiler).toArray(Evaluator[]::new),
        new Term(arithmetic),
        exactCompiler.apply(exact, inputs),
        type);
  }

  private static boolean isArithmetic(Expression expression) {
    return expression instanceof Call call
        && call.type().isDecimalFloat()
        && switch (call.function()) {
          case ADD, SUBTRACT, MULTIPLY, DIVIDE -> true;
          default -> false;
        };
  }

  /** Replaces each operand by a variable whose id is its index in both lists. */
  private static Expression replaceOperands(
      Expression expression, List<Expression> operands, List<Variable> inputs) {
    if (isArithmetic(expression)) {
      return Expressions.mapChildren(expression, child -> replaceOperands(child, operands, inputs));
    }
    operands.add(expression);
    inputs.add(new Variable(inputs.size(), "operand", expression.type()));
    return inputs.getLast();
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    ColumnVector[] columns = new ColumnVector[operands.length];
    Arrays.setAll(columns, i -> operands[i].evaluate(batch));
    Batch inputs = new Batch(rowCount, columns);
    if (!FastPath.ESTIMATED_ROUNDING.tryUse(rowCount)) {
      return exactEvaluator.evaluate(inputs);
    }
    root.compute(inputs);
    long[] results = buffers.getLongs(rowCount);
    int uncertainCount = roundEstimates(rowCount, results);
    if (uncertainCount > 0) {
      ColumnVector exact =
          exactEvaluator.evaluate(
              Batches.selectAscending(gatherers, inputs, uncertainRows, uncertainCount));
      LongColumn narrow = ExactVectors.narrowColumn(exact, type, uncertainCount);
      if (narrow == null || uncertainCount == rowCount) {
        return uncertainCount == rowCount ? exact : exactEvaluator.evaluate(inputs);
      }
      for (int i = 0; i < uncertainCount; i++) {
        results[uncertainRows[i]] = narrow.values()[i];
      }
    }
    return ExactVectors.widenColumn(
        LongColumn.ofUnbounded(results, mergeNulls(inputs)), type, rowCount, buffers);
  }

  /** Lists the rows whose result is not certain in {@code uncertainRows}, and counts them. */
  private int roundEstimates(int rowCount, long[] results) {
    uncertainRows = Buffers.reserve(uncertainRows, rowCount);
    double[] values = root.values;
    double[] errors = root.errors;
    double factor = (double) Decimals.getPowerOfTen(type.scale());
    double limit = (double) Decimals.getPowerOfTen(Math.min(type.precision(), MAX_RESULT_DIGITS));
    int uncertainCount = 0;
    for (int row = 0; row < rowCount; row++) {
      double scaled = values[row] * factor;
      double rounded = Math.rint(scaled);
      double distance =
          Math.abs(scaled - rounded) + errors[row] * factor + Math.abs(scaled) * STEP_ERROR;
      results[row] = (long) rounded;
      // NaN fails both comparisons.
      if (!(distance < MAX_DISTANCE && Math.abs(rounded) < limit)) {
        uncertainRows[uncertainCount++] = row;
      }
    }
    return uncertainCount;
  }

  private boolean @Nullable [] mergeNulls(Batch inputs) {
    boolean[] merged = null;
    for (ColumnVector column : inputs.columns()) {
      boolean[] nulls = column.nulls();
      if (nulls != null) {
        merged = merged == null ? buffers.getClearedNulls(inputs.rowCount()) : merged;
        for (int row = 0; row < inputs.rowCount(); row++) {
          merged[row] |= nulls[row];
        }
      }
    }
    return merged;
  }

  /** An operand or an operation, with the estimate of each row and a bound of its error. */
  private static final class Term {
    private final Expression expression;
    private final List<Term> arguments;
    private double[] values = {};
    private double[] errors = {};

    Term(Expression expression) {
      this.expression = expression;
      this.arguments = Expressions.getChildren(expression).stream().map(Term::new).toList();
    }

    void compute(Batch inputs) {
      int rowCount = inputs.rowCount();
      if (values.length < rowCount) {
        values = new double[Gatherer.roundCapacity(rowCount)];
        errors = new double[values.length];
      }
      if (expression instanceof Variable operand) {
        convertOperand(inputs.getColumn(operand.id()), rowCount);
        return;
      }
      Term left = arguments.getFirst();
      Term right = arguments.getLast();
      left.compute(inputs);
      right.compute(inputs);
      switch (((Call) expression).function()) {
        case MULTIPLY -> multiplyTerms(left, right, rowCount);
        case DIVIDE -> divideTerms(left, right, rowCount);
        case ADD -> addTerms(left, right, 1, rowCount);
        default -> addTerms(left, right, -1, rowCount);
      }
    }

    private void convertOperand(ColumnVector column, int rowCount) {
      double[] results = values;
      double unit = Math.pow(10, -expression.type().scale());
      if (column instanceof Int128Column(long[] highs, long[] lows, var _)) {
        for (int row = 0; row < rowCount; row++) {
          results[row] = Int128.approximate(highs[row], lows[row]) * unit;
        }
      } else {
        long[] longs = ((LongColumn) column).values();
        for (int row = 0; row < rowCount; row++) {
          results[row] = (double) longs[row] * unit;
        }
      }
      // The result of such a row is NULL, unless an operation on its other operands fails.
      boolean[] nulls = column.nulls();
      for (int row = 0; nulls != null && row < rowCount; row++) {
        results[row] = nulls[row] ? Math.E : results[row];
      }
      double[] bounds = errors;
      for (int row = 0; row < rowCount; row++) {
        bounds[row] = Math.abs(results[row]) * STEP_ERROR;
      }
    }

    private void addTerms(Term left, Term right, double sign, int rowCount) {
      for (int row = 0; row < rowCount; row++) {
        double sum = left.values[row] + sign * right.values[row];
        values[row] = sum;
        errors[row] = left.errors[row] + right.errors[row] + Math.abs(sum) * STEP_ERROR;
      }
    }

    private void multiplyTerms(Term left, Term right, int rowCount) {
      for (int row = 0; row < rowCount; row++) {
        double product = left.values[row] * right.values[row];
        values[row] = product;
        errors[row] =
            Math.abs(left.values[row]) * right.errors[row]
                + (Math.abs(right.values[row]) + right.errors[row]) * left.errors[row]
                + Math.abs(product) * STEP_ERROR;
      }
    }

    /** The bound is infinite or NaN if the divisor may be zero, and stays so in later steps. */
    private void divideTerms(Term left, Term right, int rowCount) {
      for (int row = 0; row < rowCount; row++) {
        double quotient = left.values[row] / right.values[row];
        double minDivisor = Math.max(0, Math.abs(right.values[row]) - 2 * right.errors[row]);
        values[row] = quotient;
        errors[row] =
            (left.errors[row] + Math.abs(quotient) * right.errors[row]) / minDivisor
                + Math.abs(quotient) * STEP_ERROR;
      }
    }
  }
}
