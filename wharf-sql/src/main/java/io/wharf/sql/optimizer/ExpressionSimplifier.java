package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.ConstantEvaluator;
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
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.List;

/**
 * Substitutes parameters, folds constants and normalizes predicates.
 *
 * <p>Invariant: no operand is evaluated for more rows than before. An error during folding becomes
 * a {@link Fail}, so it is raised only if execution reaches it.
 */
public final class ExpressionSimplifier {
  static final Constant UNKNOWN = new Constant(Type.BOOLEAN, Value.NULL);

  private final List<Value> parameters;
  private final ConstantEvaluator evaluator;
  private final CastUnwrapper castUnwrapper = new CastUnwrapper(this::evaluate);

  /** The elements of array parameters, which were charged when they arrived; -1 until needed. */
  private long chargedElementCount = -1;

  ExpressionSimplifier(List<Value> parameters, ConstantEvaluator evaluator) {
    this.parameters = parameters;
    this.evaluator = evaluator;
  }

  /**
   * Simplifies every expression in the tree of {@code node}.
   *
   * @param raisesErrors whether a constant expression that fails outside any branch is an error now
   */
  PlanNode simplifyPlan(PlanNode node, boolean raisesErrors) {
    boolean isPredicate = node instanceof Filter || node instanceof Join || node instanceof Scan;
    return PlanNodes.mapExpressions(
        PlanNodes.mapChildren(node, child -> simplifyPlan(child, raisesErrors)),
        expression -> {
          Expression simplified =
              isPredicate ? simplifyPredicate(expression) : simplify(expression);
          if (raisesErrors
              && simplified instanceof Fail fail
              && !Expressions.containsMatch(expression, Fail.class::isInstance)) {
            throw new WharfException(fail.sqlState(), fail.message());
          }
          return simplified;
        });
  }

  /** Simplifies {@code predicate} for a context in which NULL is the same as false. */
  public Expression simplifyPredicate(Expression predicate) {
    return replaceUnknown(simplify(predicate));
  }

  Expression simplify(Expression expression) {
    return switch (expression) {
      case Variable _, Constant _, Fail _ -> expression;
      case Parameter parameter -> bindParameter(parameter);
      case Subquery(var kind, var plan, var test, var type) ->
          new Subquery(kind, simplifyPlan(plan, false), test == null ? null : simplify(test), type);
      case And(var operands) -> Connectives.conjoin(mapAll(operands, this::simplify));
      case Or(var operands) -> Connectives.disjoin(mapAll(operands, this::simplify));
      case Not(var operand) -> Connectives.negate(simplify(operand));
      case Case searched -> simplifyCase(searched);
      case Coalesce coalesce -> simplifyCoalesce(coalesce);
      case Call call ->
          simplifyCall(
              new Call(call.function(), mapAll(call.arguments(), this::simplify), call.type()));
      case Cast cast ->
          simplifyCast(new Cast(simplify(cast.operand()), cast.type(), cast.explicit()));
      case IsNull(var operand) -> simplifyIsNull(simplifyOperand(operand));
      case Comparison(var operator, var left, var right) ->
          simplifyComparison(operator, simplifyOperand(left), simplifyOperand(right));
      case InList(var operand, var elements) ->
          simplifyInList(simplifyOperand(operand), mapAll(elements, this::simplifyOperand));
    };
  }

  private Expression simplifyOperand(Expression operand) {
    return CastUnwrapper.stripCasts(simplify(operand));
  }

