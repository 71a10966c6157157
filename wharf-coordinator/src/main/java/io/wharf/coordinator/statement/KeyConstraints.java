package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.binder.KeyLookups;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.LogicalStatement.KeyLookup;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.text.TextCodec;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Runs the queries that enforce a table's keys after a statement has written its files. Each
 * returns a read set, through which validation extends the check to concurrent statements.
 */
public final class KeyConstraints {
  private final StatementExecutor executor;

  public KeyConstraints(StatementExecutor executor) {
    this.executor = executor;
  }

  /** Checks the unique and erased keys of files that {@code changes} add without a plan. */
  List<ScanRead> checkAddedFiles(StatementScope statement, List<Change> changes) {
    StatementScope scope = statement.withChanges(changes);
    List<ScanRead> reads = new ArrayList<>();
    for (long tableId :
        changes.stream()
            .filter(Change.WriteRows.class::isInstance)
            .map(change -> ((Change.WriteRows) change).tableId())
            .distinct()
            .toList()) {
      TableDefinition table =
          requireNonNull(scope.catalog().getSnapshot().findTable(tableId)).getDefinition();
      if (!TableKeys.getUniqueKey(table).isEmpty()) {
        reads.addAll(
            checkUnique(scope, table, KeyLookups.findWrittenDuplicate(table, scope.binding())));
      }
      for (TombstoneSet set : TableKeys.listTombstoneSets(table)) {
        reads.addAll(
            requireNoRow(
                scope,
                KeyLookups.findWrittenTombstones(table, set, scope.binding()),
                _ ->
                    WharfException.format(
                        SqlState.CHECK_VIOLATION,
                        "a file holds a row with an erased key of table \"%s\": load it with COPY, which skips such rows",
                        table.name())));
      }
    }
    return reads;
  }

  /**
   * Throws 23505 if {@code lookup} finds a duplicate in {@code scope}, which has the statement's
   * changes.
   */
  List<ScanRead> checkUnique(StatementScope scope, TableDefinition table, KeyLookup lookup) {
    List<Field> key = TableKeys.getUniqueKey(table);
    String message =
        "duplicate key value violates unique_key (%s) of table \"%s\""
            .formatted(
                key.stream().map(Field::name).collect(Collectors.joining(", ")), table.name());
    // A key can have stored values that the statement did not supply.
    boolean showsKey = scope.binding().getAccessPolicy().canSelect(table);
    List<ScanRead> reads =
        requireNoRow(
            scope,
            lookup,
            duplicate ->
                new WharfException(
                    SqlState.UNIQUE_VIOLATION,
                    showsKey ? message + ": " + formatKey(scope, key, duplicate) : message));
    // Without a dynamic filter, a concurrently added row need not be a duplicate.
    boolean isKeyed = PlanNodes.containsMatch(lookup.root(), PlanNode.Join.class::isInstance);
    return isKeyed ? Lists.mapAll(reads, read -> read.withUniqueViolation(message)) : reads;
  }

  /**
   * Throws 23502 if a row violates a NOT NULL constraint that {@code table} adds to {@code
   * previous}.
   */
  List<ScanRead> checkNotNull(
      StatementScope scope, TableDefinition previous, TableDefinition table) {
    List<ScanRead> reads = new ArrayList<>();
    KeyLookups.findNulls(previous, table, scope.binding())
        .forEach(
            (field, lookup) ->
                reads.addAll(
                    requireNoRow(
                        scope,
                        lookup,
                        _ ->
                            WharfException.format(
                                SqlState.NOT_NULL_VIOLATION,
                                "column \"%s\" of relation \"%s\" contains null values",
                                field.name(),
                                table.name()))));
    return reads;
  }

  /**
   * Returns false only if a statement with {@code guard} sets no key that is erased in {@code
   * scope}.
   */
  boolean maySetErasedKey(StatementScope scope, LogicalStatement.EraseGuard guard) {
    for (LogicalStatement.TombstoneLookup lookup : guard.lookups()) {
      if (lookup.candidates() == null) {
        return true;
      }
      if (scope.catalog().getTable(lookup.tombstones()).getLiveRowCount() > 0) {
        try (Execution execution = executor.executeQuery(scope, scope.plan(lookup.candidates()))) {
          if (execution.openCursor().nextBatch() != null) {
            return true;
          }
        }
      }
    }
    return false;
  }

  /** Returns the tombstones that a statement with {@code guard} may read, without running it. */
  List<ScanRead> predictTombstoneReads(StatementScope scope, LogicalStatement.EraseGuard guard) {
    return guard.lookups().stream()
        .flatMap(lookup -> predictReads(scope, lookup).stream())
        .toList();
  }

  private List<ScanRead> predictReads(
      StatementScope scope, LogicalStatement.TombstoneLookup lookup) {
    if (lookup.candidates() == null) {
      return List.of(
          ScanRead.ofWholeTable(scope.catalog().getTable(lookup.tombstones()).getDefinition()));
    }
    return new ReadPrediction(executor, scope, scope.plan(lookup.candidates()))
        .getReads().stream()
            .filter(read -> read.tableId() == lookup.tombstones().tableId())
            .toList();
  }

  private static String formatKey(StatementScope scope, List<Field> key, Batch row) {
    TextCodec codec = new TextCodec(scope.session().getSettings().timeZone);
    return IntStream.range(0, key.size())
        .mapToObj(index -> codec.format(key.get(index).type(), row.getColumn(index).getValue(0)))
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private List<ScanRead> requireNoRow(
      StatementScope scope, KeyLookup lookup, Function<Batch, WharfException> describeViolation) {
    DistributedPlan plan = scope.plan(lookup);
    try (Execution execution = executor.executeQuery(scope, plan)) {
      Batch row = execution.openCursor().nextBatch();
      List<ScanRead> reads = executor.describeReads(scope, plan, execution);
      if (row != null) {
        scope.recordFailedReads(() -> reads);
        throw describeViolation.apply(row);
      }
      return reads;
    }
  }
}
