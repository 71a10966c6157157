package io.wharf.coordinator.session;

import static java.util.Objects.requireNonNull;

import io.wharf.schema.ViewDefinition;
import io.wharf.sql.binder.Catalog;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Statistics;
import io.wharf.storage.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.type.ColumnStatistics;
import io.wharf.type.Domain;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One statement's snapshot, as the binder, the optimizer and the scheduler read it. */
final class SnapshotCatalog implements Catalog, Statistics {
  private final SessionServices services;
  private final Snapshot snapshot;
  private final Map<Long, Snapshot> pastSnapshots = new HashMap<>();

  SnapshotCatalog(SessionServices services, Snapshot snapshot) {
    this.services = services;
    this.snapshot = snapshot;
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  @Override
  public boolean hasSchema(String schemaName) {
    return snapshot.getSchemaNames().contains(schemaName)
        || services.systemTables().findRelations(schemaName) != null;
  }

  @Override
  public @Nullable Relation findRelation(String schemaName, String name) {
    Map<String, Relation> builtins = services.systemTables().findRelations(schemaName);
    if (builtins != null) {
      return builtins.get(name);
    }
    TableState table = snapshot.findTable(schemaName, name);
    if (table != null) {
      return new Table(table.getDefinition());
    }
    ViewDefinition view = snapshot.findView(schemaName, name);
    return view == null ? null : new View(view);
  }

  @Override
  public Catalog getVersion(long sequence) {
    return new SnapshotCatalog(services, getPastSnapshot(sequence));
  }

  @Override
  public long getSequenceAt(long epochMicroseconds) {
    Snapshot past =
        services
            .commits()
            .getSnapshot(Instant.ofEpochMilli(Math.floorDiv(epochMicroseconds, 1000)));
    pastSnapshots.put(past.getSequence(), past);
    return past.getSequence();
  }

  @Override
  public long estimateRowCount(PlanNode.Scan scan, Map<Integer, Domain> domains) {
    return getTable(scan).countLiveRows(domains);
  }

  @Override
  public @Nullable ColumnStatistics findColumnStatistics(PlanNode.Scan scan, int fieldId) {
    return getTable(scan).findColumnStatistics(fieldId);
  }

  @Override
  public int getWorkerCount() {
    return Math.max(1, services.scheduler().getWorkerCount());
  }

  List<FileVersion> listFiles(PlanNode.Scan scan) {
    return getTable(scan).prune(DomainExtractor.extract(scan));
  }

  TableState getTable(PlanNode.Scan scan) {
    if (scan.version() == PlanNode.Scan.CURRENT_VERSION) {
      return requireNonNull(snapshot.findTable(scan.tableId()));
    }
    services.commits().getLastKnownSnapshot().requireRetained(scan.tableId(), scan.version());
    return requireNonNull(getPastSnapshot(scan.version()).findTable(scan.tableId()));
  }

  /** Throws 72000 if a snapshot of this statement has expired for some table. */
  void requireRetained() {
    Snapshot newest = services.commits().getFreshSnapshot();
    long oldestSequence = pastSnapshots.keySet().stream().reduce(snapshot.getSequence(), Math::min);
    snapshot
        .getTables()
        .forEach(table -> newest.requireRetained(table.getDefinition().id(), oldestSequence));
  }

  private Snapshot getPastSnapshot(long sequence) {
    return pastSnapshots.computeIfAbsent(sequence, services.commits()::getSnapshot);
  }
}
