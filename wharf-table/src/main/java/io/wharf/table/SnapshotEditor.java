package io.wharf.table;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.EraseDomains;
import io.wharf.schema.ErasureRequests;
import io.wharf.schema.FieldNames;
import io.wharf.schema.HistoryTables;
import io.wharf.schema.StoredViews;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TableKind;
import io.wharf.schema.TableProperty;
import io.wharf.schema.TombstoneSet;
import io.wharf.schema.ViewDefinition;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.access.AccessControl;
import io.wharf.table.model.Change;
import io.wharf.table.model.CommitOutcome;
import io.wharf.table.model.CommitRecord;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.ErasureGuard;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.IdempotencyKeys;
import io.wharf.table.model.LogFormat;
import io.wharf.table.model.LogTime;
import io.wharf.table.model.PositionDeleteDigest;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.Securable;
import io.wharf.table.model.SequenceRanges;
import io.wharf.table.model.StatementSummary;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.pcollections.PMap;

/**
 * Applies the statements of one log entry to a snapshot. The result depends only on the snapshot
 * and the entry, so every node computes the same state.
 */
public final class SnapshotEditor {
  final UUID warehouseId;
  long sequence;
  LogFormat format;
  LogTime time;
  String committer;
  RelationNames namespace;
  AccessControl access;

  /** Only {@link #putTable} and {@link #removeTable} change it, together with {@link #totals}. */
  PMap<Long, TableState> tables;

  TableTotals totals;
  List<Reservation> reservations;
  GcWatermark warehouseWatermark;
  PMap<Long, GcWatermark> tableWatermarks;
  Coordinators coordinators;
  PMap<Long, List<ErasureBatch>> erasures;
  PMap<Long, ErasureGuard> erasureGuards;
  ResidualCopies residualCopies;
  FileLedger fileLedger;
  DroppedTables droppedTables;
  PMap<Long, SequenceRanges> keyReassignments;
  ErasureActivity erasureActivity;
  TableLineage lineage;
  IdempotencyKeys idempotencyKeys;

  /** The dropped tables of this statement. A later change of it may pass their tombstones on. */
  private final List<TableDefinition> droppedOwners = new ArrayList<>();

  /** Continues the entry of {@code base}, which is unaffected if an edit throws. */
  public SnapshotEditor(Snapshot base) {
    warehouseId = base.warehouseId;
    sequence = base.sequence;
    format = base.format;
    time = base.time;
    committer = base.committer;
    namespace = base.namespace;
    access = base.access;
    tables = base.tables;
    totals = base.totals;
    reservations = base.reservations;
    warehouseWatermark = base.warehouseWatermark;
    tableWatermarks = base.tableWatermarks;
    coordinators = base.coordinators;
    erasures = base.erasures;
    erasureGuards = base.erasureGuards;
    residualCopies = base.residualCopies;
    fileLedger = base.fileLedger;
    droppedTables = base.droppedTables;
    keyReassignments = base.keyReassignments;
    erasureActivity = base.erasureActivity;
    lineage = base.lineage;
    idempotencyKeys = base.idempotencyKeys;
  }

  /** Starts the entry after that of {@code previous}, and no earlier than it. */
  public static SnapshotEditor beginEntry(Snapshot previous, long nowMillis, String committer) {
    return beginEntryAt(previous, previous.time.createUnmeasuredReading(nowMillis), committer);
  }

  /** Starts the next entry with the times that its writer has read. */
  public static SnapshotEditor beginEntryAt(
      Snapshot previous, LogTime.Reading reading, String committer) {
    SnapshotEditor editor = new SnapshotEditor(previous);
    editor.sequence++;
    editor.time = previous.time.addEntry(editor.sequence, reading);
    long stepMillis = reading.timestampMillis() - previous.getTimestampMillis();
    if (stepMillis < 0) {
      editor.limitDeadlines();
    } else if (reading.clockState() == LogTime.ClockState.BEHIND) {
      editor.ageDeletions(previous.getRunningMillis());
    }
    editor.committer = committer;
    return editor;
  }

