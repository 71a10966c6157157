package io.wharf.coordinator.statement;

import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.coordinator.progress.WritePhase;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.coordinator.transaction.WriteResult;
import io.wharf.coordinator.view.MaterializedViews;
import io.wharf.coordinator.view.RowCapture;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.FileImport;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.storage.file.DataFile;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.table.model.ScanRead;
import io.wharf.vector.Batch;
import io.wharf.worker.LocalInputs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs a statement that changes rows, in these phases. Thread-safe.
 *
 * <ol>
 *   <li>Plan, which gives a {@link PlannedWrite}.
 *   <li>Reserve the read set of a long statement or a retry: {@link Reservations}.
 *   <li>Execute the plan and check its row counts, which gives an {@link ExecutedWrite}.
 *   <li>Prepare the caches: {@link WriteCaches}. The views' deltas are computed meanwhile.
 *   <li>Check the constraints: {@link KeyConstraints} and {@link EraseGuards}.
 *   <li>Record the reads and changes in the transaction.
 * </ol>
 *
 * <p>Invariant: the written rows reach the transaction only in the last phase, together with every
 * read that they depend on. {@link ModificationKind} holds what differs between statements.
 */
public final class ModificationRunner {
  private final StatementExecutor executor;
  private final KeyConstraints keyConstraints;
  private final WriteCaches caches;
  private final Scheduler scheduler;

  public ModificationRunner(
      StatementExecutor executor,
      KeyConstraints keyConstraints,
      Scheduler scheduler,
      MaterializedViews views) {
    this.executor = executor;
    this.keyConstraints = keyConstraints;
    this.caches = new WriteCaches(scheduler, views);
    this.scheduler = scheduler;
  }

  DistributedPlan plan(StatementScope scope, BoundStatement statement) {
    return scope.plan(ModificationKind.of(statement, scope).modification());
  }

  boolean maySetErasedKey(StatementScope scope, LogicalStatement.Modification modification) {
    LogicalStatement.EraseGuard guard = modification.eraseGuard();
    return guard != null && keyConstraints.maySetErasedKey(scope, guard);
  }

  Results run(StatementScope scope, BoundStatement statement) {
    return run(scope, statement, (_, _) -> {});
  }

  /** Runs the statement, and shows its finished execution to {@code observer}. */
  Results run(
      StatementScope scope,
      BoundStatement statement,
      BiConsumer<DistributedPlan, Execution> observer) {
    PlannedWrite write = planWrite(scope, statement);
    DistributedPlan plan = write.plan();
    try {
      boolean isLong = Reservations.isLong(plan, scope.catalog());
      return switch (chooseReservationMode(write, isLong)) {
        case NONE -> runInOnePass(write, null, isLong, statement, observer);
        case WHOLE_STATEMENT -> {
          ReadPrediction prediction =
              StatementProgress.callInPhase(WritePhase.PREDICTION, () -> predictReads(write));
          yield runInOnePass(
              reservePredictedReads(write, prediction), prediction, isLong, statement, observer);
        }
        case TWO_PASSES -> Results.ofWrite(write.kind().createResult(runInTwoPasses(write)));
      };
    } catch (WharfException e) {
      scope.recordFailedReads(() -> executor.describeReads(scope, plan, null));
      throw e;
    }
  }

  /**
   * Reserves the reads of all {@code statements} in one commit. They must have no join, and then
   * log no reservation of their own when they run.
   */
  void reserveTogether(StatementScope scope, List<BoundStatement> statements) {
    List<PlannedWrite> writes = Lists.mapAll(statements, statement -> planWrite(scope, statement));
    if (writes.stream()
        .allMatch(write -> Reservations.isPermitted(scope, write.modification().table()))) {
      StatementScope _ =
          Reservations.reserveReads(
              scope,
              Lists.mapAll(writes, write -> write.modification().table()),
              writes.stream()
                  .flatMap(write -> executor.describeReads(scope, write.plan(), null).stream())
                  .toList(),
              false);
    }
  }

