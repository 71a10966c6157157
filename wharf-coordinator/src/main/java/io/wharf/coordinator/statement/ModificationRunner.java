package io.wharf.coordinator.statement;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.rollup.CapturedRows;
import io.wharf.coordinator.rollup.RollupCache;
import io.wharf.coordinator.rollup.RowCapture;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.Transaction;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.worker.LocalInputs;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a statement that changes rows: reserves its read set if it is long or a retry, executes its
 * plan, checks the row counts, and records the changes in the transaction. Thread-safe.
 */
public final class ModificationRunner {
  /**
   * Of a longer batch of small writes, the rollup cache reads the rows together after the commit.
   */
  private static final int MAX_PREPARED_BATCH_SIZE = 16;

  private static final int MAX_BATCHED_ROW_COUNT = 100;

  private final StatementExecutor executor;
  private final KeyConstraints keyConstraints;
  private final Scheduler scheduler;
  private final RollupCache rollups;
  private final ExternalFiles externalFiles;

  public ModificationRunner(
      StatementExecutor executor,
      KeyConstraints keyConstraints,
      Scheduler scheduler,
      RollupCache rollups,
      ExternalFiles externalFiles) {
    this.executor = executor;
    this.keyConstraints = keyConstraints;
    this.scheduler = scheduler;
    this.rollups = rollups;
    this.externalFiles = externalFiles;
  }

  DistributedPlan plan(StatementScope scope, BoundStatement statement) {
    return scope.plan(
        ModificationKind.of(statement, scope.session(), externalFiles).modification());
  }

  Results run(StatementScope scope, BoundStatement statement) {
    return run(scope, statement, (_, _) -> {});
  }

  /** Runs the statement, and shows its finished execution to {@code observer}. */
  Results run(
      StatementScope scope,
      BoundStatement statement,
      BiConsumer<DistributedPlan, Execution> observer) {
    ModificationKind kind = ModificationKind.of(statement, scope.session(), externalFiles);
    scope.transactions().requireWritable(kind.commandName());
    DistributedPlan plan = scope.plan(kind.modification());
    try {
      return runPlan(scope, statement, kind, plan, observer);
    } catch (WharfException e) {
      scope.recordFailedReads(() -> executor.describeReads(scope, plan, null));
      throw e;
    }
  }

  private Results runPlan(
      StatementScope initialScope,
      BoundStatement statement,
      ModificationKind kind,
      DistributedPlan initialPlan,
      BiConsumer<DistributedPlan, Execution> observer) {
    StatementScope scope = initialScope;
    DistributedPlan plan = initialPlan;
    LogicalStatement.Modification modification = kind.modification();
    boolean isLong = Reservations.isLong(plan, scope.catalog());
    boolean mayReserve = Reservations.isPermitted(scope, modification.table());
    if (!mayReserve) {
      scope.transactions().suspendReadValidation();
    }
    Transaction transaction = scope.transactions().getTransaction();
    if (isLong
        && mayReserve
        && transaction.isUnused()
        && !transaction.pinsSnapshot()
        && !scope.profilesOperators()
        && !kind.alwaysReserves()
        && Reservations.isRowLocal(modification, plan)) {
      return Results.ofWrite(createResult(kind, runInTwoPasses(scope, kind, plan)));
    }
    boolean hasReads =
        !plan.reads().isEmpty() || !scope.catalog().getLookups().listTombstoneReads().isEmpty();
    boolean reserves =
        mayReserve
            && (kind.alwaysReserves()
                || (hasReads && (scope.transactions().isRetryingAfterConflict() || isLong)));
    LogicalStatement.EraseGuard guard = modification.eraseGuard();
    ReadPrediction prediction = null;
    if (reserves) {
      prediction =
          new ReadPrediction(
              executor, scope, guard == null ? plan : scope.plan(modification.withoutEraseGuard()));
      scope = reserveReads(scope, kind, predictReads(scope, kind, prediction), false);
    }
    List<ScanRead> implicitReads = new ArrayList<>(kind.listImplicitReads());
    if (guard != null && kind.alwaysReserves()) {
      // Without tombstones, a load needs neither its keys' hashes nor the shuffle that filters
      // them.
      TableState tombstones = scope.catalog().getTable(guard.tombstones());
      if (tombstones.getLiveRowCount() == 0) {
        plan = scope.plan(modification.withoutEraseGuard());
        implicitReads.add(ScanRead.ofWholeTable(tombstones.getDefinition()));
      }
    }
    PlanInputs inputs = kind.createInputs(executor.createInputs(scope));
    RowCapture capture =
        scope.profilesOperators() || isLong
            ? null
            : rollups.planCapture(modification.table(), plan.fragments());
    List<Fragment> fragments = capture == null ? plan.fragments() : capture.getFragments();
    Execution execution =
        prediction == null
            ? executor.execute(scope, fragments, inputs)
            : prediction.execute(scope, fragments, inputs);
    try {
      observer.accept(plan, execution);
      kind.reportInput(execution);
      CapturedRows captured = capture == null ? null : capture.readRows(execution);
      WrittenRows rows = recordChanges(scope, kind, plan, execution, implicitReads, captured);
      WriteResult write = createResult(kind, rows.rowCount());
      if (!modification.returning().isEmpty()) {
        return Results.ofExecution(statement.resultColumns(), execution, _ -> write.commandTag())
            .withWrite(write);
      }
      execution.close();
      return Results.ofWrite(write);
    } catch (RuntimeException e) {
      execution.close();
      throw e;
    }
  }

