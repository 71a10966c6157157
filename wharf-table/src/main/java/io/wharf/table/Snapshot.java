package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.access.AccessControl;
import io.wharf.table.model.Change;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureGuard;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.LogFormat;
import io.wharf.table.model.LogTime;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.SequenceRanges;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The whole warehouse after one log entry, possibly with a transaction's own changes on top.
 * Immutable and thread-safe; it shares all unchanged structure with its predecessor.
 */
public final class Snapshot {
  final UUID warehouseId;
  final long sequence;
  final LogFormat format;
  final LogTime time;
  final String committer;
  final RelationNames namespace;
  final AccessControl access;
  final PMap<Long, TableState> tables;
  final TableTotals totals;
  final List<Reservation> reservations;
  final GcWatermark warehouseWatermark;
  final PMap<Long, GcWatermark> tableWatermarks;
  final Coordinators coordinators;
  final PMap<Long, List<ErasureBatch>> erasures;
  final PMap<Long, ErasureGuard> erasureGuards;
  final ResidualCopies residualCopies;
  final FileLedger fileLedger;
  final DroppedTables droppedTables;
  final PMap<Long, SequenceRanges> keyReassignments;
  final ErasureActivity erasureActivity;
  final TableLineage lineage;
  final IdempotencyKeys idempotencyKeys;

  /** Returns the state before entry 0. */
  public static Snapshot createEmpty(UUID warehouseId) {
    return new Snapshot(warehouseId);
  }

  private Snapshot(UUID warehouseId) {
    this.warehouseId = warehouseId;
    sequence = -1;
    format = LogFormat.UNRECORDED;
    time = LogTime.INITIAL;
    committer = "";
    namespace = RelationNames.EMPTY;
    access = AccessControl.INITIAL;
    tables = TreePMap.empty();
    totals = TableTotals.EMPTY;
    reservations = List.of();
    warehouseWatermark = GcWatermark.NONE;
    tableWatermarks = TreePMap.empty();
    coordinators = Coordinators.NONE;
    erasures = TreePMap.empty();
    erasureGuards = TreePMap.empty();
    residualCopies = ResidualCopies.EMPTY;
    fileLedger = FileLedger.EMPTY;
    droppedTables = DroppedTables.EMPTY;
    keyReassignments = TreePMap.empty();
    erasureActivity = ErasureActivity.EMPTY;
    lineage = TableLineage.createEmpty(TableLineage.NOT_STARTED);
    idempotencyKeys = IdempotencyKeys.EMPTY;
  }

  Snapshot(SnapshotEditor editor) {
    warehouseId = editor.warehouseId;
    sequence = editor.sequence;
    format = editor.format;
    time = editor.time;
    committer = editor.committer;
    namespace = editor.namespace;
    access = editor.access;
    tables = editor.tables;
    totals = editor.totals;
    reservations = editor.reservations;
    warehouseWatermark = editor.warehouseWatermark;
    tableWatermarks = editor.tableWatermarks;
    coordinators = editor.coordinators;
    erasures = editor.erasures;
    erasureGuards = editor.erasureGuards;
    residualCopies = editor.residualCopies;
    fileLedger = editor.fileLedger;
    droppedTables = editor.droppedTables;
    keyReassignments = editor.keyReassignments;
    erasureActivity = editor.erasureActivity;
    lineage = editor.lineage;
    idempotencyKeys = editor.idempotencyKeys;
  }

  public UUID getWarehouseId() {
    return warehouseId;
  }

  public long getSequence() {
    return sequence;
  }

  public LogFormat getFormat() {
    return format;
  }

  public LogTime getTime() {
    return time;
  }

  /** Returns the commit time, which decreases along the log only where the floor rises. */
  public long getTimestampMillis() {
    return time.timestampMillis();
  }

  /** Returns the time that the warehouse had run at this entry: see {@link LogTime}. */
  public long getRunningMillis() {
    return time.runningMillis();
  }

  /** Returns the address of the node that wrote the last entry, which is the leader. */
  public String getCommitter() {
    return committer;
  }

  public Coordinators getCoordinators() {
    return coordinators;
  }

  /** Returns the same instance until a role, an owner or a privilege changes. */
  public AccessControl getAccess() {
    return access;
  }

  /**
   * Returns the changes that drop the views and tables of the schemas that {@code schemaFilter}
   * accepts.
   */
  public List<Change> planRelationDrops(Predicate<String> schemaFilter) {
    return Stream.<Change>concat(
            getViews().stream()
                .filter(view -> schemaFilter.test(view.schemaName()))
                .map(view -> new Change.DropView(view.schemaName(), view.name())),
            getTables().stream()
                .map(TableState::getDefinition)
                .filter(table -> schemaFilter.test(table.schemaName()))
                .map(table -> new Change.DropTable(table.id())))
        .toList();
  }

  public Set<String> getSchemaNames() {
    return namespace.schemaNames();
  }

  public Collection<TableState> getTables() {
    return tables.values();
  }

  public Collection<ViewDefinition> getViews() {
    return namespace.views().values();
  }

  /** Returns null if there is no such table. */
  public @Nullable TableState findTable(long tableId) {
    return tables.get(tableId);
  }

  /** Returns null if there is no such table. */
  public @Nullable TableState findTable(String schemaName, String name) {
    Long tableId = namespace.tableIds().get(new RelationNames.RelationName(schemaName, name));
    return tableId == null ? null : tables.get(tableId);
  }

  /** Returns null if there is no such view. */
  public @Nullable ViewDefinition findView(String schemaName, String name) {
    return namespace.views().get(new RelationNames.RelationName(schemaName, name));
  }

