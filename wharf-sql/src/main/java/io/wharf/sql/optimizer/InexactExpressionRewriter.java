package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.Coalesce;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Decimals;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * Retypes the inexact numerics of bound expressions as DECFLOAT. {@link InexactPlanRewriter} does
 * the same for the columns of a plan.
 *
 * <p>Invariant: a rewritten expression has its bound type, or it is a DECFLOAT and its bound type
 * is an inexact DECIMAL. A consumer without a floating-point form reads the value rounded to that
 * type.
 */
public final class InexactExpressionRewriter {
  private static final Set<ScalarFunction> SELECTING_FUNCTIONS =
      Set.of(
          ScalarFunction.GREATEST, ScalarFunction.LEAST, ScalarFunction.ABS, ScalarFunction.NEGATE);

  private final UnaryOperator<PlanNode> planRewriter;
  private final Map<Variable, Variable> floatsByVariable = new HashMap<>();
  private final Map<Variable, TermSign> signsByFloat = new HashMap<>();
  private final Map<Variable, ComparisonScale> scalesByVariable = new HashMap<>();

  /** The scales of the other rewritten DECFLOAT expressions. */
  private final IdentityHashMap<Expression, ComparisonScale> scalesByExpression =
      new IdentityHashMap<>();

  InexactExpressionRewriter(UnaryOperator<PlanNode> planRewriter) {
    this.planRewriter = planRewriter;
  }

  /** Rewrites an expression without variables or subqueries, and keeps its type. */
  public static Expression rewriteConstant(Expression expression) {
    return new InexactExpressionRewriter(UnaryOperator.identity()).rewriteToBoundType(expression);
  }

  static boolean isInexactNumber(Type type) {
    return type.kind() == TypeKind.DECIMAL && type.isInexact();
  }

  static boolean hasFloat(List<? extends Expression> expressions) {
    return expressions.stream().anyMatch(expression -> expression.type().isDecimalFloat());
  }

  /** Returns the DECFLOAT variable that replaces {@code variable}, or else {@code variable}. */
  Variable getReplacement(Variable variable) {
    return variable.type().isInexact()
        ? floatsByVariable.getOrDefault(variable, variable)
        : variable;
  }

  void replaceVariable(Variable variable, Variable replacement, TermSign sign) {
    floatsByVariable.put(variable, replacement);
    signsByFloat.put(replacement, sign);
    scalesByVariable.putIfAbsent(replacement, ComparisonScale.ofInexact(variable.type()));
  }

  /** Makes the next definition of the bound {@code variable} allocate a new replacement. */
  void forgetReplacement(Variable variable) {
    floatsByVariable.remove(variable);
  }

  /** Records that the rewritten {@code column} has the values of the rewritten {@code sources}. */
  void recordSources(Variable column, List<? extends Expression> sources) {
    if (column.type().isDecimalFloat() || isInexactNumber(column.type())) {
      scalesByVariable.put(column, mergeScales(sources));
    }
  }

  Expression rewriteToBoundType(Expression expression) {
    return roundToType(rewrite(expression), expression.type());
  }

  Expression rewrite(Expression expression) {
    Expression value = rewriteNode(expression);
    if (value.type().isDecimalFloat()
        && !(value instanceof Variable)
        && !scalesByExpression.containsKey(value)) {
      List<? extends Expression> sources = listSources(value);
      scalesByExpression.put(
          value,
          sources.isEmpty() ? ComparisonScale.ofInexact(expression.type()) : mergeScales(sources));
    }
    return value;
  }

  /** Returns the operands of which {@code value} selects one, or none if it computes new digits. */
  private static List<? extends Expression> listSources(Expression value) {
    if (value instanceof Case choice) {
      return Lists.concatenate(
          mapAll(choice.branches(), When::result), List.of(choice.otherwise()));
    }
    if (value instanceof Subquery subquery) {
      return subquery.plan().outputs();
    }
    return value instanceof Coalesce
            || (value instanceof Call call && SELECTING_FUNCTIONS.contains(call.function()))
        ? Expressions.getChildren(value)
        : List.of();
  }

  private Expression rewriteNode(Expression expression) {
    return switch (expression) {
      case Variable variable -> getReplacement(variable);
      case Call call -> rewriteCall(call);
      case Cast cast -> rewriteCast(cast);
      case Case choice -> rewriteCase(choice);
      case Coalesce(var operands, var type) -> {
        List<Expression> values = unifyTypes(mapAll(operands, this::rewrite));
        yield new Coalesce(values, hasFloat(values) ? Type.DECFLOAT : type);
      }
      case Comparison(var operator, var left, var right) -> {
        List<Expression> values = roundCompared(mapAll(List.of(left, right), this::rewrite));
        yield new Comparison(operator, values.getFirst(), values.getLast());
      }
      case InList in -> {
        List<Expression> values = roundCompared(mapAll(Expressions.getChildren(in), this::rewrite));
        yield new InList(values.getFirst(), List.copyOf(values.subList(1, values.size())));
      }
      case Subquery(var kind, var boundPlan, var test, var type) -> {
        PlanNode plan = planRewriter.apply(boundPlan);
        yield new Subquery(
            kind,
            plan,
            test == null ? null : rewrite(test),
            type.isInexact() && hasFloat(plan.outputs()) ? Type.DECFLOAT : type);
      }
      case Constant _, Expression.Parameter _, Expression.Fail _, Expression.Condition _ ->
          Expressions.mapChildren(expression, this::rewrite);
    };
  }

