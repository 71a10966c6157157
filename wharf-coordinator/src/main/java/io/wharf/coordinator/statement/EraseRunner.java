package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableProperty;
import io.wharf.schema.TombstoneSet;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.binder.EraseSteps;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.table.AdoptionTransfers;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureGuard;
import io.wharf.table.model.ScanRead;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Consumer;

/** Runs ERASE as a DELETE and INSERTs of tombstones, which commit together. */
public final class EraseRunner {
  private static final int MAX_KEY_COUNT = 100_000;
  private static final int ROW_TOMBSTONES_PER_FILE = 100_000;

  /** The plans, tasks and read sets of the steps each hold the keys. */
  private static final int KEY_COPY_COUNT = 10;

  private final StatementExecutor executor;
  private final ModificationRunner modifications;

  public EraseRunner(StatementExecutor executor, ModificationRunner modifications) {
    this.executor = executor;
    this.modifications = modifications;
  }

  Results run(StatementScope initialScope, BoundStatement.Erase erase) {
    initialScope.transactions().requireWritable("ERASE");
    StatementScope scope = reserveKeyQuery(initialScope, erase.table(), erase.keys());
    List<Value> keys = evaluateKeys(scope, erase.keys(), _ -> {});
    long rowCount = 0;
    if (!keys.isEmpty()) {
      rowCount = deleteKeys(scope, erase.table(), keys);
      long keyCount =
          runPart(scope, EraseSteps.bindKeyTombstones(erase.table(), keys, scope.binding()));
      recordChange(scope, Change.Erase.of(erase.table().id(), keyCount));
    }
    return Results.ofWrite(new WriteResult("ERASE " + rowCount, rowCount));
  }

  /** Returns the scope in which an ERASE from {@code target} must evaluate its {@code keys}. */
  StatementScope reserveKeyQuery(
      StatementScope scope, TableDefinition target, LogicalStatement.Query keys) {
    return Reservations.reserveQueryOfRetry(
        scope, target, () -> executor.describeReads(scope, scope.plan(keys), null));
  }

  /** Returns the first column of {@code query}, and shows each batch of it to {@code observer}. */
  List<Value> evaluateKeys(
      StatementScope scope, LogicalStatement.Query query, Consumer<Batch> observer) {
    DistributedPlan plan = scope.plan(query);
    List<Value> keys = new ArrayList<>();
    List<ScanRead> keyReads;
    try (Execution execution = executor.executeQuery(scope, plan)) {
      Results.ofExecution(List.of(), execution, _ -> "")
          .drain(
              batch -> {
                observer.accept(batch);
                for (int row = 0; row < batch.rowCount(); row++) {
                  Value key = batch.getColumn(0).getValue(row);
                  scope
                      .session()
                      .objects()
                      .getStatementMemory()
                      .addValues(List.of(key), KEY_COPY_COUNT);
                  keys.add(key);
                }
                if (keys.size() > MAX_KEY_COUNT) {
                  throw WharfException.format(
                      SqlState.PROGRAM_LIMIT_EXCEEDED,
                      "ERASE names more than %d keys",
                      MAX_KEY_COUNT);
                }
              });
      keyReads = executor.describeReads(scope, plan, execution);
    }
    // Recorded first, so that they are validated if the deletion moves to a newer snapshot.
    scope.transactions().getTransaction().record(keyReads, List.of());
    return keys;
  }

  /** Deletes the rows of {@code keys}, and returns their count. */
  long deleteKeys(StatementScope scope, TableDefinition table, List<Value> keys) {
    return deleteRows(scope, table, bindDeletion(scope, table, keys));
  }

  /** Reserves the rows of {@code keys} in all {@code tables}, in one commit. */
  void reserveKeys(StatementScope scope, List<TableDefinition> tables, List<Value> keys) {
    modifications.reserveTogether(
        scope, tables.stream().map(table -> bindDeletion(scope, table, keys)).toList());
  }

  private static BoundStatement bindDeletion(
      StatementScope scope, TableDefinition table, List<Value> keys) {
    return EraseSteps.bindDeletion(table, keys, needsRowTombstones(scope, table), scope.binding());
  }

