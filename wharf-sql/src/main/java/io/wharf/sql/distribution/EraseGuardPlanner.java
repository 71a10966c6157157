package io.wharf.sql.distribution;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement.EraseGuard;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps rows with erased keys from the consumers of a modification. The hashes of its new keys
 * filter a scan of the tombstones, and the few that match are broadcast. So the cost does not grow
 * with the number of tombstones, and the scan's read set covers exactly the new keys.
 */
final class EraseGuardPlanner {
  /** {@link DynamicFilterPlanner} counts from 0. */
  private static final int FILTER_ID = Integer.MAX_VALUE;

  private final Modification statement;
  private final FragmentGraph.Producer changes;

  /** The tombstones of the new keys; null if the statement has no guard. */
  private final FragmentGraph.@Nullable Producer matches;

  EraseGuardPlanner(Modification statement, FragmentGraph graph, FragmentGraph.Producer changes) {
    this.statement = statement;
    this.changes = changes;
    EraseGuard guard = statement.eraseGuard();
    if (guard == null) {
      matches = null;
      return;
    }
    PlanNode.Scan scan = guard.tombstones();
    changes.addDynamicFilterSource(
        new Fragment.DynamicFilterSource(
            FILTER_ID, List.of(guard.keyHash()), scan.tableId(), /* isSpeculative= */ false));
    matches =
        graph.addProducer(
            Branch.ofUnpartitioned(
                new PlanNode.Scan(
                    FILTER_ID,
                    scan.tableId(),
                    scan.tableName(),
                    scan.version(),
                    scan.columns(),
                    scan.filter(),
                    List.of(new PlanNode.DynamicFilter(FILTER_ID, scan.outputs())),
                    false,
                    scan.outputs(),
                    /* buckets= */ null),
                Fragment.Distribution.SOURCE));
  }

  /** Adds an exchange of the changes, and returns its rows without those of erased keys. */
  PlanNode addExchange(
      Exchange.Kind kind, Expression filter, List<Variable> columns, List<Variable> keys) {
    EraseGuard guard = statement.eraseGuard();
    if (guard == null) {
      return changes.addExchange(kind, filter, columns, keys);
    }
    List<Variable> withHash =
        Stream.concat(columns.stream(), Stream.of(guard.keyHash())).distinct().toList();
    return joinMatches(
        JoinKind.ANTI, changes.addExchange(kind, filter, withHash, keys), guard, columns);
  }

  /** Returns the inserted rows with erased keys. An updated row with one fails the statement. */
  PlanNode selectSkippedRows(EraseGuard guard) {
    Variable operation = statement.operation();
    PlanNode input =
        changes.addExchange(
            Exchange.Kind.ARBITRARY,
            new Expression.Not(new Expression.IsNull(guard.keyHash())),
            List.of(operation, guard.keyHash()),
            List.of());
    Expression isInsert = testOperation(RowOperation.INSERT);
    Expression failure =
        new Expression.Fail(
            SqlState.CHECK_VIOLATION,
            "cannot update a row of table \"%s\" to an erased key"
                .formatted(statement.table().name()),
            Type.BOOLEAN);
    return new PlanNode.Filter(
        joinMatches(JoinKind.SEMI, input, guard, List.of(operation)),
        new Expression.Case(
            List.of(new Expression.When(isInsert, Expression.TRUE)), failure, Type.BOOLEAN));
  }

  /** Returns the key hashes of the updated rows whose key changes. */
  PlanNode selectReassignedKeys(EraseGuard guard) {
    return changes.addExchange(
        Exchange.Kind.ARBITRARY,
        new Expression.And(
            List.of(
                new Expression.Not(new Expression.IsNull(guard.keyHash())),
                testOperation(RowOperation.UPDATE))),
        List.of(guard.keyHash()),
        List.of());
  }

  private Expression testOperation(RowOperation expected) {
    Variable operation = statement.operation();
    return new Expression.Comparison(
        ComparisonOperator.EQUAL,
        operation,
        new Expression.Constant(operation.type(), Value.of(expected.getCode())));
  }

  private PlanNode joinMatches(
      JoinKind kind, PlanNode rows, EraseGuard guard, List<Variable> outputs) {
    PlanNode erased = requireNonNull(matches).addExchange(Exchange.Kind.BROADCAST, List.of());
    return new PlanNode.Join(
        kind,
        rows,
        erased,
        List.of(new PlanNode.JoinKey(guard.keyHash(), erased.outputs().getFirst(), false)),
        Expression.TRUE,
        null,
        outputs,
        /* unmatchedOnlyOutputs= */ List.of());
  }
}
