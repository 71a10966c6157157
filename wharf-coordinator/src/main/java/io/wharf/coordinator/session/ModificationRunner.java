package io.wharf.coordinator.session;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.storage.DataFile;
import io.wharf.storage.FileVersion;
import io.wharf.table.Change;
import io.wharf.table.CommitOutcome;
import io.wharf.table.IdempotencyKeys;
import io.wharf.table.ScanRead;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.worker.protocol.TaskOutput;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * Runs one statement that changes rows: reserves its read set if it is long or a retry, executes
 * its plan, checks the row counts, and records the changes in the transaction.
 */
final class ModificationRunner {
  private static final Duration WARM_TIMEOUT = Duration.ofSeconds(2);

  private final BoundStatement statement;
  private final LogicalStatement.Modification modification;
  private final ModificationKind kind;
  private final Session session;
  private StatementScope scope;

  ModificationRunner(StatementScope scope, BoundStatement statement) {
    this.scope = scope;
    this.session = scope.session();
    this.statement = statement;
    this.kind = ModificationKind.of(statement, session);
    this.modification = kind.modification();
  }

  DistributedPlan plan() {
    return scope.plan(modification);
  }

  Results run() {
    return run((_, _) -> {});
  }

  /** Runs the statement, and shows its finished execution to {@code observer}. */
  Results run(BiConsumer<DistributedPlan, Execution> observer) {
    SessionState state = session.state;
    state.requireWritable(kind.commandName());
    String idempotencyKey = state.getStoredIdempotencyKey();
    IdempotencyKeys.Entry earlier =
        idempotencyKey.isEmpty() || state.isExplicit() || kind.readsClientRows()
            ? null
            : scope.catalog().getSnapshot().getIdempotencyKeys().findEntry(idempotencyKey);
    if (earlier != null && earlier.isRepeatedBy("", kind.commandName())) {
      CommitOutcome.Committed firstResult = earlier.result();
      state.recordWrite(List.of(), List.of(), firstResult.commandTag(), firstResult.rowCount());
      return Results.ofTag(firstResult.commandTag());
    }
    DistributedPlan plan = plan();
    boolean reserves =
        kind.alwaysReserves()
            || (!plan.reads().isEmpty()
                && (state.isRetryingAfterConflict() || Reservations.isLong(plan, scope.catalog())));
    ReadPrediction prediction = reserves ? reserveReads(plan) : null;
    List<ScanRead> implicitReads = new ArrayList<>(kind.listImplicitReads());
    LogicalStatement.EraseGuard guard = modification.eraseGuard();
    if (guard != null && kind.alwaysReserves()) {
      // Without tombstones, a load needs neither its keys' hashes nor the shuffle that filters
      // them.
      TableState tombstones = scope.catalog().getTable(guard.tombstones());
      if (tombstones.getLiveRowCount() == 0) {
        plan = scope.plan(modification.withoutEraseGuard());
        implicitReads.add(ScanRead.ofWholeTable(tombstones.getDefinition()));
      }
    }
    PlanInputs inputs = kind.createInputs(scope);
    Execution execution =
        prediction == null
            ? scope.execute(plan.fragments(), inputs)
            : prediction.execute(scope, plan.fragments(), inputs);
    try {
      observer.accept(plan, execution);
      kind.reportInput(execution);
      String commandTag = recordChanges(plan, execution, implicitReads);
      if (!modification.returning().isEmpty()) {
        return Results.ofExecution(statement.resultColumns(), execution, _ -> commandTag);
      }
      execution.close();
      return Results.ofTag(commandTag);
    } catch (RuntimeException e) {
      execution.close();
      throw e;
    }
  }

  /**
   * Logs the reservation and then moves to a newer snapshot, on which the plan is valid if no table
   * was altered.
   */
  private ReadPrediction reserveReads(DistributedPlan plan) {
    Snapshot before = scope.catalog().getSnapshot();
    List<ScanRead> reads = new ArrayList<>(kind.listImplicitReads());
    LogicalStatement.EraseGuard guard = modification.eraseGuard();
    ReadPrediction prediction =
        new ReadPrediction(
            scope, guard == null ? plan : scope.plan(modification.withoutEraseGuard()));
    reads.addAll(prediction.getReads());
    if (guard != null) {
      reads.addAll(KeyConstraints.predictTombstoneReads(scope, guard));
    }
    session.state.reserve(before.getSequence(), modification.table().id(), reads);
    scope = scope.refreshSnapshot();
    for (long tableId :
        Stream.concat(reads.stream().map(ScanRead::tableId), Stream.of(modification.table().id()))
            .toList()) {
      TableState previous = before.findTable(tableId);
      TableState current = scope.catalog().getSnapshot().findTable(tableId);
      if (previous != null
          && (current == null
              || current.getDefinition().schemaVersion()
                  != previous.getDefinition().schemaVersion())) {
        throw WharfException.format(
            SqlState.SERIALIZATION_FAILURE,
            "table \"%s\" was altered or dropped concurrently",
            previous.getDefinition().name());
      }
    }
    return prediction;
  }

  /** Returns the command tag. */
  private String recordChanges(
      DistributedPlan plan, Execution execution, List<ScanRead> implicitReads) {
    WrittenRows rows = WrittenRows.collect(execution);
    List<ScanRead> reads = new ArrayList<>(scope.describeReads(plan, execution));
    reads.replaceAll(
        read ->
            read.coveredByMarkers()
                ? read.withUnchangedPositions(rows.unchangedPositions())
                : read);
    TableDefinition table = modification.table();
    List<Change> changes = new ArrayList<>(kind.listInitialChanges());
    if (rows.rowCount() > 0) {
      changes.add(
          new Change.WriteRows(table.id(), table.schemaVersion(), rows.files(), rows.markers()));
    }
    session
        .services
        .scheduler()
        .warmFiles(
            table.id(),
            rows.rowCount(),
            () -> listChangedFiles(changes, rows),
            WARM_TIMEOUT,
            scope.cancellation());
    reads.addAll(implicitReads);
    if (modification.uniqueCheck() != null && !rows.files().isEmpty()) {
      reads.addAll(
          KeyConstraints.checkUnique(
              scope.withChanges(changes), table, modification.uniqueCheck()));
    }
    long skippedRowCount =
        execution.getOutputs(TaskOutput.Exchanged.class).stream()
            .mapToLong(TaskOutput::rowCount)
            .sum();
    if (skippedRowCount > 0) {
      session.channel.sendNotice("skipped %d rows with erased keys".formatted(skippedRowCount));
    }
    String commandTag =
        (kind.commandName().equals("INSERT") ? "INSERT 0" : kind.commandName())
            + " "
            + rows.rowCount();
    session.state.recordWrite(reads, changes, commandTag, rows.rowCount());
    return commandTag;
  }

  private List<FileVersion> listChangedFiles(List<Change> changes, WrittenRows rows) {
    TableState changed =
        requireNonNull(
            scope.catalog().getSnapshot().overlay(changes).findTable(modification.table().id()));
    return Stream.concat(rows.files().stream().map(DataFile::id), rows.markers().keySet().stream())
        .map(changed::findFile)
        .filter(Objects::nonNull)
        .toList();
  }
}
