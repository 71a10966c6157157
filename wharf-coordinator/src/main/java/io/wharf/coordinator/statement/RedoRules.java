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
import java.util.Set;

/** Decides which writes a {@link io.wharf.coordinator.transaction.RedoLog} accepts. */
final class RedoRules {
  /** The system tables that depend only on the snapshot, and that the access functions read. */
  private static final Set<String> CATALOG_TABLE_NAMES =
      Set.of(
          "system.roles",
          "system.role_members",
          "system.privileges",
          "system.column_privileges",
          "system.schemas",
          "system.relations",
          "system.columns");

  private RedoRules() {}

  /**
   * Returns whether {@code statement} is an upsert or insert that returns no rows, and reads no
   * file, and no system table beyond the catalog. Random values may change, because the client has
   * not seen them.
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
                (node instanceof PlanNode.ExternalInput input
                        && !CATALOG_TABLE_NAMES.contains(input.sourceName()))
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
