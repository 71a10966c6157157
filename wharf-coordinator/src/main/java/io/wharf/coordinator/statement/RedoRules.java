package io.wharf.coordinator.statement;

import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.BoundStatement.ModifyKind;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
import java.util.List;

/** Decides which writes a {@link io.wharf.coordinator.transaction.RedoLog} accepts. */
final class RedoRules {
  private RedoRules() {}

  /**
   * Returns whether {@code statement} is an upsert or insert that returns no rows, and reads no
   * file or system table. Random values may change, because the client has not seen them.
   *
   * @param isExplicit whether the client gets the result before the commit, so that a later {@code
   *     clock_timestamp()} would lie outside the statement
   */
  static boolean canRunAgain(BoundStatement statement, boolean isExplicit) {
    if (statement instanceof BoundStatement.Execute execute) {
      return !(isExplicit && readsClock(execute.arguments()))
          && canRunAgain(execute.statement(), isExplicit);
    }
    if (!(statement instanceof BoundStatement.Modify modify)
        || (modify.kind() != ModifyKind.UPSERT && modify.kind() != ModifyKind.INSERT)
        || !modify.resultColumns().isEmpty()) {
      return false;
    }
    List<PlanNode> nodes = new ArrayList<>();
    Plans.visitWithSubqueries(modify.modification().root(), nodes::add);
    return nodes.stream()
        .noneMatch(
            node ->
                node instanceof PlanNode.ExternalInput
                    || (isExplicit && readsClock(PlanNodes.getRepresentativeExpressions(node))));
  }

  private static boolean readsClock(List<Expression> expressions) {
    return expressions.stream()
        .anyMatch(
            expression ->
                Expressions.containsMatch(
                    expression,
                    node ->
                        node instanceof Expression.Call call
                            && call.function() == ScalarFunction.CLOCK_TIMESTAMP));
  }
}