  /** After a correction of the clock, no purge deadline counts from the future. */
  private void limitDeadlines() {
    for (Map.Entry<Long, List<ErasureBatch>> table : erasures.entrySet()) {
      erasures =
          erasures.plus(
              table.getKey(),
              table.getValue().stream()
                  .map(batch -> batch.limitTimes(time.timestampMillis()))
                  .toList());
    }
    mapDeleteTimes(millis -> Math.min(millis, time.timestampMillis()));
  }

  /** While the log's timestamp waits for the clock, deletions age by each hour of running time. */
  private void ageDeletions(long previousRunningMillis) {
    long hourCount =
        TimeUnit.MILLISECONDS.toHours(time.runningMillis())
            - TimeUnit.MILLISECONDS.toHours(previousRunningMillis);
    if (hourCount > 0) {
      mapDeleteTimes(millis -> millis - TimeUnit.HOURS.toMillis(hourCount));
    }
  }

  private void mapDeleteTimes(LongUnaryOperator mapper) {
    tables.values().forEach(table -> putTable(table.mapDeleteTimes(mapper)));
  }

  /** Applies the {@code format_version} of the entry, or throws 0A000 if that is too new. */
  public void recordFormatVersion(int version) {
    format = format.recordVersion(version, sequence);
    if (format.version() >= TableLineage.FIRST_VERSION
        && lineage.startSequence() == TableLineage.NOT_STARTED) {
      lineage = TableLineage.createEmpty(sequence - 1);
    }
  }

  public Snapshot build() {
    removeUnusedTombstones();
    return new Snapshot(this);
  }

  /**
   * Applies the committed statement at {@code position} of the entry, which also ends its
   * reservation.
   */
  public CommitRecord applyStatement(int position, StatementSummary summary, List<Change> changes) {
    Map<Long, DataFile> markedFiles = new HashMap<>();
    boolean declaresErasures = changes.stream().anyMatch(Change.Erase.class::isInstance);
    ErasureActivity initialActivity = erasureActivity;
    LineageRecorder lineageRecorder = new LineageRecorder(this);
    for (Change change : changes) {
      lineageRecorder.recordChange(change);
      recordErasureActivity(change, changes, initialActivity);
      applyChange(change, sequence, markedFiles);
      if (!declaresErasures) {
        inferErasure(change);
      }
    }
    lineageRecorder.finishStatement();
    removeUnusedTombstones();
    release(summary.id());
    if (summary.idempotencyKey() != null) {
      CommitOutcome.Committed result =
          new CommitOutcome.Committed(sequence, position, summary.commandTag(), summary.rowCount());
      idempotencyKeys =
          idempotencyKeys.addEntry(
              new IdempotencyKeys.Entry(summary.idempotencyKey(), result, time.runningMillis()));
    }
    return new CommitRecord(
        sequence,
        position,
        time.timestampMillis(),
        summary,
        changes.stream().map(SnapshotEditor::packPositionDeletes).toList(),
        PackedFileMap.packFiles(markedFiles),
        PositionDeleteDigest.of(changes),
        null);
  }