  private Expression rewriteCall(Call call) {
    if (call.function() == ScalarFunction.TRY_CAST) {
      Expression conversion = rewriteCast(new Cast(call.arguments().getFirst(), call.type(), true));
      return conversion instanceof Cast(var operand, var type, _)
          ? new Call(ScalarFunction.TRY_CAST, List.of(operand), type)
          : conversion;
    }
    List<Expression> arguments = mapAll(call.arguments(), this::rewrite);
    if (!hasFloat(arguments) && !roundsResult(call)) {
      return new Call(call.function(), arguments, call.type());
    }
    return switch (call.function()) {
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, NEGATE, ABS, POWER, SQRT, EXP, LN, LOG, LOG10 ->
          new Call(call.function(), arguments, Type.DECFLOAT);
      case GREATEST, LEAST -> new Call(call.function(), unifyTypes(arguments), Type.DECFLOAT);
      case DIV, WIDTH_BUCKET -> new Call(call.function(), arguments, call.type());
      case CEIL, FLOOR, SIGN -> new Call(call.function(), roundFirst(arguments), call.type());
      case TRUNC ->
          fitsScale(call)
              ? new Call(call.function(), roundFirst(arguments), call.type())
              : new Call(call.function(), arguments, Type.DECFLOAT);
      case ROUND ->
          new Call(call.function(), arguments, fitsScale(call) ? call.type() : Type.DECFLOAT);
      default ->
          new Call(
              call.function(),
              IntStream.range(0, arguments.size())
                  .mapToObj(
                      index ->
                          roundToType(arguments.get(index), call.arguments().get(index).type()))
                  .toList(),
              call.type());
    };
  }

  /** Rounds the operand of a step function, unless it is exact wherever it is at a step. */
  private List<Expression> roundFirst(List<Expression> arguments) {
    List<Expression> rounded = new ArrayList<>(arguments);
    if (!isSingleOperation(arguments.getFirst())) {
      rounded.set(0, roundCompared(List.of(arguments.getFirst())).getFirst());
    }
    return rounded;
  }

  /** Returns whether the type of {@code call} may lack digits of its result for exact arguments. */
  private static boolean roundsResult(Call call) {
    return isInexactNumber(call.type())
        && switch (call.function()) {
          case POWER, SQRT, EXP, LN, LOG, LOG10 -> true;
          case DIVIDE -> !isExactDivision(call);
          case MULTIPLY ->
              call.type().scale()
                  < call.arguments().stream().mapToInt(factor -> factor.type().scale()).sum();
          default -> false;
        };
  }

  /** Returns whether the type of {@code division} holds every quotient, as for {@code a / 100}. */
  private static boolean isExactDivision(Call division) {
    Expression operand = division.arguments().getLast();
    if (operand instanceof Cast cast && !cast.explicit() && cast.operand().type().isInteger()) {
      operand = cast.operand();
    }
    if (!(operand instanceof Constant(Type type, Value value)) || value.isNull()) {
      return false;
    }
    BigDecimal divisor = Decimals.toBigDecimal(type, value);
    int addedScale = division.type().scale() - division.arguments().getFirst().type().scale();
    return divisor.signum() != 0
        && BigDecimal.ONE.scaleByPowerOfTen(addedScale).remainder(divisor).signum() == 0;
  }

  /** Returns whether the type of a {@code round} or {@code trunc} has all the digits it keeps. */
  private static boolean fitsScale(Call rounding) {
    return rounding.arguments().size() == 1
        || (rounding.arguments().getLast() instanceof Constant(_, Value.LongValue(long scale))
            && scale <= rounding.type().scale());
  }

  private Expression rewriteCast(Cast cast) {
    Expression operand = rewrite(cast.operand());
    Type source = operand.type();
    Type target = cast.type();
    if (isInexactNumber(target)) {
      boolean rounds =
          source.getPhysicalType() == PhysicalType.DOUBLE || source.scale() > target.scale();
      return source.isDecimalFloat()
          ? operand
          : new Cast(operand, rounds ? Type.DECFLOAT : target, cast.explicit());
    }
    // A plain numeric column has few fractional digits, and must not drop those of a difference.
    if (target.isUnconstrained()
        && cast.operand() instanceof Cast(var stored, var checkedType, _)
        && findSign(operand) == TermSign.CANCELING) {
      operand = new Cast(roundToType(operand, stored.type()), checkedType, false);
    }
    boolean acceptsFloat =
        (CastUnwrapper.isExact(target) && !target.isUnconstrained())
            || target.getPhysicalType() == PhysicalType.DOUBLE;
    return new Cast(
        acceptsFloat ? operand : roundToType(operand, cast.operand().type()),
        target,
        cast.explicit());
  }