  /**
   * Changes the rows of one snapshot while other writers may add rows, and then the added ones.
   * Those writers wait only for the second pass. Returns the number of changed rows.
   *
   * <p>The result is that of one pass on the second snapshot. The move to it fails if another
   * writer has removed a changed row. Any other matching row is new, and so is in a new file. In a
   * rewritten file, the rows of the first pass are already deleted.
   */
  private long runInTwoPasses(StatementScope scope, ModificationKind kind, DistributedPlan plan) {
    StatementScope first =
        reserveReads(scope, kind, executor.describeReads(scope, plan, null), true);
    TableState scanned = first.catalog().getTable(plan.reads().getFirst().scan());
    WrittenRows firstRows =
        runPass(first, kind, new DistributedPlan(plan.fragments(), List.of(), 0), _ -> true);
    Set<Long> writtenFileIds = Set.copyOf(Lists.mapAll(firstRows.files(), DataFile::id));
    WrittenRows secondRows =
        runPass(
            reserveReads(first, kind, List.of(), false),
            kind,
            plan,
            fileId -> scanned.findFile(fileId) == null && !writtenFileIds.contains(fileId));
    return firstRows.rowCount() + secondRows.rowCount();
  }

  private WrittenRows runPass(
      StatementScope scope,
      ModificationKind kind,
      DistributedPlan plan,
      LongPredicate includesFile) {
    PlanInputs inputs =
        PlanInputs.ofFiles(
            (scan, keySets) ->
                executor.listFiles(scope, scan, keySets).stream()
                    .filter(version -> includesFile.test(version.file().id()))
                    .toList(),
            LocalInputs.NONE,
            null);
    try (Execution execution = executor.execute(scope, plan.fragments(), inputs)) {
      return recordChanges(scope, kind, plan, execution, List.of(), null);
    }
  }

  private static WriteResult createResult(ModificationKind kind, long rowCount) {
    String command = kind.commandName().equals("INSERT") ? "INSERT 0" : kind.commandName();
    return new WriteResult(command + " " + rowCount, rowCount);
  }

  private List<ScanRead> predictReads(
      StatementScope scope, ModificationKind kind, ReadPrediction prediction) {
    List<ScanRead> reads = new ArrayList<>(kind.listImplicitReads());
    LogicalStatement.EraseGuard guard = kind.modification().eraseGuard();
    reads.addAll(prediction.getReads());
    reads.addAll(scope.catalog().getLookups().listTombstoneReads());
    if (guard != null) {
      reads.addAll(keyConstraints.predictTombstoneReads(scope, guard));
    }
    return reads;
  }

  /** Logs or extends the reservation, and then returns the scope on a newer snapshot. */
  private static StatementScope reserveReads(
      StatementScope scope, ModificationKind kind, List<ScanRead> reads, boolean admitsNewRows) {
    LogicalStatement.Modification modification = kind.modification();
    Snapshot before = scope.catalog().getSnapshot();
    scope
        .transactions()
        .reserveReads(
            before.getSequence(),
            modification.table().id(),
            reads,
            admitsNewRows,
            scope.cancellation());
    return scope.refreshSnapshot();
  }