  /** {@code change} is one of the {@code changes} of a statement that found {@code initial}. */
  private void recordErasureActivity(Change change, List<Change> changes, ErasureActivity initial) {
    if (change instanceof Change.Erase erase && (erase.keyCount() > 0 || erase.sourceId() != 0)) {
      TableDefinition table = getTable(erase.tableId()).definition;
      TableState source = tables.get(erase.sourceId());
      if (ErasureActivity.isTakeover(erase, changes)) {
        // A drop has removed the source's events.
        ErasureActivity known = source == null ? initial : erasureActivity;
        erasureActivity =
            erasureActivity.recordOwnErasure(
                table, known.getEvents(erase.sourceId()).erasureSequence());
      } else if (erase.keyCount() > 0) {
        erasureActivity = erasureActivity.recordErasure(table, sequence);
      } else if (EraseDomains.isMember(table)
          && source != null
          && !EraseDomains.isDomainOrMember(source.definition)) {
        erasureActivity = erasureActivity.recordOwnErasure(table, sequence);
      }
    } else if (change instanceof Change.ReassignEraseKey(long tableId)
        && tables.containsKey(tableId)) {
      erasureActivity = erasureActivity.recordReassignment(getTable(tableId).definition, sequence);
    } else if (change instanceof Change.WriteRows write
        && !write.addedFiles().isEmpty()
        && !write.positionDeletes().isEmpty()
        && lacksEraseKey(write.tableId())) {
      // Any of the updated columns may become the erase key.
      erasureActivity =
          erasureActivity.recordReassignment(getTable(write.tableId()).definition, sequence);
    } else if (change instanceof Change.DropTable(long tableId)) {
      erasureActivity = erasureActivity.recordDrop(tableId, !lacksEraseKey(tableId));
    }
  }

  private boolean lacksEraseKey(long tableId) {
    TableState table = tables.get(tableId);
    return table != null
        && TableKind.of(table.definition) == TableKind.USER
        && TableKeys.findEraseKey(table.definition) == null;
  }

  private static Change packPositionDeletes(Change change) {
    return change instanceof Change.WriteRows write
        ? new Change.WriteRows(
            write.tableId(),
            write.schemaVersion(),
            write.addedFiles(),
            PackedFileMap.packPositionDeletes(write.positionDeletes()))
        : change;
  }

  /** Records a refusal that no other submission of the statement may overturn. */
  public CommitRecord applyRefusal(
      int position, StatementSummary summary, CommitOutcome.Aborted refusal) {
    return new CommitRecord(
        sequence,
        position,
        time.timestampMillis(),
        summary,
        List.of(),
        Map.of(),
        PositionDeleteDigest.of(List.of()),
        refusal);
  }

