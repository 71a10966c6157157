package io.wharf.coordinator.statement;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.erasure.Purger;
import io.wharf.coordinator.history.AuditEvent.Category;
import io.wharf.coordinator.history.HistoryMaintenance;
import io.wharf.coordinator.maintenance.Compactor;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.coordinator.maintenance.Reclusterer;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.HistoryTables;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.binder.BoundStatement;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.LogicalStatement;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.commit.Transaction;
import io.wharf.table.gc.CollectionReport;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.model.Change;
import io.wharf.table.model.Role;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Function;

/** Runs OPTIMIZE, VACUUM and ALTER SYSTEM. Thread-safe. */
public final class MaintenanceRunner {
  private final CommitService commits;
  private final Compactor compactor;
  private final Reclusterer reclusterer;
  private final Purger purger;

  public MaintenanceRunner(
      CommitService commits, Compactor compactor, Reclusterer reclusterer, Purger purger) {
    this.reclusterer = reclusterer;
    this.commits = commits;
    this.compactor = compactor;
    this.purger = purger;
  }

  Results runOptimize(StatementScope scope, BoundStatement.Optimize optimize) {
    prepareMaintenance(scope, "OPTIMIZE");
    if (optimize.purge()) {
      commitIntent(scope, Category.ERASURE, "OPTIMIZE PURGE");
      purger.purgeTable(optimize.table().id(), scope.cancellation());
      return Results.ofTag("OPTIMIZE");
    }
    // The purge of another table would otherwise delete the uncommitted outputs.
    Transaction transaction = scope.transactions().getTransaction();
    commits.getOpenWrites().addTransaction(transaction.getId(), transaction.getSnapshotSequence());
    if (optimize.reclusteredRows() != null) {
      reclusterer.reclusterTable(
          optimize.table().id(),
          createFileLister(scope, optimize.reclusteredRows()),
          scope.cancellation());
    } else {
      compactor.optimizeTable(optimize.table().id(), TableState::getFiles, scope.cancellation());
    }
    return Results.ofTag("OPTIMIZE");
  }

  /** Returns what lists the files that the only scan of {@code query} would read. */
  private static Function<TableState, List<FileVersion>> createFileLister(
      StatementScope scope, LogicalStatement.Query query) {
    List<DistributedPlan.TableRead> reads = scope.plan(query).reads();
    // The optimizer removes a scan whose condition is false.
    return table ->
        reads.isEmpty() ? List.of() : table.prune(DomainExtractor.extract(reads.getFirst().scan()));
  }

  Results runVacuum(StatementScope scope, BoundStatement.Vacuum vacuum) {
    prepareMaintenance(scope, "VACUUM");
    if (!vacuum.dryRun()) {
      commits.getMaintenance().admitForVacuum();
    }
    if (!vacuum.dryRun() && (vacuum.onlyDropped() || vacuum.retention() != null)) {
      commitIntent(scope, Category.OVERRIDE, "VACUUM");
    }
    if (vacuum.onlyDropped()) {
      Role role = scope.binding().getAccessPolicy().role();
      Collection<String> ownerNames =
          scope.catalog().getSnapshot().getAccess().listInheritedRoles(role);
      int tableCount =
          purger.collectDroppedTables(name -> role.isAdministrator() || ownerNames.contains(name));
      scope.binding().sendNotice("deleted the history of %d dropped tables".formatted(tableCount));
      return Results.ofTag("VACUUM");
    }
    Duration retention =
        Objects.requireNonNullElse(vacuum.retention(), GarbageCollector.DEFAULT_RETENTION);
    List<OptionalLong> tableIds =
        vacuum.tables().isEmpty()
            ? List.of(OptionalLong.empty())
            : vacuum.tables().stream().map(table -> OptionalLong.of(table.id())).toList();
    for (OptionalLong tableId : tableIds) {
      CollectionReport report = purger.collectGarbage(tableId, retention, vacuum.dryRun());
      scope
          .binding()
          .sendNotice(
              "%s %d objects of %d bytes"
                  .formatted(
                      vacuum.dryRun() ? "would delete" : "deleted",
                      report.objects().size(),
                      report.getByteCount()));
      long sequence = report.watermark().statementSequence();
      if (commits.getLastKnownSnapshot().getReservations().stream()
              .anyMatch(reservation -> reservation.startSequence() <= sequence)
          && retention.isZero()) {
        scope
            .binding()
            .sendNotice(
                "a running transaction retains the objects since version %d: repeat VACUUM after it ends"
                    .formatted(sequence));
      }
    }
    return Results.ofTag("VACUUM");
  }

  Results runForgetFiles(StatementScope scope, BoundStatement.ForgetFiles forget) {
    prepareMaintenance(scope, "FORGET FILES");
    if (!ExternalFiles.isLocation(forget.location())) {
      throw WharfException.format(
          SqlState.INVALID_PARAMETER_VALUE,
          "invalid location \"%s\": expected an absolute path or an s3:// URI, as in system.residual_copies",
          forget.location());
    }
    commitIntent(scope, Category.OVERRIDE, "FORGET FILES");
    return Results.ofTag("FORGET FILES " + purger.forgetOriginals(forget.location()));
  }

  Results runAlterSystem(StatementScope scope, BoundStatement.AlterSystem alter) {
    prepareMaintenance(scope, "ALTER SYSTEM");
    switch (alter.action()) {
      case SET_QUERY_HISTORY_DAYS ->
          setRetention(scope, HistoryTables.QUERY_HISTORY, alter.value());
      case SET_AUDIT_LOG_DAYS -> setRetention(scope, HistoryTables.AUDIT_LOG, alter.value());
      case RESET_CLOCK -> {
        commitIntent(scope, Category.OVERRIDE, "RESET CLOCK");
        commits.commit(
            CommitRequest.of(
                commits.getFreshSnapshot().getSequence(), "RESET CLOCK", new Change.ResetClock()),
            Duration.ZERO);
        commits.getMaintenance().logClockReading();
      }
    }
    return Results.ofTag("ALTER SYSTEM");
  }

  private void setRetention(StatementScope scope, TableDefinition table, int dayCount) {
    Change _ = HistoryMaintenance.planRetention(commits.getLastKnownSnapshot(), table, dayCount);
    commitIntent(
        scope,
        Category.OVERRIDE,
        "SET %s = %d".formatted(HistoryTables.getRetentionProperty(table).name(), dayCount));
    MaintenanceCommits.retryWhileSuperseded(
        "ALTER SYSTEM",
        scope.cancellation(),
        () -> {
          Snapshot snapshot = commits.getFreshSnapshot();
          return MaintenanceCommits.tryCommit(
              commits,
              snapshot,
              "ALTER SYSTEM",
              HistoryMaintenance.planRetention(snapshot, table, dayCount));
        });
  }

  /** Maintenance takes several commits, so its audit record precedes them. */
  private static void commitIntent(StatementScope scope, Category category, String action) {
    scope
        .session()
        .history()
        .commitIntent(
            scope.binding().source(),
            category,
            action,
            scope.transactions().getTransaction(),
            scope.cancellation()::throwIfRequested);
  }

  /** Maintenance commits by itself, so it cannot be part of a transaction that has changes. */
  private static void prepareMaintenance(StatementScope scope, String commandName) {
    scope.transactions().requireWritable(commandName);
    scope.transactions().requireNoTransactionBlock(commandName);
  }

  Snapshot getPastSnapshot(long sequence) {
    return commits.getHistory().getSnapshot(sequence);
  }
}