  /**
   * Passes the rows of the main query of a statement that has changed {@code target} to {@code
   * sink}, and returns their number. Its reads are validated like a write's, and a retry reserves
   * them.
   */
  long runMainQuery(
      StatementScope firstScope,
      BoundStatement.Select select,
      TableDefinition target,
      Consumer<Batch> sink) {
    DistributedPlan plan = firstScope.plan(select.query());
    StatementScope scope =
        Reservations.reserveQueryOfRetry(
            firstScope, target, () -> executor.describeReads(firstScope, plan, null));
    try {
      Execution execution = executor.executeQuery(scope, plan);
      try (Results results =
          Results.ofCursor(
              select.resultColumns(),
              execution,
              executor.openSpoolingCursor(scope, execution),
              _ -> "")) {
        long rowCount = results.drain(sink);
        scope
            .transactions()
            .recordChanges(executor.describeReads(scope, plan, execution), List.of());
        return rowCount;
      }
    } catch (WharfException e) {
      scope.recordFailedReads(() -> executor.describeReads(scope, plan, null));
      throw e;
    }
  }

  private static PlannedWrite planWrite(StatementScope scope, BoundStatement statement) {
    ModificationKind kind = ModificationKind.of(statement, scope);
    scope.transactions().requireWritable(kind.commandName());
    return new PlannedWrite(scope, kind, scope.plan(kind.modification()), kind.listImplicitReads());
  }

  private static Reservations.Mode chooseReservationMode(PlannedWrite write, boolean isLong) {
    if (Reservations.isPermitted(write.scope(), write.modification().table())) {
      return Reservations.chooseMode(write, isLong);
    }
    write.scope().transactions().suspendReadValidation();
    return Reservations.Mode.NONE;
  }

  private ReadPrediction predictReads(PlannedWrite write) {
    LogicalStatement.Modification modification = write.modification();
    return new ReadPrediction(
        executor,
        write.scope(),
        modification.eraseGuard() == null
            ? write.plan()
            : write.scope().plan(modification.withoutEraseGuard()));
  }

  private PlannedWrite reservePredictedReads(PlannedWrite write, ReadPrediction prediction) {
    List<ScanRead> reads = new ArrayList<>(write.implicitReads());
    reads.addAll(prediction.getReads());
    reads.addAll(write.scope().catalog().getLookups().listTombstoneReads());
    LogicalStatement.EraseGuard guard = write.modification().eraseGuard();
    if (guard != null) {
      reads.addAll(keyConstraints.predictTombstoneReads(write.scope(), guard));
    }
    return EraseGuards.removeUnneededGuard(
        Reservations.reserveReads(write, Reservations.selectReservedReads(write, reads), false));
  }

