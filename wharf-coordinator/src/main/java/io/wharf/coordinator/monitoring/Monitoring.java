package io.wharf.coordinator.monitoring;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.rpc.Membership;
import io.wharf.rpc.RpcNode;
import io.wharf.schema.HistoryTables;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitRecord;
import io.wharf.worker.Node;
import java.util.List;

/** The monitoring services of one coordinator. */
public record Monitoring(
    Peers peers,
    QueryRegistry registry,
    QueryMonitor queries,
    NodeMonitor nodes,
    TableMonitor tables,
    ActivityHistory activity,
    Metrics metrics,
    Readiness readiness) {
  /** Connects the services, and registers their handlers with {@code node}. */
  public static Monitoring create(Node node, Membership membership, CommitService commits) {
    RpcNode rpc = node.rpc();
    Peers peers = new Peers(rpc, commits::listCoordinators);
    NodeMonitor nodes = new NodeMonitor(membership, peers);
    TableMonitor tables = new TableMonitor();
    ActivityHistory activity = new ActivityHistory(rpc, peers);
    Readiness readiness = new Readiness(commits, node.reporter());
    // A scrape waits for no other coordinator: each is scraped itself.
    Metrics metrics =
        new Metrics(
            () -> nodes.listNodes(List.of(rpc.getAddress())),
            () -> tables.listTables(commits.getLastKnownSnapshot()));
    QueryRegistry registry =
        new QueryRegistry(
            peers,
            status -> {
              metrics.recordStatement(status);
              activity.recordStatement(status);
            });
    commits.addListener(
        entry -> {
          for (CommitRecord commit : entry.commits()) {
            tables.recordCommit(commit);
            if (commit.changes().stream().anyMatch(Monitoring::isClientChange)) {
              metrics.recordCommit();
              activity.recordCommit();
            }
          }
        });
    commits.getTimers().setRecorder(metrics::recordPhase);
    addGauges(metrics, registry, commits, readiness);
    return new Monitoring(
        peers,
        registry,
        new QueryMonitor(registry, rpc, peers),
        nodes,
        tables,
        activity,
        metrics,
        readiness);
  }

  private static void addGauges(
      Metrics metrics, QueryRegistry registry, CommitService commits, Readiness readiness) {
    metrics.addGauge(
        "wharf.ready", "1 if /ready answers 200", () -> readiness.findProblem().isEmpty() ? 1 : 0);
    metrics.addGauge(
        "wharf.admitted", "1 if this coordinator may commit", () -> commits.isAdmitted() ? 1 : 0);
    metrics.addGauge(
        "wharf.committer",
        "1 if this coordinator batches commits",
        () -> commits.isCommitter() ? 1 : 0);
    metrics.addGauge(
        "wharf.log.sequence",
        "The last applied log entry",
        () -> commits.getLastKnownSnapshot().getSequence());
    metrics.addGauge(
        "wharf.statements.running", "Running statements", () -> registry.listRunning().size());
    metrics.addGauge(
        "wharf.statements.queued",
        "Statements that wait for admission",
        () -> registry.listRunning().stream().filter(query -> query.progress.isQueued()).count());
    metrics.addGauge(
        "wharf.statements.blocked",
        "Statements that wait for a reservation",
        () ->
            registry.listRunning().stream()
                .filter(query -> query.progress.getBlockerId() != null)
                .count());
    metrics.addGauge(
        "wharf.statements.oldest.seconds",
        "Age of the oldest running statement",
        () ->
            registry.listRunning().stream().mapToLong(Query::getElapsedNanos).max().orElse(0)
                / 1e9);
  }

  static boolean isClientChange(Change change) {
    return switch (change) {
      case Change.Rewrite _,
          Change.Fold _,
          Change.RecordVerification _,
          Change.ReplaceIndexes _,
          Change.Reserve _,
          Change.Release _,
          Change.RaiseWatermark _,
          Change.ResetClock _,
          Change.ArchiveKeys _,
          Change.AdvancePurge _,
          Change.LedgerChange _,
          Change.CopyRows _,
          Change.AddResidualCopies _,
          Change.RemoveResidualCopies _,
          Change.SetCoordinators _ ->
          false;
      case Change.WriteRows write -> HistoryTables.findTable(write.tableId()) == null;
      case Change.CreateSchema _,
          Change.DropSchema _,
          Change.CreateTable _,
          Change.AlterTable _,
          Change.DropTable _,
          Change.CreateView _,
          Change.ReplaceView _,
          Change.PutRole _,
          Change.DropRole _,
          Change.SetOwner _,
          Change.SetComment _,
          Change.SetRowSecurity _,
          Change.Grant _,
          Change.DropView _,
          Change.Truncate _,
          Change.SetErasureGuard _,
          Change.ReassignEraseKey _,
          Change.Erase _ ->
          true;
    };
  }
}
