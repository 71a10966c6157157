package io.wharf.exec.expression;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The static properties of an expression that choose its evaluator. */
final class ExpressionTraits {
  private ExpressionTraits() {}

  /**
   * Returns whether the expression is cheap and cannot fail, so that it may run on rows that do not
   * need it.
   */
  static boolean isSpeculable(Expression expression) {
    return !Expressions.containsMatch(
        expression,
        node ->
            switch (node) {
              case Call _, Expression.Fail _ -> true;
              case Cast cast ->
                  !isIdentity(cast)
                      && !isTimestampToDate(cast)
                      && !(cast.operand().type().isInteger()
                          && cast.type().kind() == TypeKind.DOUBLE);
              case Variable _,
                  Expression.Constant _,
                  Expression.Parameter _,
                  Expression.Condition _,
                  Expression.Case _,
                  Expression.Coalesce _,
                  Expression.Subquery _ ->
                  false;
            });
  }

  /** Returns whether every value of the operand is, unchanged, a value of the target type. */
  static boolean isIdentity(Cast cast) {
    Type source = cast.operand().type();
    Type target = cast.type();
    if (source.isString() && target.isString()) {
      if (target.isBlankPadded() && !source.isBlankPadded()) {
        return false;
      }
      return target.precision() == 0
          || (source.precision() != 0 && source.precision() <= target.precision());
    }
    if (ExactVectors.isExactNumber(source) && ExactVectors.isExactNumber(target)) {
      return source.scale() == target.scale()
          && source.getPhysicalType() == target.getPhysicalType()
          && ExactVectors.getMaximum(source) <= ExactVectors.getMaximum(target)
          && (target.isInteger() || source.precision() <= target.precision());
    }
    return source.equals(target)
        || ((source.isRounded() || source.isNested()) && target.equals(Type.of(source.kind())))
        || (source.isJson() && (target.equals(Type.JSON) || target.holdsAnyString()))
        || (source.kind() == TypeKind.REAL && target.kind() == TypeKind.DOUBLE);
  }

  static boolean isTimestampToDate(Cast cast) {
    return cast.operand().type().kind() == TypeKind.TIMESTAMP
        && cast.type().kind() == TypeKind.DATE;
  }

  /**
   * Returns the variables of a deterministic expression that costs more than a table lookup: one,
   * or up to {@code maxCount} strings. Returns none if the expression is not such.
   */
  static List<Variable> findMemoizationKeys(Expression expression, int maxCount) {
    if (maxCount == 0
        || expression instanceof Variable
        || expression instanceof Expression.Constant) {
      return List.of();
    }
    Set<Variable> variables = new LinkedHashSet<>();
    boolean unsuitable =
        Expressions.containsMatch(
            expression,
            node ->
                switch (node) {
                  case Variable variable ->
                      variables.add(variable)
                          && variables.size() > 1
                          && (variables.size() > maxCount
                              || variables.stream()
                                  .anyMatch(
                                      key -> key.type().getPhysicalType() != PhysicalType.BYTES));
                  case Call call -> call.function().isVolatile();
                  case Expression.Constant _,
                      Expression.Parameter _,
                      Cast _,
                      Expression.Condition _,
                      Expression.Case _,
                      Expression.Coalesce _,
                      Expression.Fail _,
                      Expression.Subquery _ ->
                      false;
                });
    if (unsuitable || variables.isEmpty()) {
      return List.of();
    }
    Variable key = variables.iterator().next();
    boolean expensive =
        switch (key.type().getPhysicalType()) {
          case BYTES ->
              Expressions.containsMatch(
                  expression,
                  node ->
                      node instanceof Expression.Comparison
                          || node instanceof Expression.InList
                          || needsRowFunction(node));
          case LONG -> Expressions.containsMatch(expression, ExpressionTraits::needsRowFunction);
          case DOUBLE, INT128 -> false;
        };
    return expensive ? List.copyOf(variables) : List.of();
  }

  private static boolean needsRowFunction(Expression node) {
    return switch (node) {
      case Call call ->
          !ExactArithmeticEvaluator.supports(call) && !FloatArithmeticEvaluator.supports(call);
      case Cast cast -> !isIdentity(cast) && !CastEvaluators.isVectorized(cast);
      case Variable _,
          Expression.Constant _,
          Expression.Parameter _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Expression.Fail _,
          Expression.Subquery _ ->
          false;
    };
  }
}