  void applyChange(Change change, long dataSequence, Map<Long, DataFile> markedFiles) {
    fileLedger = fileLedger.applyChange(change);
    switch (change) {
      case Change.CreateSchema(String name) -> namespace = namespace.addSchema(name);
      case Change.DropSchema(String name) -> {
        namespace = namespace.removeSchema(name);
        access = access.removeObject(Securable.ofSchema(name));
      }
      case Change.CreateView(ViewDefinition view) -> namespace = namespace.addView(view);
      case Change.DropView(String schemaName, String name) -> {
        namespace = namespace.removeView(schemaName, name);
        access = access.removeObject(Securable.ofView(schemaName, name));
      }
      case Change.ReplaceView(String name, ViewDefinition view) -> {
        namespace = namespace.removeView(view.schemaName(), name).addView(view);
        access =
            access.renameObject(Securable.ofView(view.schemaName(), name), Securable.ofView(view));
      }
      case Change.AccessChange step -> {
        access = access.apply(step, this::hasObject);
        // The replay of an earlier format must lead to the state in its checkpoints.
        if (step instanceof Change.DropRole(String name) && format.version() >= 5) {
          droppedTables = droppedTables.removeOwner(name);
        }
      }
      case Change.ArchiveKeys archive -> idempotencyKeys = idempotencyKeys.addRun(archive);
      case Change.CreateTable(TableDefinition definition) -> {
        checkStoredViews(definition);
        addTable(createEmptyTable(definition));
        droppedTables = droppedTables.recordCreation(definition.id());
      }
      case Change.AlterTable(TableDefinition definition) -> alterTable(definition);
      case Change.DropTable(long tableId) -> {
        TableDefinition dropped = getTable(tableId).definition;
        dropTable(tableId);
        if (dataSequence != FileVersion.UNASSIGNED) {
          droppedOwners.add(dropped);
        }
      }
      case Change.SetErasureGuard set -> setErasureGuard(set);
      case Change.Erase erase -> {
        if (ErasureGuard.RELEASED.equals(erasureGuards.get(erase.tableId()))) {
          erasureGuards = erasureGuards.minus(erase.tableId());
        }
        if (dataSequence != FileVersion.UNASSIGNED) {
          addErasure(erase);
        }
      }
      case Change.AdvancePurge step -> advancePurge(step);
      case Change.ReassignEraseKey(long tableId) -> addKeyReassignments(tableId, sequence);
      case Change.LedgerChange _, Change.CopyRows _ -> {}
      case Change.AddResidualCopies added -> residualCopies = residualCopies.addCopies(added);
      case Change.RemoveResidualCopies removed -> removeResidualCopies(removed);
      case Change.Truncate(long tableId) -> {
        TableState table = getTable(tableId);
        addOriginals(tableId, table.getFiles().stream());
        putTable(new TableState(table.definition, FileIndex.EMPTY, table.nextRowId, Map.of()));
      }
      case Change.WriteRows write -> writeRows(write, dataSequence, markedFiles);
      case Change.Rewrite rewrite -> {
        TableState table = getTable(rewrite.tableId());
        putTable(editTable(rewrite, dataSequence).rewrite(rewrite));
        addOriginals(
            rewrite.tableId(),
            rewrite.inputFileIds().stream().map(table::findFile).filter(Objects::nonNull));
      }
      case Change.RecordVerification verification ->
          putTable(editTable(verification, dataSequence).recordVerification(verification));
      case Change.Fold fold -> putTable(editTable(fold, dataSequence).fold(fold));
      case Change.ReplaceIndexes replace ->
          putTable(getTable(replace.tableId()).replaceIndexes(replace));
      case Change.Reserve(Reservation reservation) -> reserve(reservation);
      case Change.Release(UUID ownerId) -> release(ownerId);
      case Change.ResetClock _ -> time = time.requestReset(sequence);
      case Change.RaiseWatermark raise -> raiseWatermark(raise);
      case Change.SetCoordinators(Coordinators next) -> {
        if (next.version() == coordinators.version() + 1) {
          coordinators = next;
        }
      }
    }
  }

  private void writeRows(
      Change.WriteRows write, long dataSequence, Map<Long, DataFile> markedFiles) {
    TableState table = editTable(write, dataSequence).writeRows(write, markedFiles);
    putTable(table);
    residualCopies =
        residualCopies
            .removeOriginals(write.tableId(), write.addedFiles())
            .addOriginals(
                write.tableId(),
                write.positionDeletes().keySet().stream()
                    .map(fileId -> requireNonNull(markedFiles.get(fileId)))
                    .filter(file -> file.adoption() != null && table.findFile(file.id()) == null),
                sequence);
  }

  private void addOriginals(long tableId, Stream<FileVersion> removedFiles) {
    residualCopies =
        residualCopies.addOriginals(tableId, removedFiles.map(FileVersion::file), sequence);
  }

  /** A batch counts as purged from the removal of its last copy. */
  private void removeResidualCopies(Change.RemoveResidualCopies change) {
    ResidualCopies previous = residualCopies;
    residualCopies =
        previous.removeCopies(
            change,
            ErasureBatch.getLastPurgeSequence(erasures.getOrDefault(change.tableId(), List.of())));
    for (Map.Entry<Long, List<ErasureBatch>> table : erasures.entrySet()) {
      long tableId = table.getKey();
      if (change.tableId() == tableId || change.tableId() == ResidualCopies.DROPPED_TABLES_ID) {
        long previousSequence = previous.computeFirstSequence(tableId);
        long nextSequence = residualCopies.computeFirstSequence(tableId);
        erasures =
            erasures.plus(
                tableId,
                table.getValue().stream()
                    .map(
                        batch ->
                            batch.isComplete(nextSequence) && !batch.isComplete(previousSequence)
                                ? batch.withStateMillis(time.timestampMillis())
                                : batch)
                    .toList());
      }
    }
  }

