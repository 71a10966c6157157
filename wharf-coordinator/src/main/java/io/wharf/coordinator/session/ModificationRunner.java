package io.wharf.coordinator.session;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.copy.CopyOptions;
import io.wharf.exec.copy.CopyReaders;
import io.wharf.exec.copy.RejectedRow;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.storage.DataFile;
import io.wharf.storage.FileVersion;
import io.wharf.table.Change;
import io.wharf.table.CommitOutcome;
import io.wharf.table.ScanRead;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.worker.LocalInputs;
import io.wharf.worker.protocol.FileImport;
import io.wharf.worker.protocol.TaskOutput;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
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
  /**
   * From this size, new files and vectors are loaded into the workers' caches before queries can
   * see them.
   */
  private static final int MIN_ROWS_TO_WARM = 10_000;

  private static final Duration WARM_TIMEOUT = Duration.ofSeconds(2);

  private final BoundStatement statement;
  private final LogicalStatement.Modification modification;
  private final String commandName;
  private final Session session;
  private final List<RejectedRow> rejectedRows = new ArrayList<>();
  private StatementScope scope;

  ModificationRunner(StatementScope scope, BoundStatement statement) {
    this.scope = scope;
    this.session = scope.session();
    this.statement = statement;
    switch (statement) {
      case BoundStatement.Modify modify -> {
        modification = modify.modification();
        commandName = modify.kind().name();
      }
      case BoundStatement.CreateTableAs create -> {
        modification = create.modification();
        commandName = "SELECT";
      }
      case BoundStatement.CopyFrom copy -> {
        modification = copy.modification();
        commandName = "COPY";
      }
      default ->
          throw new IllegalArgumentException(
              statement.getClass().getSimpleName() + " changes no rows");
    }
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
    state.requireWritable(commandName);
    String idempotencyKey = state.getSettings().get(Setting.IDEMPOTENCY_KEY);
    // A client that runs COPY FROM STDIN expects to be asked for its rows.
    boolean readsClientRows =
        statement instanceof BoundStatement.CopyFrom copy && copy.location() == null;
    CommitOutcome.Committed firstResult =
        idempotencyKey.isEmpty() || state.isExplicit() || readsClientRows
            ? null
            : scope.catalog().getSnapshot().findResult(idempotencyKey);
    if (firstResult != null) {
      state.recordWrite(List.of(), List.of(), firstResult.commandTag(), firstResult.rowCount());
      return Results.ofTag(firstResult.commandTag());
    }
    DistributedPlan plan = plan();
    if (alwaysReserves()
        || (!plan.reads().isEmpty()
            && (state.isRetryingAfterConflict() || Reservations.isLong(plan, scope.catalog())))) {
      reserveReads(plan);
    }
    Execution execution = scope.execute(plan.fragments(), createInputs());
    try {
      observer.accept(plan, execution);
      if (statement instanceof BoundStatement.CopyFrom copy) {
        reportRejectedRows(copy, execution);
      }
      String commandTag = recordChanges(plan, execution);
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
  private void reserveReads(DistributedPlan plan) {
    Snapshot before = scope.catalog().getSnapshot();
    List<ScanRead> reads = new ArrayList<>(listImplicitReads());
    LogicalStatement.EraseGuard guard = modification.eraseGuard();
    reads.addAll(
        Reservations.predictReads(
            scope, guard == null ? plan : scope.plan(modification.withoutEraseGuard())));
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
  }

  /** The size of a load from files is unknown, and one ERASE of any of its keys would fail it. */
  private boolean alwaysReserves() {
    return isRestore()
        || (statement instanceof BoundStatement.CopyFrom copy
            && copy.location() != null
            && modification.eraseGuard() != null);
  }

  private boolean isRestore() {
    return statement instanceof BoundStatement.Modify modify
        && modify.kind() == BoundStatement.ModifyKind.RESTORE;
  }

  /** A RESTORE scans only what has changed, but its result depends on the whole table. */
  private List<ScanRead> listImplicitReads() {
    return isRestore() ? List.of(ScanRead.ofWholeTable(modification.table())) : List.of();
  }

  private PlanInputs createInputs() {
    if (!(statement instanceof BoundStatement.CopyFrom copy)) {
      return scope.createInputs();
    }
    CopyOptions options = CopyOptions.parse(copy.options());
    session.rejectedRows = List.of();
    if (copy.location() == null) {
      InputStream input = session.channel.beginCopyIn(copy.fields().size());
      return new PlanInputs(
          scope.catalog()::listFiles,
          (_, task) -> CopyReaders.openStream(input, copy.fields(), options, rejectedRows, task),
          null);
    }
    try {
      FileImport files =
          new FileImport(
              session.services.externalFiles().expand(copy.location()),
              copy.fields(),
              copy.options());
      return new PlanInputs(scope.catalog()::listFiles, LocalInputs.NONE, files);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Each task has checked only its own rows against the limit. */
  private void reportRejectedRows(BoundStatement.CopyFrom copy, Execution execution) {
    rejectedRows.addAll(execution.listRejectedRows());
    RejectedRow.requireWithinLimit(rejectedRows, CopyOptions.parse(copy.options()).rejectLimit());
    session.rejectedRows = rejectedRows;
    if (!rejectedRows.isEmpty()) {
      session.channel.sendNotice(
          "skipped invalid rows: %d; see system.rejected_rows".formatted(rejectedRows.size()));
    }
  }

  /** Returns the command tag. */
  private String recordChanges(DistributedPlan plan, Execution execution) {
    WrittenRows rows = WrittenRows.collect(execution);
    List<ScanRead> reads = new ArrayList<>(scope.describeReads(plan, execution));
    reads.replaceAll(
        read ->
            read.coveredByMarkers()
                ? read.withUnchangedPositions(rows.unchangedPositions())
                : read);
    TableDefinition table = modification.table();
    List<Change> changes = new ArrayList<>();
    if (statement instanceof BoundStatement.CreateTableAs) {
      changes.add(new Change.CreateTable(table));
    }
    if (rows.rowCount() > 0) {
      changes.add(
          new Change.WriteRows(table.id(), table.schemaVersion(), rows.files(), rows.markers()));
    }
    if (rows.rowCount() >= MIN_ROWS_TO_WARM) {
      warmCaches(changes, rows);
    }
    reads.addAll(listImplicitReads());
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
        (commandName.equals("INSERT") ? "INSERT 0" : commandName) + " " + rows.rowCount();
    session.state.recordWrite(reads, changes, commandTag, rows.rowCount());
    return commandTag;
  }

  private void warmCaches(List<Change> changes, WrittenRows rows) {
    TableState changed =
        requireNonNull(
            scope.catalog().getSnapshot().overlay(changes).findTable(modification.table().id()));
    List<FileVersion> files =
        Stream.concat(rows.files().stream().map(DataFile::id), rows.markers().keySet().stream())
            .map(changed::findFile)
            .filter(Objects::nonNull)
            .toList();
    session
        .services
        .scheduler()
        .warmFiles(modification.table().id(), files, WARM_TIMEOUT, scope.cancellation());
  }
}
