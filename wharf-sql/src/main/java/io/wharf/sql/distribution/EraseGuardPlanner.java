package io.wharf.sql.distribution;

import io.wharf.error.SqlState;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement.EraseGuard;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.LogicalStatement.TombstoneLookup;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.RowOperation;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps rows with erased keys from the consumers of a modification. The hashes of its new keys
 * filter a scan of the tombstones, and the few that match are broadcast. So the scan can probe each
 * file's index instead of reading it, and its read set covers exactly the new keys.
 */
final class EraseGuardPlanner {
  /** The ids of the filters descend from this, and {@link DynamicFilterPlanner} counts from 0. */
  private static final int FIRST_FILTER_ID = Integer.MAX_VALUE;

  /** The tombstones of one set that the values of {@code keyHash} select. */
  private record Matches(Variable keyHash, FragmentGraph.Producer producer) {}

  private final Modification statement;
  private final FragmentGraph.Producer changes;

  /** Empty if the statement has no guard. */
  private final List<Matches> matchesBySet = new ArrayList<>();

  EraseGuardPlanner(Modification statement, FragmentGraph graph, FragmentGraph.Producer changes) {
    this.statement = statement;
    this.changes = changes;
    EraseGuard guard = statement.eraseGuard();
    if (guard == null) {
      return;
    }
    for (TombstoneLookup lookup : guard.lookups()) {
      PlanNode.Scan scan = lookup.tombstones();
      int filterId = FIRST_FILTER_ID - matchesBySet.size();
      changes.addDynamicFilterSource(
          new Fragment.DynamicFilterSource(
              filterId, List.of(lookup.keyHash()), scan.tableId(), /* isSpeculative= */ false));
      PlanNode filtered =
          new PlanNode.Scan(
              filterId,
              scan.tableId(),
              scan.tableName(),
              scan.version(),
              scan.columns(),
              scan.filter(),
              List.of(
                  new PlanNode.DynamicFilter(
                      filterId, scan.outputs(), /* allowsSampling= */ false)),
              false,
              scan.outputs(),
              /* buckets= */ null);
      matchesBySet.add(
          new Matches(
              lookup.keyHash(),
              graph.addProducer(Branch.ofUnpartitioned(filtered, Fragment.Distribution.SOURCE))));
    }
  }

  /** Adds an exchange of the changes, and returns its rows without those of erased keys. */
  PlanNode addExchange(
      Exchange.Kind kind, Expression filter, List<Variable> columns, List<Variable> keys) {
    PlanNode rows = changes.addExchange(kind, filter, addKeyHashes(columns, matchesBySet), keys);
    return joinMatches(rows, matchesBySet, JoinKind.ANTI, columns);
  }

  /**
   * Returns for each set the inserted rows with its keys that no earlier set has. An updated row
   * with an erased key fails the statement.
   */
  List<PlanNode> selectSkippedRows() {
    List<Variable> columns = List.of(statement.operation());
    Expression failure =
        new Expression.Fail(
            SqlState.CHECK_VIOLATION,
            "cannot update a row of table \"%s\" to an erased key"
                .formatted(statement.table().name()),
            Type.BOOLEAN);
    Expression requireInsert =
        new Expression.Case(
            List.of(new Expression.When(testOperation(RowOperation.INSERT), Expression.TRUE)),
            failure,
            Type.BOOLEAN);
    List<PlanNode> plans = new ArrayList<>();
    for (int setCount = 1; setCount <= matchesBySet.size(); setCount++) {
      List<Matches> sets = matchesBySet.subList(0, setCount);
      PlanNode input =
          changes.addExchange(
              Exchange.Kind.ARBITRARY, testSetsKey(), addKeyHashes(columns, sets), List.of());
      plans.add(
          new PlanNode.Filter(joinMatches(input, sets, JoinKind.SEMI, columns), requireInsert));
    }
    return plans;
  }

  /** Returns the first key hash of each updated row whose key changes. */
  PlanNode selectReassignedKeys() {
    return changes.addExchange(
        Exchange.Kind.ARBITRARY,
        new Expression.And(List.of(testSetsKey(), testOperation(RowOperation.UPDATE))),
        List.of(matchesBySet.getFirst().keyHash()),
        List.of());
  }

  private Expression testSetsKey() {
    return new Expression.Not(new Expression.IsNull(matchesBySet.getFirst().keyHash()));
  }

  private Expression testOperation(RowOperation expected) {
    Variable operation = statement.operation();
    return new Expression.Comparison(
        ComparisonOperator.EQUAL,
        operation,
        new Expression.Constant(operation.type(), Value.of(expected.getCode())));
  }

  private static List<Variable> addKeyHashes(List<Variable> columns, List<Matches> sets) {
    return sets.isEmpty()
        ? columns
        : Stream.concat(columns.stream(), sets.stream().map(Matches::keyHash)).distinct().toList();
  }

  /** Joins the last of {@code sets} by {@code lastKind}, and the others by {@code ANTI}. */
  private static PlanNode joinMatches(
      PlanNode input, List<Matches> sets, JoinKind lastKind, List<Variable> outputs) {
    PlanNode rows = input;
    for (int index = 0; index < sets.size(); index++) {
      Matches matches = sets.get(index);
      PlanNode erased = matches.producer().addExchange(Exchange.Kind.BROADCAST, List.of());
      rows =
          new PlanNode.Join(
              index == sets.size() - 1 ? lastKind : JoinKind.ANTI,
              rows,
              erased,
              List.of(new PlanNode.JoinKey(matches.keyHash(), erased.outputs().getFirst(), false)),
              Expression.TRUE,
              null,
              addKeyHashes(outputs, sets.subList(index + 1, sets.size())),
              /* unmatchedOnlyOutputs= */ List.of());
    }
    return rows;
  }
}