  private boolean hasObject(Securable object) {
    return switch (object.kind()) {
      case DATABASE, LOCATION -> true;
      case SCHEMA -> namespace.schemaNames().contains(object.schemaName());
      case TABLE, ERASE_DOMAIN -> tables.containsKey(object.tableId());
      case COLUMN ->
          tables.containsKey(object.tableId())
              && getTable(object.tableId()).definition.hasField(Integer.parseInt(object.name()));
      case VIEW ->
          namespace
              .views()
              .containsKey(new RelationNames.RelationName(object.schemaName(), object.name()));
      case FUTURE_RELATIONS ->
          access.findRole(object.name()) != null
              && (object.schemaName().isEmpty()
                  || namespace.schemaNames().contains(object.schemaName()));
    };
  }

  private static TableState createEmptyTable(TableDefinition definition) {
    return new TableState(definition, FileIndex.EMPTY, 0, Map.of());
  }

  private void addTombstoneTables(TableDefinition owner) {
    for (TableDefinition tombstones : listTombstoneTables(owner)) {
      if (!tables.containsKey(tombstones.id())) {
        putTable(createEmptyTable(tombstones));
      }
    }
  }

  /** A set of tombstones ends with the last table that uses it. */
  private void removeUnusedTombstones() {
    Set<TableDefinition> unused = new HashSet<>();
    droppedOwners.forEach(owner -> unused.addAll(listTombstoneTables(owner)));
    if (!unused.isEmpty()) {
      tables
          .values()
          .forEach(other -> listTombstoneTables(other.definition).forEach(unused::remove));
      unused.forEach(tombstones -> removeTable(tombstones.id()));
    }
    droppedOwners.clear();
  }

  private static List<TableDefinition> listTombstoneTables(TableDefinition owner) {
    return TableKeys.findEraseKey(owner) == null
        ? List.of()
        : Stream.concat(
                TableKind.TOMBSTONE_KINDS.stream().map(kind -> kind.describeTable(owner.id())),
                EraseDomains.isDomainOrMember(owner)
                    ? TableKeys.listTombstoneSets(owner).stream().map(TombstoneSet::describeTable)
                    : Stream.empty())
            .toList();
  }

  void setErasureGuard(Change.SetErasureGuard change) {
    long tableId = getTable(change.tableId()).definition.id();
    erasureGuards =
        change.guard().equals(ErasureGuard.DEFAULT)
            ? erasureGuards.minus(tableId)
            : erasureGuards.plus(tableId, change.guard());
  }

  /** Without its tombstones, the history of a table with erased rows must not be readable. */
  private void dropTable(long tableId) {
    TableState table = getTable(tableId);
    TableDefinition definition = table.definition;
    namespace = namespace.removeTable(definition);
    // The replay of an older entry must reach the state of the checkpoints that followed it.
    boolean tracksPurges = format.version() >= DroppedTables.FIRST_VERSION_WITH_DEADLINES;
    DroppedTables.Entry entry =
        new DroppedTables.Entry(
            tableId,
            definition.schemaName(),
            definition.name(),
            getOwnerName(tableId),
            sequence,
            tracksPurges && erasures.containsKey(tableId)
                ? definition.getProperty(TableProperty.PURGE_DEADLINE_DAYS)
                : 0);
    droppedTables = droppedTables.recordDrop(entry);
    removeTable(tableId);
    residualCopies =
        residualCopies.addDroppedOriginals(table, tables.values(), fileLedger, sequence);
    keyReassignments = keyReassignments.minus(tableId);
    access = access.removeObject(Securable.of(definition));
    erasureGuards = erasureGuards.minus(tableId);
    if (erasures.containsKey(tableId)) {
      addOriginals(tableId, table.getFiles().stream());
      tableWatermarks = tableWatermarks.plus(tableId, new GcWatermark(sequence, sequence));
      advancePurge(new Change.AdvancePurge(tableId, ErasureBatch.State.CLOSED, sequence, 0, 0));
      advancePurge(new Change.AdvancePurge(tableId, ErasureBatch.State.REWRITTEN, sequence, 0, 0));
    } else {
      residualCopies = residualCopies.removeTable(tableId);
    }
    if (tracksPurges) {
      DroppedCopies.findMissedPurge(table, this)
          .ifPresent(
              purgeSequence ->
                  residualCopies = residualCopies.addCopies(entry.describeAsCopy(purgeSequence)));
    }
  }