  /** Deletes the rows whose keys are in {@code set} in {@code version}, and returns their count. */
  long deleteKeys(
      StatementScope scope, TableDefinition table, TombstoneSet set, ScanVersion version) {
    return deleteRows(
        scope,
        table,
        EraseSteps.bindCopiedDeletion(
            table, set, version, needsRowTombstones(scope, table), scope.binding()));
  }

  /**
   * A row has a version with another key only if a retained version has assigned one. Log format 1
   * did not record that, so only the members of a domain rely on it, which saves each a file.
   */
  private static boolean needsRowTombstones(StatementScope scope, TableDefinition table) {
    Snapshot snapshot = scope.catalog().getSnapshot();
    // The transaction's own assignments have the snapshot's sequence, which may be the oldest.
    long startSequence = snapshot.getWatermark(table.id()).snapshotSequence() - 1;
    return !EraseDomains.isMember(table)
        || !snapshot.getKeyReassignments(table.id(), startSequence).bounds().isEmpty();
  }

  /** Each step sees the changes of the one before, like the statements of a transaction. */
  Results copyErasures(StatementScope initialScope, BoundStatement.CopyErasures copy) {
    TableDefinition table = copy.table();
    initialScope.transactions().requireWritable(copy.createsTable() ? "CREATE TABLE" : "ERASE");
    if (copy.createsTable()) {
      initialScope.transactions().recordChanges(List.of(), List.of(new Change.CreateTable(table)));
      long _ = copyTombstones(initialScope.refreshSnapshot(), copy);
      recordCopiedTombstones(initialScope, table, true);
      return Results.ofWrite(new WriteResult("CREATE TABLE", 0));
    }
    long rowCount = repeatErasures(initialScope, copy);
    return Results.ofWrite(new WriteResult("ERASE " + rowCount, rowCount));
  }

  /**
   * The tombstones of a new table hide no row. If {@code isReleased}, they may be dropped with it.
   */
  private static void recordCopiedTombstones(
      StatementScope scope, TableDefinition table, boolean isReleased) {
    recordChange(scope, Change.Erase.of(table.id(), 0));
    if (isReleased) {
      recordChange(scope, new Change.SetErasureGuard(table.id(), ErasureGuard.RELEASED));
    }
  }

  /**
   * Returns whether {@code table} has every tombstone of {@code source}. If so, a later ERASE on
   * the source conflicts, or also reaches the table.
   */
  boolean hasAllTombstones(StatementScope scope, TableDefinition table, TableDefinition source) {
    if (EraseDomains.isDomainOrMember(source)) {
      return EraseDomains.listMissingSets(table, source).isEmpty();
    }
    // Such a table has no set of tombstones to scan.
    if (TableKeys.findEraseKey(table) == null) {
      return false;
    }
    DistributedPlan plan =
        scope.plan(
            EraseSteps.bindCopiedSequences(
                new BoundStatement.CopyErasures(table, source, false), scope.binding()));
    try (Execution execution = executor.executeQuery(scope, plan)) {
      if (Results.ofExecution(List.of(), execution, _ -> "").drain(_ -> {}) > 0) {
        return false;
      }
    }
    scope
        .transactions()
        .getTransaction()
        .record(List.of(ScanRead.ofWholeTable(TableKeys.describeTombstones(source))), List.of());
    return true;
  }

  /** Runs {@code ERASE ... LIKE}, and returns the deleted row count. */
  long repeatErasures(StatementScope initialScope, BoundStatement.CopyErasures copy) {
    TableDefinition table = copy.table();
    replaceSecret(initialScope, copy);
    StatementScope scope = initialScope.refreshSnapshot();
    long rowCount =
        deleteKeys(scope, table, TableKeys.getOwnSet(copy.source()), PlanNode.Scan.CURRENT_VERSION);
    StatementScope deleted = scope.refreshSnapshot();
    long originSequence = findFirstCopiedSequence(deleted, copy);
    long keyCount = copyTombstones(deleted, copy);
    // Only later tombstones hide a version's rows, which an earlier ERASE may have missed.
    if (keyCount == 0 && (rowCount > 0 || copy.source().id() == table.id())) {
      keyCount =
          runPart(
              scope.refreshSnapshot(), EraseSteps.bindRepeatedTombstones(copy, scope.binding()));
    }
    recordChange(
        scope,
        describeCopiedErasures(deleted, table.id(), copy.source().id(), keyCount, originSequence));
    inheritDeadline(scope.keepSnapshot(), table.id(), copy.source());
    return rowCount;
  }