  public IdempotencyKeys getIdempotencyKeys() {
    return idempotencyKeys;
  }

  /** Returns the live reservations, oldest first. */
  public List<Reservation> getReservations() {
    return reservations;
  }

  /** Returns null if {@code ownerId} has no live reservation. */
  public @Nullable Reservation findReservation(UUID ownerId) {
    for (Reservation reservation : reservations) {
      if (reservation.ownerId().equals(ownerId)) {
        return reservation;
      }
    }
    return null;
  }

  /** Returns the erasure batches of each table that has any, dropped or not, oldest first. */
  public Map<Long, List<ErasureBatch>> getErasures() {
    return erasures;
  }

  public List<ErasureBatch> getErasures(long tableId) {
    return erasures.getOrDefault(tableId, List.of());
  }

  /**
   * Returns the time to compare with the deadlines of the table's {@code batch}: {@code nowMillis},
   * or a later one if the running time shows that more has passed since they began to count.
   */
  public long getPurgeMillis(long tableId, ErasureBatch batch, long nowMillis) {
    long offsetMillis =
        tables.containsKey(tableId)
            ? batch.firstMillis() - batch.firstRunningMillis()
            : batch.stateMillis() - batch.stateRunningMillis();
    return Math.max(nowMillis, offsetMillis + time.runningMillis());
  }

  /**
   * Returns the entries after {@code startSequence} that may have changed the erase key of a row.
   */
  public SequenceRanges getKeyReassignments(long tableId, long startSequence) {
    return keyReassignments.getOrDefault(tableId, SequenceRanges.EMPTY).removeUpTo(startSequence);
  }

  public ErasureActivity getErasureActivity() {
    return erasureActivity;
  }

  public TableLineage getLineage() {
    return lineage;
  }

  public DroppedTables getDroppedTables() {
    return droppedTables;
  }

  /** Returns whether another permanent table has had an ERASE since the table's creation. */
  public boolean precedesErasure(long tableId) {
    boolean isRecorded = tables.containsKey(tableId) || droppedTables.findEntry(tableId) != null;
    return !erasures.isEmpty()
        && !droppedTables
            .idsAfterErasures()
            .contains(isRecorded ? tableId : DroppedTables.UNRECORDED_ID);
  }

  /** Returns whether the table, live or dropped, is known to be temporary. */
  public boolean isTemporaryTable(long tableId) {
    TableState table = tables.get(tableId);
    DroppedTables.Entry dropped = droppedTables.findEntry(tableId);
    return table != null
        ? TableDefinition.isTemporarySchema(table.definition.schemaName())
        : dropped != null && TableDefinition.isTemporarySchema(dropped.schemaName());
  }

  /** Returns whether the table is dropped, and is known to be in no retained version. */
  public boolean isExpiredTable(long tableId) {
    DroppedTables.Entry dropped = droppedTables.findEntry(tableId);
    // The drop of a table with erasures raises its watermark.
    return !tables.containsKey(tableId)
        && (erasures.containsKey(tableId)
            || (dropped != null
                && getWatermark(tableId).snapshotSequence() >= dropped.dropSequence()));
  }

  public FileLedger getFileLedger() {
    return fileLedger;
  }

  public ErasureGuard getErasureGuard(long tableId) {
    ErasureGuard guard = erasureGuards.get(tableId);
    return guard == null
        ? ErasureGuard.DEFAULT
        : guard.qualifyNames(requireNonNull(tables.get(tableId)).definition);
  }

  /** Returns the tables whose {@link ErasureGuard} reserves the name, in ascending order. */
  public List<Long> listReservingTables(String schemaName, String name) {
    return erasureGuards.keySet().stream()
        .filter(
            id ->
                getErasureGuard(id)
                    .reservedNames()
                    .contains(new ErasureGuard.Name(schemaName, name)))
        .toList();
  }

  public boolean hasRelation(String schemaName, String name) {
    return findTable(schemaName, name) != null || findView(schemaName, name) != null;
  }

  /** Returns this snapshot as if all sessions had ended. */
  public Snapshot removeTemporaryRelations() {
    SnapshotEditor editor = new SnapshotEditor(this);
    planRelationDrops(TableDefinition::isTemporarySchema)
        .forEach(change -> editor.applyChange(change, sequence, new HashMap<>()));
    return editor.build();
  }

  public ResidualCopies getResidualCopies() {
    return residualCopies;
  }

  public GcWatermark getWarehouseWatermark() {
    return warehouseWatermark;
  }

  public GcWatermark getWatermark(long tableId) {
    return warehouseWatermark.raiseTo(tableWatermarks.getOrDefault(tableId, GcWatermark.NONE));
  }

  /** Throws 72000 if, as of this snapshot, the table's version {@code oldSequence} has expired. */
  public void requireRetained(long tableId, long oldSequence) {
    long oldestSequence = getWatermark(tableId).snapshotSequence();
    if (oldSequence < oldestSequence) {
      throw WharfException.format(
          SqlState.SNAPSHOT_TOO_OLD,
          "snapshot too old: version %d has expired, and the oldest retained version is %d",
          oldSequence,
          oldestSequence);
    }
  }

  /**
   * Returns this snapshot with uncommitted {@code changes} on top, or throws their error. The
   * tombstones of a table that they drop stay readable, so that its successor can take them.
   */
  public Snapshot overlay(List<Change> changes) {
    SnapshotEditor editor = new SnapshotEditor(this);
    changes.forEach(change -> editor.applyChange(change, FileVersion.UNASSIGNED, new HashMap<>()));
    return editor.build();
  }
}
