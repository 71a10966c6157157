package io.wharf.table;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.wharf.schema.Field;
import io.wharf.schema.TableKeys;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.DistinctSketch;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.access.AccessControl;
import io.wharf.table.format.AccessCodec;
import io.wharf.table.format.ChangeCodec;
import io.wharf.table.format.CoordinatorsCodec;
import io.wharf.table.format.DefinitionCodec;
import io.wharf.table.format.ErasureCodec;
import io.wharf.table.format.IdempotencyCodec;
import io.wharf.table.format.LogTimeCodec;
import io.wharf.table.format.SpanningIndexCodec;
import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import io.wharf.table.model.Change;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.SequenceRanges;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The stored form of a whole snapshot. */
public final class CheckpointCodec {

  private CheckpointCodec() {}

  /** Leaves out the files of the tables {@code dividedTableIds}, which parts hold. */
  public static Stored.Checkpoint.Builder encodeMessage(
      Snapshot snapshot, Set<Long> dividedTableIds) {
    Stored.Checkpoint.Builder checkpoint =
        Stored.Checkpoint.newBuilder()
            .setWarehouseId(ValueCodec.encodeUuid(snapshot.warehouseId))
            .setSequence(snapshot.sequence)
            .setFormatVersion(snapshot.format.version())
            .setLastFlatSequence(snapshot.format.lastFlatSequence())
            .setCommitter(snapshot.committer)
            .addAllSchemaNames(snapshot.getSchemaNames())
            .setFileLedger(FileLedgerCodec.encode(snapshot.fileLedger))
            .setCoordinators(CoordinatorsCodec.encode(snapshot.coordinators))
            .addFences(
                ChangeCodec.encodeWatermark(
                    new Change.RaiseWatermark(null, snapshot.warehouseWatermark)));
    LogTimeCodec.encodeTime(snapshot.time, checkpoint);
    snapshot
        .getTables()
        .forEach(
            table ->
                checkpoint.addTables(
                    encodeTable(table, !dividedTableIds.contains(table.definition.id()))));
    snapshot.getViews().forEach(view -> checkpoint.addViews(DefinitionCodec.encodeView(view)));
    snapshot
        .access
        .describeAsChanges()
        .forEach(change -> checkpoint.addAccess(AccessCodec.encode(change)));
    snapshot.reservations.forEach(
        reservation -> checkpoint.addReservations(DefinitionCodec.encodeReservation(reservation)));
    snapshot.tableWatermarks.forEach(
        (tableId, watermark) ->
            checkpoint.addFences(
                ChangeCodec.encodeWatermark(new Change.RaiseWatermark(tableId, watermark))));
    IdempotencyCodec.encodeKeys(snapshot.idempotencyKeys, checkpoint);
    snapshot.erasures.forEach(
        (tableId, batches) -> checkpoint.addErasures(ErasureCodec.encodeBatches(tableId, batches)));
    for (Change.AddResidualCopies added : snapshot.residualCopies.describeAsChanges()) {
      checkpoint.addResidualCopies(
          ErasureCodec.encodeCopies(added.tableId(), added.sequence(), added.copies()));
    }
    snapshot.erasureGuards.forEach(
        (tableId, guard) -> checkpoint.addErasureGuards(ErasureCodec.encodeGuard(tableId, guard)));
    snapshot.keyReassignments.forEach(
        (tableId, ranges) ->
            checkpoint
                .addKeyReassignmentsBuilder()
                .setTableId(tableId)
                .addAllBounds(ranges.bounds()));
    checkpoint.setErasureActivity(ErasureActivityCodec.encode(snapshot.erasureActivity));
    checkpoint.setLineage(TableLineageCodec.encode(snapshot.lineage));
    checkpoint.setDroppedTables(DroppedTablesCodec.encode(snapshot.droppedTables));
    return checkpoint;
  }