  /**
   * Returns {@link Long#MAX_VALUE} if the table lacks none of the source's committed tombstones.
   */
  private long findFirstCopiedSequence(StatementScope scope, BoundStatement.CopyErasures copy) {
    LongAccumulator firstSequence = new LongAccumulator(Math::min, Long.MAX_VALUE);
    DistributedPlan plan = scope.plan(EraseSteps.bindCopiedSequences(copy, scope.binding()));
    try (Execution execution = executor.executeQuery(scope, plan)) {
      Results.ofExecution(List.of(), execution, _ -> "")
          .drain(
              batch -> {
                for (int row = 0; row < batch.rowCount(); row++) {
                  if (batch.getColumn(0).getValue(row) instanceof Value.LongValue(long sequence)) {
                    firstSequence.accumulate(sequence);
                  }
                }
              });
    }
    return firstSequence.get();
  }

  /**
   * The table's batch takes over the versions and the running deadline of the source's batches that
   * end at {@code firstSequence} or later. A purged one stays out, unless the table may hold its
   * rows.
   *
   * @param scope sees the deletion of the erased keys from the table
   */
  static Change.Erase describeCopiedErasures(
      StatementScope scope, long tableId, long sourceId, long keyCount, long firstSequence) {
    Snapshot snapshot = scope.catalog().getSnapshot();
    TableState table = requireNonNull(snapshot.findTable(tableId));
    boolean hasRemovedRows = table.getLiveRowCount() < table.getNextRowId();
    List<ErasureBatch> batches =
        snapshot.getErasures(sourceId).stream()
            .filter(batch -> batch.lastSequence() >= firstSequence)
            .filter(batch -> hasRemovedRows || batch.state() != ErasureBatch.State.PURGED)
            .toList();
    return new Change.Erase(
        tableId,
        keyCount,
        batches.stream().mapToLong(ErasureBatch::originSequence).min().orElse(0),
        batches.stream()
            .filter(batch -> batch.state() != ErasureBatch.State.PURGED)
            .mapToLong(ErasureBatch::firstMillis)
            .min()
            .orElse(0),
        sourceId);
  }

  /**
   * Gives the table the source's {@code purge_deadline_days} if that is shorter. A longer deadline
   * that the table declares stays, unless it would apply to a pending batch of the source.
   */
  static void inheritDeadline(StatementScope scope, long tableId, TableDefinition source) {
    TableProperty<Integer> option = TableProperty.PURGE_DEADLINE_DAYS;
    TableDefinition table = requireNonNull(scope.catalog().findDefinition(tableId));
    boolean hasPendingBatch =
        scope.catalog().getSnapshot().getErasures(source.id()).stream()
            .anyMatch(batch -> batch.state() != ErasureBatch.State.PURGED);
    if (source.getProperty(option) < table.getProperty(option)
        && (hasPendingBatch || !table.properties().containsKey(option.name()))) {
      Map<String, String> properties = new HashMap<>(table.properties());
      properties.put(option.name(), source.getProperty(option).toString());
      recordChange(scope, new Change.AlterTable(table.withProperties(properties)));
    }
  }