  private Expression rewriteCase(Case bound) {
    Case choice = (Case) Expressions.mapChildren(bound, this::rewrite);
    if (!hasFloat(Expressions.getChildren(choice))) {
      return choice;
    }
    return new Case(
        mapAll(
            choice.branches(),
            branch -> new When(branch.condition(), convertToFloat(branch.result()))),
        convertToFloat(choice.otherwise()),
        Type.DECFLOAT);
  }

  /** Returns the forms, of one type, in which the rewritten {@code values} are compared. */
  List<Expression> roundCompared(List<Expression> values) {
    return hasFloat(values) ? roundCompared(values, findCommonSign(values)) : values;
  }

  /**
   * Requires a DECFLOAT among {@code values}, which are all rounded as if they had {@code sign}.
   */
  List<Expression> roundCompared(List<Expression> values, TermSign sign) {
    ComparisonScale scale =
        values.stream()
            .map(this::findScale)
            .reduce(ComparisonScale.NONE, ComparisonScale::mergeOperand);
    return mapAll(
        values,
        value ->
            value.type().isDecimalFloat() ? scale.roundValue(value, sign) : convertToFloat(value));
  }

  private ComparisonScale mergeScales(List<? extends Expression> values) {
    return values.stream()
        .map(this::findScale)
        .reduce(ComparisonScale.NONE, ComparisonScale::mergeColumn);
  }

  /** Returns the scales that the rewritten {@code value} had before it got a common type. */
  private ComparisonScale findScale(Expression value) {
    Expression source = stripWideningCasts(value);
    ComparisonScale recorded =
        source instanceof Variable variable
            ? scalesByVariable.get(variable)
            : scalesByExpression.get(source);
    if (recorded != null) {
      return recorded;
    }
    if (source instanceof Constant(_, Value.NullValue _)) {
      return ComparisonScale.NONE;
    }
    if (source instanceof Constant(Type type, Value number) && type.isInexact()) {
      return ComparisonScale.ofExact(
          Math.max(Decimals.toBigDecimal(type, number).stripTrailingZeros().scale(), 0), false);
    }
    // Only convertToFloat creates a DECFLOAT that is not recorded.
    return source.type().isDecimalFloat()
        ? findScale(((Cast) source).operand())
        : ComparisonScale.ofExact(source.type().scale(), source.type().isUnconstrained());
  }

  private static Expression stripWideningCasts(Expression value) {
    return value instanceof Cast(var operand, var type, _)
            && type.isInexact()
            && CastUnwrapper.isExact(operand.type())
            && operand.type().scale() <= type.scale()
        ? stripWideningCasts(operand)
        : value;
  }

  /** Converts all of the rewritten {@code values} to DECFLOAT if one of them has that type. */
  static List<Expression> unifyTypes(List<Expression> values) {
    return hasFloat(values) ? mapAll(values, InexactExpressionRewriter::convertToFloat) : values;
  }

  static Expression convertToFloat(Expression value) {
    if (value.type().isDecimalFloat()) {
      return value;
    }
    return value instanceof Constant(_, Value.NullValue _)
        ? new Constant(Type.DECFLOAT, Value.NULL)
        : new Cast(stripWideningCasts(value), Type.DECFLOAT, false);
  }

  /** Returns whether the rewritten {@code value} is one operation on exact operands. */
  static boolean isSingleOperation(Expression value) {
    return (value instanceof Call || value instanceof Cast)
        && !hasFloat(Expressions.getChildren(value));
  }

  /** Returns the rewritten {@code value} with its bound {@code type}, which checks underflow. */
  Expression roundToType(Expression value, Type type) {
    if (!value.type().isDecimalFloat()) {
      return value;
    }
    // The fixed-point kernels also round only once.
    if (isSingleOperation(value)) {
      return value instanceof Call call
          ? new Call(call.function(), call.arguments(), type)
          : new Cast(((Cast) value).operand(), type, false);
    }
    return new Cast(
        findSign(value) == TermSign.CANCELING
            ? new Cast(value, type.withVariant(Type.Variant.DERIVED), false)
            : value,
        type,
        false);
  }

  TermSign findSign(Expression value) {
    if (value instanceof Cast cast) {
      return findSign(cast.operand());
    }
    if (value instanceof Constant(Type type, Value number)) {
      return number.isNull()
              || (CastUnwrapper.isExact(type) && Decimals.toBigDecimal(type, number).signum() >= 0)
          ? TermSign.NON_NEGATIVE
          : TermSign.UNKNOWN;
    }
    if (!value.type().isDecimalFloat()) {
      return TermSign.UNKNOWN;
    }
    if (value instanceof Variable variable) {
      return signsByFloat.getOrDefault(variable, TermSign.UNKNOWN);
    }
    TermSign sign =
        findCommonSign(
            value instanceof Subquery subquery
                ? subquery.plan().outputs()
                : Expressions.getChildren(value).stream()
                    .filter(child -> child.type().kind() != TypeKind.BOOLEAN)
                    .toList());
    return value instanceof Call call ? sign.applyCall(call) : sign;
  }

  TermSign findCommonSign(List<? extends Expression> values) {
    return TermSign.combineSigns(mapAll(values, this::findSign));
  }
}