  private Constant bindParameter(Parameter parameter) {
    if (parameter.index() >= parameters.size()) {
      throw WharfException.format(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $%d", parameter.index() + 1);
    }
    return new Constant(parameter.type(), parameters.get(parameter.index()));
  }

  private Expression simplifyCall(Call call) {
    boolean allConstant = true;
    for (Expression argument : call.arguments()) {
      if (argument instanceof Fail fail) {
        return retype(fail, call.type());
      }
      allConstant &= argument instanceof Constant;
    }
    if (call.function().isStrict()
        && call.arguments().stream().anyMatch(ExpressionSimplifier::isNullConstant)) {
      return new Constant(call.type(), Value.NULL);
    }
    if (call.function() == ScalarFunction.EQUALS_ANY
        && call.arguments().getFirst() instanceof Constant array
        && call.arguments().getLast() instanceof Call operand
        && operand.function() == ScalarFunction.ARRAY) {
      reserveElements(array);
      return simplify(ArrayCalls.expandEqualsAny(operand.arguments().getFirst(), array));
    }
    return allConstant && !call.function().isVolatile() ? evaluate(call) : call;
  }

  /** Charges a computed array, or one that is used again. */
  private void reserveElements(Constant array) {
    long elementCount = countSeparators(array.value());
    if (chargedElementCount < 0) {
      chargedElementCount =
          parameters.stream()
              .filter(
                  value ->
                      value instanceof Value.BytesValue(byte[] bytes)
                          && bytes.length > 0
                          && bytes[0] == '{')
              .mapToLong(ExpressionSimplifier::countSeparators)
              .sum();
    }
    evaluator.reserveElements(Math.max(0, elementCount - chargedElementCount));
    chargedElementCount = Math.max(0, chargedElementCount - elementCount);
  }

  private static long countSeparators(Value array) {
    return array.toString().chars().filter(next -> next == ',').count();
  }

  private Expression simplifyCast(Cast cast) {
    return switch (cast.operand()) {
      case Fail fail -> retype(fail, cast.type());
      case Expression operand when operand.type().equals(cast.type()) -> operand;
      case Constant constant ->
          constant.value().isNull() || CastUnwrapper.preservesRepresentation(cast)
              ? new Constant(cast.type(), constant.value())
              : evaluate(cast);
      case Variable _,
          Parameter _,
          Call _,
          Cast _,
          Expression.Condition _,
          Case _,
          Coalesce _,
          Subquery _ ->
          cast;
    };
  }

  private static Expression simplifyIsNull(Expression operand) {
    return switch (operand) {
      case Constant constant -> toBoolean(constant.value().isNull());
      case Fail fail -> retype(fail, Type.BOOLEAN);
      case Variable _,
          Parameter _,
          Call _,
          Cast _,
          Expression.Condition _,
          Case _,
          Coalesce _,
          Subquery _ ->
          new IsNull(operand);
    };
  }

  private Expression simplifyComparison(
      ComparisonOperator operator, Expression left, Expression right) {
    if ((left instanceof Fail ? left : right) instanceof Fail fail) {
      return retype(fail, Type.BOOLEAN);
    }
    if (isNullConstant(left) || isNullConstant(right)) {
      return operator == ComparisonOperator.NOT_DISTINCT
          ? simplifyIsNull(isNullConstant(left) ? right : left)
          : UNKNOWN;
    }
    if (left instanceof Constant first) {
      return right instanceof Constant second
          ? toBoolean(
              accepts(operator, Ordering.compare(first.type(), first.value(), second.value())))
          : simplifyComparison(operator.commute(), right, left);
    }
    if (left instanceof Cast cast && right instanceof Constant constant) {
      Expression unwrapped = castUnwrapper.unwrapComparison(operator, cast, constant);
      if (unwrapped != null) {
        return simplify(unwrapped);
      }
    }
    return new Comparison(operator, left, right);
  }

  private Expression simplifyInList(Expression operand, List<Expression> elements) {
    if (elements.size() == 1) {
      return simplifyComparison(ComparisonOperator.EQUAL, operand, elements.getFirst());
    }
    Expression unwrapped =
        operand instanceof Cast cast ? castUnwrapper.unwrapInList(cast, elements) : null;
    if (unwrapped != null) {
      return simplify(unwrapped);
    }
    InList in = new InList(operand, elements);
    return operand instanceof Constant && elements.stream().allMatch(Constant.class::isInstance)
        ? evaluate(in)
        : in;
  }

  private Expression simplifyCase(Case searched) {
    List<When> branches = new ArrayList<>();
    Expression otherwise = searched.otherwise();
    for (When branch : searched.branches()) {
      Expression condition = simplifyPredicate(branch.condition());
      if (condition.equals(Expression.TRUE)) {
        otherwise = branch.result();
        break;
      }
      if (!condition.equals(Expression.FALSE)) {
        branches.add(new When(condition, simplify(branch.result())));
      }
    }
    return branches.isEmpty()
        ? simplify(otherwise)
        : new Case(branches, simplify(otherwise), searched.type());
  }

  private Expression simplifyCoalesce(Coalesce coalesce) {
    List<Expression> operands = new ArrayList<>();
    for (Expression operand : coalesce.operands()) {
      Expression simplified = simplify(operand);
      if (!isNullConstant(simplified)) {
        operands.add(simplified);
        if (simplified instanceof Constant) {
          break;
        }
      }
    }
    return switch (operands.size()) {
      case 0 -> new Constant(coalesce.type(), Value.NULL);
      case 1 -> operands.getFirst();
      default -> new Coalesce(operands, coalesce.type());
    };
  }

  private Expression evaluate(Expression expression) {
    Value result;
    try {
      result = evaluator.evaluate(expression);
    } catch (WharfException failure) {
      return new Fail(
          failure.getSqlState(), requireNonNull(failure.getMessage()), expression.type());
    }
    evaluator.reserveResult(expression, result);
    return new Constant(expression.type(), result);
  }

  private static Expression replaceUnknown(Expression predicate) {
    return switch (predicate) {
      case And(var operands) ->
          Connectives.conjoin(mapAll(operands, ExpressionSimplifier::replaceUnknown));
      case Or(var operands) ->
          Connectives.disjoin(mapAll(operands, ExpressionSimplifier::replaceUnknown));
      case Variable _,
          Constant _,
          Parameter _,
          Call _,
          Cast _,
          Expression.Condition _,
          Case _,
          Coalesce _,
          Fail _,
          Subquery _ ->
          isNullConstant(predicate) ? Expression.FALSE : predicate;
    };
  }

  private static boolean accepts(ComparisonOperator operator, int order) {
    return switch (operator) {
      case EQUAL, NOT_DISTINCT -> order == 0;
      case NOT_EQUAL -> order != 0;
      case LESS -> order < 0;
      case LESS_OR_EQUAL -> order <= 0;
      case GREATER -> order > 0;
      case GREATER_OR_EQUAL -> order >= 0;
    };
  }

  private static Constant toBoolean(boolean value) {
    return value ? Expression.TRUE : Expression.FALSE;
  }

  private static Fail retype(Fail fail, Type type) {
    return new Fail(fail.sqlState(), fail.message(), type);
  }

  private static boolean isNullConstant(Expression expression) {
    return expression instanceof Constant constant && constant.value().isNull();
  }
}