  /** Copies the rows and the key tombstones of a dropped table. */
  Results restoreDropped(StatementScope scope, BoundStatement.RestoreDropped restore) {
    scope.transactions().requireWritable("RESTORE");
    // Only a committed drop ends the history that holds erased rows.
    if (scope.catalog().isCommittedTable(restore.source().id())) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot restore table \"%s\" in the transaction that drops it: use ROLLBACK",
          restore.source().name());
    }
    long rowCount = runPart(scope, restore.creation());
    scope
        .transactions()
        .recordChanges(
            List.of(),
            AdoptionTransfers.planRestore(
                scope.catalog().getPastSnapshot(restore.sequence()),
                restore.source().id(),
                scope.catalog().getSnapshot(),
                restore.getTable().id()));
    if (TableKeys.findEraseKey(restore.source()) != null) {
      for (TombstoneSet set : EraseDomains.listMissingSets(restore.getTable(), restore.source())) {
        TombstoneSet copy =
            EraseDomains.listMissingSets(restore.source(), restore.getTable()).reversed().stream()
                .filter(added -> added.secret().equals(set.secret()))
                .findFirst()
                .orElseThrow();
        long _ =
            runPart(
                scope.refreshSnapshot(),
                EraseSteps.bindSetCopy(
                    set, new ScanVersion.Past(restore.sequence()), copy, scope.binding()));
      }
      recordCopiedTombstones(
          scope,
          restore.getTable(),
          scope
              .catalog()
              .getPastSnapshot(restore.sequence())
              .getErasureGuard(restore.source().id())
              .isReleased());
    }
    return Results.ofWrite(new WriteResult("RESTORE " + rowCount, rowCount));
  }

  private long copyTombstones(StatementScope scope, BoundStatement.CopyErasures copy) {
    return runPart(scope, EraseSteps.bindCopiedTombstones(copy, scope.binding()));
  }

  /**
   * Gives the table the source's secret if it has another, which requires that it has no tombstone.
   */
  private static void replaceSecret(StatementScope scope, BoundStatement.CopyErasures copy) {
    TableDefinition table = copy.table();
    if (table.equals(scope.catalog().findDefinition(table.id()))) {
      return;
    }
    TableState tombstones =
        scope.catalog().getSnapshot().findTable(TableKeys.describeTombstones(table).id());
    if (tombstones == null) {
      // The same change gives the table its erase key, and with it an empty set of tombstones.
      recordChange(scope, new Change.AlterTable(table));
      return;
    }
    if (tombstones.getLiveRowCount() > 0) {
      throw WharfException.format(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "cannot copy the tombstones of table \"%s\", because table \"%s\" has tombstones under another secret",
          copy.source().name(),
          table.name());
    }
    scope
        .transactions()
        .getTransaction()
        .record(
            List.of(ScanRead.ofWholeTable(tombstones.getDefinition())),
            List.of(new Change.AlterTable(table)));
  }

  /**
   * Runs {@code deletion}, writes the row tombstones, and returns the deleted row count. A row that
   * was last written before the retained history has no version with another key, and needs none.
   */
  private long deleteRows(StatementScope scope, TableDefinition table, BoundStatement deletion) {
    long oldestSequence = scope.catalog().getSnapshot().getWatermark(table.id()).snapshotSequence();
    List<Value> rowIds = new ArrayList<>();
    try (Results results = modifications.run(scope, deletion)) {
      results.drain(
          batch -> {
            for (int row = 0; row < batch.rowCount(); row++) {
              // Either is NULL for a row that this transaction wrote.
              Value rowId = batch.getColumn(0).getValue(row);
              boolean precedesHistory =
                  batch.getColumn(1).getValue(row) instanceof Value.LongValue(long sequence)
                      && sequence <= oldestSequence;
              if (!rowId.isNull() && !precedesHistory) {
                rowIds.add(rowId);
              }
            }
            if (rowIds.size() >= ROW_TOMBSTONES_PER_FILE) {
              flushRowTombstones(scope, table, rowIds);
            }
          });
      flushRowTombstones(scope, table, rowIds);
      return requireNonNull(results.getWrite()).rowCount();
    }
  }

  private void flushRowTombstones(StatementScope scope, TableDefinition table, List<Value> rowIds) {
    if (!rowIds.isEmpty()) {
      long _ = runPart(scope, EraseSteps.bindRowTombstones(table, rowIds, scope.binding()));
      rowIds.clear();
    }
  }

  static void recordChange(StatementScope scope, Change change) {
    scope.transactions().getTransaction().record(List.of(), List.of(change));
  }

  long runPart(StatementScope scope, BoundStatement part) {
    try (Results results = modifications.run(scope, part)) {
      return requireNonNull(results.getWrite()).rowCount();
    }
  }
}