  /**
   * A stored statement may lack {@link Change.Erase}. Its writes of key tombstones then imply one.
   */
  private void inferErasure(Change change) {
    if (change instanceof Change.WriteRows write
        && TableKind.of(getTable(write.tableId()).definition) == TableKind.KEY_TOMBSTONES) {
      Change.Erase erase =
          Change.Erase.of(
              TableKind.KEY_TOMBSTONES.getOwnerId(write.tableId()),
              write.addedFiles().stream().mapToLong(DataFile::rowCount).sum());
      recordErasureActivity(erase, List.of(), erasureActivity);
      addErasure(erase);
    }
  }

  private void addErasure(Change.Erase erase) {
    long tableId = erase.tableId();
    if (erase.keyCount() > 0) {
      erasures =
          erasures.plus(
              tableId,
              ErasureBatch.addErasure(
                  erasures.getOrDefault(tableId, List.of()),
                  getTable(tableId).definition.name(),
                  sequence,
                  time,
                  erase));
      droppedTables = droppedTables.recordErasure(getTable(tableId).definition);
    }
  }

  private String getOwnerName(long tableId) {
    return access.getList(Securable.of(getTable(tableId).definition)).ownerName();
  }

  private void advancePurge(Change.AdvancePurge step) {
    List<ErasureBatch> batches = erasures.get(step.tableId());
    if (batches != null) {
      erasures =
          erasures.plus(
              step.tableId(),
              ErasureRetention.mergeOldestBatches(
                  batches.stream().map(batch -> batch.advance(step, sequence, time)).toList()));
      erasures =
          ErasureRetention.removeOldestDroppedTables(erasures, tables.keySet(), residualCopies);
    }
    if (step.state() == ErasureBatch.State.REWRITTEN && tables.containsKey(step.tableId())) {
      putTable(getTable(step.tableId()).forgetErasedRows(step.lastSequence()));
    }
  }

  /** A tombstone table replaces the empty one that came with its owner. */
  void addTable(TableState table) {
    if (TableKind.of(table.definition) == TableKind.USER) {
      namespace = namespace.addTable(table.definition);
      if (tables.containsKey(table.definition.id())) {
        throw new IllegalArgumentException("table id " + table.definition.id() + " is in use");
      }
      addTombstoneTables(table.definition);
    } else if (EraseDomains.isDomain(table.definition)) {
      addTombstoneTables(table.definition);
      if (!tables.containsKey(ErasureRequests.TABLE.id())) {
        putTable(createEmptyTable(ErasureRequests.TABLE));
      }
    }
    putTable(table);
  }

  private void putTable(TableState table) {
    TableState previous = tables.get(table.definition.id());
    totals = (previous == null ? totals : totals.removeTable(previous)).addTable(table);
    tables = tables.plus(table.definition.id(), table);
  }

  private void removeTable(long tableId) {
    TableState previous = tables.get(tableId);
    if (previous != null) {
      totals = totals.removeTable(previous);
      tables = tables.minus(tableId);
    }
  }

  private TableState getTable(long tableId) {
    TableState table = tables.get(tableId);
    if (table != null) {
      return table;
    }
    TableDefinition history = HistoryTables.findTable(tableId);
    if (history == null) {
      throw WharfException.format(
          SqlState.UNDEFINED_TABLE, "table with id %d does not exist", tableId);
    }
    return createEmptyTable(history);
  }

  private TableEditor editTable(Change.TableChange change, long dataSequence) {
    return new TableEditor(getTable(change.tableId()), dataSequence, time.timestampMillis());
  }