  /** {@code prediction} is null if the write has no reservation. */
  private Results runInOnePass(
      PlannedWrite write,
      @Nullable ReadPrediction prediction,
      boolean isLong,
      BoundStatement statement,
      BiConsumer<DistributedPlan, Execution> observer) {
    StatementScope scope = write.scope();
    ModificationKind kind = write.kind();
    kind.checkSnapshot(scope, executor);
    PlanInputs inputs = kind.createInputs(executor.createInputs(scope));
    RowCapture capture = isLong ? null : caches.planCapture(write);
    Function<List<Fragment>, Execution> runner =
        fragments ->
            StatementProgress.callInPhase(
                WritePhase.EXECUTION,
                () ->
                    prediction == null
                        ? executor.execute(scope, fragments, inputs)
                        : prediction.execute(scope, fragments, inputs));
    Execution execution;
    try {
      execution = runner.apply(capture == null ? write.plan().fragments() : capture.getFragments());
    } catch (WharfException e) {
      if (capture == null || !RowCapture.mayCauseFailure(e)) {
        throw e;
      }
      // A view must not fail a write that succeeds without it.
      capture = null;
      execution = runner.apply(write.plan().fragments());
    }
    Execution finished = execution;
    try {
      observer.accept(write.plan(), execution);
      ResultCursor returnedRows =
          write.modification().returning().isEmpty()
              ? null
              : StatementProgress.callInPhase(
                  WritePhase.EXECUTION, () -> executor.openSpoolingCursor(scope, finished));
      kind.reportInput(execution);
      WriteResult result = kind.createResult(finishWrite(write, execution, capture).rowCount());
      if (returnedRows != null) {
        return Results.ofCursor(
                statement.resultColumns(), execution, returnedRows, _ -> result.commandTag())
            .withErasureCheck(ReturningErasures.createCheck(write))
            .withWrite(result);
      }
      execution.close();
      return Results.ofWrite(result);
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
  private long runInTwoPasses(PlannedWrite write) {
    DistributedPlan plan = write.plan();
    PlannedWrite first =
        Reservations.reserveReads(write, executor.describeReads(write.scope(), plan, null), true);
    TableState scanned = first.scope().catalog().getTable(plan.reads().getFirst().scan());
    WrittenRows firstRows =
        runPass(first.withPlan(new DistributedPlan(plan.fragments(), List.of(), 0)), _ -> true);
    Set<Long> writtenFileIds = Set.copyOf(Lists.mapAll(firstRows.files(), DataFile::id));
    WrittenRows secondRows =
        runPass(
            Reservations.reserveReads(first, List.of(), false),
            fileId -> scanned.findFile(fileId) == null && !writtenFileIds.contains(fileId));
    return firstRows.rowCount() + secondRows.rowCount();
  }

  private WrittenRows runPass(PlannedWrite write, LongPredicate includesFile) {
    StatementScope scope = write.scope();
    PlanInputs inputs =
        PlanInputs.ofFiles(
            (scan, keySets) ->
                executor.listFiles(scope, scan, keySets).stream()
                    .filter(version -> includesFile.test(version.file().id()))
                    .toList(),
            LocalInputs.NONE,
            null);
    try (Execution execution =
        StatementProgress.callInPhase(
            WritePhase.EXECUTION,
            () -> executor.execute(scope, write.plan().fragments(), inputs))) {
      return finishWrite(write, execution, null);
    }
  }

  /** Runs the phases that follow the execution. */
  private WrittenRows finishWrite(
      PlannedWrite planned, Execution execution, @Nullable RowCapture capture) {
    ExecutedWrite write = ExecutedWrite.collect(planned, execution, executor, scheduler);
    // The ledger needs store reads, which must not queue behind the optional ones of the caches.
    List<Change> ledgerChanges = planLedgerChanges(write);
    Consumer<Cancellation> preparation =
        StatementProgress.callInPhase(
            WritePhase.WARMING, () -> caches.prepareCaches(write, capture));
    List<ScanRead> reads = new ArrayList<>(write.reads());
    StatementProgress.runInPhase(
        WritePhase.CONSTRAINTS,
        () -> {
          reads.addAll(checkUniqueKey(write));
          EraseGuards.applyCounts(write);
        });
    StatementProgress.runInPhase(
        WritePhase.VIEW_DELTAS, () -> preparation.accept(write.scope().cancellation()));
    recordWrite(
        write, reads, Lists.concatenate(ledgerChanges, RowSources.planCopy(planned, write)));
    return write.rows();
  }

  /** Returns the reads of the check. */
  private List<ScanRead> checkUniqueKey(ExecutedWrite write) {
    var uniqueCheck = write.kind().modification().uniqueCheck();
    return uniqueCheck == null || write.rows().files().isEmpty()
        ? List.of()
        : keyConstraints.checkUnique(
            write.scope().withChanges(write.listChanges()), write.table(), uniqueCheck);
  }

  private static void recordWrite(
      ExecutedWrite write, List<ScanRead> reads, List<Change> declarations) {
    StatementScope scope = write.scope();
    write.kind().recordEffects(scope);
    List<Change> changes = new ArrayList<>(write.listChanges());
    changes.addAll(declarations);
    scope
        .transactions()
        .recordChanges(
            scope.transactions().getTransaction().recordSourceReads(reads, write.table()), changes);
  }

  private List<Change> planLedgerChanges(ExecutedWrite write) {
    StatementScope scope = write.scope();
    List<Change> changes = new ArrayList<>(write.kind().planLedgerChanges(scope, scheduler));
    Map<String, FileImport> imports = scope.catalog().getLookups().findFileImports();
    if (imports != null) {
      imports
          .values()
          .forEach(
              files ->
                  changes.addAll(
                      CopyModification.planLoadRecord(scope, scheduler, write.table(), files)));
    }
    return changes;
  }
}