  private WrittenRows recordChanges(
      StatementScope scope,
      ModificationKind kind,
      DistributedPlan plan,
      Execution execution,
      List<ScanRead> implicitReads,
      @Nullable CapturedRows captured) {
    LogicalStatement.Modification modification = kind.modification();
    scope.session().objects().getStatementMemory().addBytes(WrittenRows.measureFiles(execution));
    WrittenRows rows = WrittenRows.collect(execution);
    List<ScanRead> reads = new ArrayList<>(executor.describeReads(scope, plan, execution));
    reads.replaceAll(
        read ->
            read.coveredByDeletes()
                ? read.withUnchangedPositions(rows.unchangedPositions())
                : read);
    TableDefinition table = modification.table();
    List<Change> changes = new ArrayList<>(kind.listInitialChanges());
    RollupCache.Preparation preparation = _ -> {};
    if (rows.rowCount() > 0) {
      Change.WriteRows write =
          new Change.WriteRows(
              table.id(), table.schemaVersion(), rows.files(), rows.positionDeletes());
      changes.add(write);
      TableState base = scope.catalog().getSnapshot().findTable(table.id());
      boolean continuesBatch =
          rows.rowCount() <= MAX_BATCHED_ROW_COUNT
              && scope.transactions().getTransaction().getChangeCount() >= MAX_PREPARED_BATCH_SIZE;
      if (base != null && !continuesBatch) {
        preparation = rollups.prepareWrite(base, write, captured);
      }
    }
    scheduler.warmFiles(
        table.id(),
        rows.rowCount(),
        () -> listChangedFiles(scope, table.id(), changes, rows),
        scope.cancellation());
    reads.addAll(implicitReads);
    if (modification.uniqueCheck() != null && !rows.files().isEmpty()) {
      reads.addAll(
          keyConstraints.checkUnique(
              scope.withChanges(changes), table, modification.uniqueCheck()));
    }
    LogicalStatement.EraseGuard guard = modification.eraseGuard();
    Predicate<Fragment> countsKeys =
        fragment -> guard != null && fragment.root().outputs().equals(List.of(guard.keyHash()));
    if (kind instanceof ModificationKind.Restore) {
      InheritedAdoptions.recordRestore(scope, modification);
    }
    // RESTORE inserts rows under their old row ids.
    if (execution.sumRowCounts(countsKeys) > 0
        || (guard != null
            && !rows.files().isEmpty()
            && kind.commandName().equals(BoundStatement.ModifyKind.RESTORE.name()))) {
      scope
          .transactions()
          .getTransaction()
          .record(List.of(), List.of(new Change.ReassignEraseKey(table.id())));
    }
    long skippedRowCount = execution.sumRowCounts(countsKeys.negate());
    if (skippedRowCount > 0) {
      Field key = requireNonNull(TableKeys.findEraseKey(table));
      if (kind instanceof ModificationKind.Restore && !key.initialDefault().isNull()) {
        // Skipping them would delete rows that are live with another key.
        throw WharfException.format(
            SqlState.CHECK_VIOLATION,
            "cannot restore table \"%s\": %d rows would get an erased key, such as the default that column \"%s\" was added with",
            table.name(),
            skippedRowCount,
            key.name());
      }
      scope.binding().sendNotice("skipped %d rows with erased keys".formatted(skippedRowCount));
    }

    preparation.awaitEnd(scope.cancellation());
    scope.transactions().recordChanges(reads, changes);
    if (!rows.files().isEmpty()) {
      InheritedAdoptions.recordCopy(
          scope, kind, rows.files().stream().mapToLong(DataFile::rowCount).sum());
    }
    if (kind.commandName().equals(BoundStatement.ModifyKind.MERGE.name())) {
      scope.transactions().getTransaction().recordMerge();
    }
    return rows;
  }

  private static List<FileVersion> listChangedFiles(
      StatementScope scope, long tableId, List<Change> changes, WrittenRows rows) {
    TableState changed =
        requireNonNull(scope.catalog().getSnapshot().overlay(changes).findTable(tableId));
    return Stream.concat(
            rows.files().stream().map(DataFile::id), rows.positionDeletes().keySet().stream())
        .map(changed::findFile)
        .filter(Objects::nonNull)
        .toList();
  }
}