  private void checkStoredViews(TableDefinition changed) {
    Stream<TableState> others =
        StoredViews.isStoredView(changed)
            ? tables.values().stream()
            : totals.storedViewIds().stream().map(this::getTable);
    StoredViews.checkErasableSources(changed, others.map(TableState::getDefinition));
  }

  private void alterTable(TableDefinition definition) {
    checkStoredViews(definition);
    TableState table = getTable(definition.id());
    if (definition.schemaVersion() <= table.definition.schemaVersion()
        && !FieldNames.addsOnlyFormerNames(table.definition, definition)) {
      throw WharfException.format(
          SqlState.SERIALIZATION_FAILURE,
          "could not serialize access: table \"%s\" already has schema version %d",
          table.definition.name(),
          table.definition.schemaVersion());
    }
    if (TableKind.of(definition) == TableKind.USER) {
      namespace = namespace.removeTable(table.definition).addTable(definition);
    }

    access = access.removeDroppedColumns(table.definition, definition);
    putTable(table.withDefinition(definition));
    addTombstoneTables(definition);
    if (TableKeys.findEraseKey(table.definition) == null
        && TableKeys.findEraseKey(definition) != null) {
      // No earlier statement has declared its changes of the column.
      addKeyReassignments(definition.id(), 0);
    }
  }

  private void addKeyReassignments(long tableId, long firstSequence) {
    keyReassignments =
        keyReassignments.plus(
            tableId,
            keyReassignments
                .getOrDefault(tableId, SequenceRanges.EMPTY)
                .removeUpTo(warehouseWatermark.snapshotSequence())
                .addRange(firstSequence, sequence));
  }

  private void reserve(Reservation added) {
    List<Reservation> next = new ArrayList<>(reservations);
    for (int i = 0; i < next.size(); i++) {
      Reservation existing = next.get(i);
      if (existing.ownerId().equals(added.ownerId())) {
        next.set(
            i,
            new Reservation(
                added.ownerId(),
                Math.min(existing.startSequence(), added.startSequence()),
                Stream.concat(existing.targetTableIds().stream(), added.targetTableIds().stream())
                    .distinct()
                    .toList(),
                Stream.concat(existing.reads().stream(), added.reads().stream()).toList(),
                existing.admitsNewRows() && added.admitsNewRows()));
        reservations = List.copyOf(next);
        return;
      }
    }
    next.add(added);
    reservations = List.copyOf(next);
  }

  private void release(UUID ownerId) {
    if (!reservations.isEmpty()) {
      reservations =
          reservations.stream()
              .filter(reservation -> !reservation.ownerId().equals(ownerId))
              .toList();
    }
  }

  private void raiseWatermark(Change.RaiseWatermark raise) {
    GcWatermark watermark = raise.watermark().limitTo(sequence);
    for (Reservation reservation : reservations) {
      watermark = watermark.limitTo(reservation.startSequence());
    }
    Long tableId = raise.tableId();
    if (tableId != null) {
      tableWatermarks =
          tableWatermarks.plus(
              tableId, watermark.raiseTo(tableWatermarks.getOrDefault(tableId, GcWatermark.NONE)));
      return;
    }
    warehouseWatermark = warehouseWatermark.raiseTo(watermark);
    droppedTables =
        droppedTables.removeEntries(
            entry ->
                entry.dropSequence() <= warehouseWatermark.snapshotSequence()
                    && erasures.getOrDefault(entry.tableId(), List.of()).stream()
                        .allMatch(batch -> batch.state() == ErasureBatch.State.PURGED));
    for (Map.Entry<Long, GcWatermark> entry : tableWatermarks.entrySet()) {
      if (warehouseWatermark.raiseTo(entry.getValue()).equals(warehouseWatermark)) {
        tableWatermarks = tableWatermarks.minus(entry.getKey());
      }
    }
    idempotencyKeys = idempotencyKeys.removeExpired(time.runningMillis());
  }
}
