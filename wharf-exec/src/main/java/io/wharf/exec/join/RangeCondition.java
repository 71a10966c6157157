package io.wharf.exec.join;

import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The inequalities of a join condition that a {@link RangeIndex} can search. At least one is
 * present.
 *
 * @param start a build value that must be at most a probe value; null if there is none
 * @param end a build value that must be at least a probe value; null if there is none
 */
record RangeCondition(@Nullable Bound start, @Nullable Bound end) {
  /** The operands of an inequality, each of which uses the columns of only one input. */
  record Bound(Expression build, Expression probe) {}

  /** Returns null if the condition of {@code layout} has no inequality between its inputs. */
  static @Nullable RangeCondition find(JoinLayout layout) {
    Bound start = null;
    Bound end = null;
    for (Expression conjunct : Expressions.splitConjuncts(layout.condition)) {
      if (!(conjunct instanceof Expression.Comparison(var operator, var left, var right))
          || ExpressionAnalysis.isVolatile(conjunct)) {
        continue;
      }
      boolean isBuildLeft = ExpressionAnalysis.usesOnly(left, layout.buildColumns);
      Bound bound = isBuildLeft ? new Bound(left, right) : new Bound(right, left);
      if (isComputedFrom(bound.build(), layout.buildColumns)
          && isComputedFrom(bound.probe(), layout.probeColumns)) {
        switch (isBuildLeft ? operator : operator.commute()) {
          case LESS, LESS_OR_EQUAL -> start = start == null ? bound : start;
          case GREATER, GREATER_OR_EQUAL -> end = end == null ? bound : end;
          case EQUAL, NOT_EQUAL, NOT_DISTINCT -> {}
        }
      }
    }
    return start == null && end == null ? null : new RangeCondition(start, end);
  }

  private static boolean isComputedFrom(Expression operand, List<Variable> columns) {
    return !Expressions.collectVariables(operand).isEmpty()
        && ExpressionAnalysis.usesOnly(operand, columns);
  }
}
