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
  /**
   * The operands of an inequality, each of which uses the columns of only one input.
   *
   * @param isBuildOpen whether a NULL build value satisfies the condition, as the end of an open
   *     interval
   * @param isProbeOpen likewise for a NULL probe value
   */
  record Bound(Expression build, Expression probe, boolean isBuildOpen, boolean isProbeOpen) {}

  /** Returns null if the condition of {@code layout} has no inequality between its inputs. */
  static @Nullable RangeCondition find(JoinLayout layout) {
    Bound start = null;
    Bound end = null;
    for (Expression conjunct : Expressions.splitConjuncts(layout.condition)) {
      Expression openOperand = null;
      Expression inequality = conjunct;
      if (conjunct instanceof Expression.Or(var operands) && operands.size() == 2) {
        int testIndex = operands.getFirst() instanceof Expression.IsNull ? 0 : 1;
        inequality = operands.get(1 - testIndex);
        openOperand = findTestedOperand(operands.get(testIndex), inequality);
        if (openOperand == null) {
          continue;
        }
      }
      if (!(inequality instanceof Expression.Comparison(var operator, var left, var right))
          || ExpressionAnalysis.isVolatile(conjunct)) {
        continue;
      }
      boolean isBuildLeft = ExpressionAnalysis.usesOnly(left, layout.buildColumns);
      Expression build = isBuildLeft ? left : right;
      Expression probe = isBuildLeft ? right : left;
      Bound bound = new Bound(build, probe, build.equals(openOperand), probe.equals(openOperand));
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

  /**
   * Returns the operand of {@code inequality} that is NULL whenever {@code test} holds, or null.
   */
  private static @Nullable Expression findTestedOperand(Expression test, Expression inequality) {
    if (test instanceof Expression.IsNull(Expression tested)
        && inequality instanceof Expression.Comparison) {
      for (Expression operand : Expressions.getChildren(inequality)) {
        if (tested.equals(operand instanceof Expression.Cast cast ? cast.operand() : operand)) {
          return operand;
        }
      }
    }
    return null;
  }

  private static boolean isComputedFrom(Expression operand, List<Variable> columns) {
    return !Expressions.collectVariables(operand).isEmpty()
        && ExpressionAnalysis.usesOnly(operand, columns);
  }
}