  /** {@code filesByGroup} has the content of each file group that {@code checkpoint} names. */
  public static Snapshot decodeMessage(
      Stored.Checkpoint checkpoint,
      int envelopeVersion,
      Map<Stored.Checkpoint.FileGroup, RestoredFiles> filesByGroup) {
    SnapshotEditor editor =
        new SnapshotEditor(
            Snapshot.createEmpty(ValueCodec.decodeUuid(checkpoint.getWarehouseId())));
    editor.sequence = checkpoint.getSequence();
    editor.format =
        editor.format.recordVersion(
            checkpoint.getFormatVersion(), checkpoint.getLastFlatSequence());
    editor.fileLedger = FileLedgerCodec.decode(checkpoint);
    editor.time = LogTimeCodec.decodeTime(checkpoint);
    editor.committer = checkpoint.getCommitter();
    editor.coordinators = CoordinatorsCodec.decode(checkpoint.getCoordinators());
    editor.access =
        AccessControl.restore(
            checkpoint.getAccessList().stream().map(AccessCodec::decode).toList());
    editor.reservations =
        checkpoint.getReservationsList().stream().map(DefinitionCodec::decodeReservation).toList();
    for (String schemaName : checkpoint.getSchemaNamesList()) {
      editor.namespace = editor.namespace.addSchema(schemaName);
    }
    for (Stored.ViewDefinition view : checkpoint.getViewsList()) {
      editor.namespace = editor.namespace.addView(DefinitionCodec.decodeView(view));
    }
    checkpoint.getTablesList().forEach(table -> editor.addTable(decodeTable(table, filesByGroup)));
    for (Stored.ResidualCopies stored : checkpoint.getResidualCopiesList()) {
      editor.residualCopies =
          editor.residualCopies.addCopies(ErasureCodec.decodeAddedCopies(stored));
    }
    for (Stored.Fence stored : checkpoint.getFencesList()) {
      GcWatermark watermark = ChangeCodec.decodeWatermark(stored).watermark();
      if (stored.hasTableId()) {
        editor.tableWatermarks = editor.tableWatermarks.plus(stored.getTableId(), watermark);
      } else {
        editor.warehouseWatermark = watermark;
      }
    }
    checkpoint
        .getErasureGuardsList()
        .forEach(stored -> editor.setErasureGuard(ErasureCodec.decodeGuard(stored)));
    for (Stored.Checkpoint.KeyReassignments stored : checkpoint.getKeyReassignmentsList()) {
      editor.keyReassignments =
          editor.keyReassignments.plus(
              stored.getTableId(), new SequenceRanges(List.copyOf(stored.getBoundsList())));
    }
    for (Stored.Checkpoint.Erasures stored : checkpoint.getErasuresList()) {
      editor.erasures =
          editor.erasures.plus(stored.getTableId(), ErasureCodec.decodeBatches(stored));
    }
    editor.droppedTables = DroppedTablesCodec.decode(checkpoint, envelopeVersion, editor);
    editor.erasureActivity = ErasureActivityCodec.decode(checkpoint, editor);
    editor.lineage = TableLineageCodec.decode(checkpoint);
    editor.idempotencyKeys = IdempotencyCodec.decodeKeys(checkpoint);
    return editor.build();
  }

  private static Stored.Checkpoint.Table encodeTable(TableState table, boolean includesFiles) {
    Stored.Checkpoint.Table.Builder stored =
        Stored.Checkpoint.Table.newBuilder()
            .setDefinition(DefinitionCodec.encodeTable(table.definition))
            .setNextRowId(table.nextRowId);

    stored.putAllDistinctSketches(encodeDistinctSketches(table));
    if (includesFiles) {
      for (FileVersion version : table.getFiles()) {
        Stored.Checkpoint.File.Builder file =
            RestoredFiles.encodeDescriptor(version, Stored.Checkpoint.File.newBuilder());
        stored.addFiles(RestoredFiles.encodePositions(table, version, file));
      }
    }
    table
        .getSpanningIndexes()
        .forEach(index -> stored.addSpanningIndexes(SpanningIndexCodec.encodeIndex(index)));
    return stored.build();
  }

  /** A sketch cannot forget a value, so that of a table with an erase key is not stored. */
  private static Map<Integer, ByteString> encodeDistinctSketches(TableState table) {
    Map<Integer, ByteString> states = new TreeMap<>();
    if (table.getFileCount() > 0 && TableKeys.findEraseKey(table.definition) == null) {
      for (Field field : table.definition.fields()) {
        ColumnStatistics column = table.findColumnStatistics(field.id());
        if (column != null && column.distinctSketch() != null) {
          states.put(field.id(), ByteString.copyFrom(column.distinctSketch().state()));
        }
      }
    }
    return states;
  }

  private static TableState decodeTable(
      Stored.Checkpoint.Table stored,
      Map<Stored.Checkpoint.FileGroup, RestoredFiles> filesByGroup) {
    TableState empty =
        new TableState(
            DefinitionCodec.decodeTable(stored.getDefinition()),
            FileIndex.EMPTY,
            stored.getNextRowId(),
            Map.of());
    TableEditor editor = new TableEditor(empty, 0, 0);
    editor.restoreFiles(
        stored.getFileGroupsCount() == 0
            ? List.of(RestoredFiles.decodeWhole(empty.definition, stored.getFilesList()))
            : stored.getFileGroupsList().stream()
                .map(group -> requireNonNull(filesByGroup.get(group)))
                .toList());
    stored
        .getDistinctSketchesMap()
        .forEach(
            (fieldId, state) ->
                editor.restoreDistinctSketch(
                    fieldId, DistinctSketch.tryDecode(state.toByteArray())));
    stored
        .getSpanningIndexesList()
        .forEach(index -> editor.restoreSpanningIndex(SpanningIndexCodec.decodeIndex(index)));
    return editor.build();
  }
}
