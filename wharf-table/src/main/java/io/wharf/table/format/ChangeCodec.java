package io.wharf.table.format;

import static io.wharf.table.format.ValueCodec.convertAll;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.table.model.Change;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.GcWatermark;
import io.wharf.table.model.Reservation;
import java.util.List;
import java.util.UUID;

/** The stored form of a {@link Change}. */
public final class ChangeCodec {
  private ChangeCodec() {}

  public static Stored.Change encode(Change change) {
    Stored.Change.Builder stored = Stored.Change.newBuilder();
    return (switch (change) {
          case Change.CreateSchema(String name) -> stored.setCreateSchema(name);
          case Change.DropSchema(String name) -> stored.setDropSchema(name);
          case Change.CreateTable(TableDefinition table) ->
              stored.setCreateTable(DefinitionCodec.encodeTable(table));
          case Change.AlterTable(TableDefinition table) ->
              stored.setAlterTable(DefinitionCodec.encodeTable(table));
          case Change.DropTable(long tableId) -> stored.setDropTable(tableId);
          case Change.CreateView(ViewDefinition view) ->
              stored.setCreateView(DefinitionCodec.encodeView(view));
          case Change.DropView(String schemaName, String name) ->
              stored.setDropView(
                  Stored.Change.ViewName.newBuilder().setSchemaName(schemaName).setName(name));
          case Change.ReplaceView(String name, ViewDefinition view) ->
              stored.setReplaceView(
                  Stored.Change.ReplaceView.newBuilder()
                      .setName(name)
                      .setDefinition(DefinitionCodec.encodeView(view)));
          case Change.AccessChange step -> stored.setAccess(AccessCodec.encode(step));
          case Change.WriteRows write ->
              stored.setWriteRows(
                  Stored.Change.WriteRows.newBuilder()
                      .setTableId(write.tableId())
                      .setSchemaVersion(write.schemaVersion())
                      .addAllAddedFiles(convertAll(write.addedFiles(), FileCodec::encodeFile))
                      .addAllMarkers(FileCodec.encodePositionDeletes(write.positionDeletes())));
          case Change.Truncate(long tableId) -> stored.setTruncate(tableId);
          case Change.Rewrite rewrite ->
              stored.setRewrite(
                  Stored.Change.Rewrite.newBuilder()
                      .setTableId(rewrite.tableId())
                      .addAllInputFileIds(rewrite.inputFileIds())
                      .addAllOutputs(convertAll(rewrite.outputs(), FileCodec::encodeFile))
                      .setPositionMapName(rewrite.positionMapName())
                      .addAllCarriedMarkers(
                          FileCodec.encodePositionDeletes(rewrite.carriedDeletes())));
          case Change.RecordVerification verification ->
              stored.setRecordVerification(
                  Stored.Change.RecordVerification.newBuilder()
                      .setTableId(verification.tableId())
                      .addAllFiles(convertAll(verification.files(), FileCodec::encodeFile)));
          case Change.Fold fold ->
              stored.setFold(
                  Stored.Change.Fold.newBuilder()
                      .setTableId(fold.tableId())
                      .setReplaced(FileCodec.encodePositions(fold.fileId(), fold.replaced()))
                      .setVector(FileCodec.encodeVector(fold.vector())));
          case Change.ReplaceIndexes replace ->
              stored.setReplaceIndexes(SpanningIndexCodec.encodeChange(replace));
          case Change.Reserve(Reservation reservation) ->
              stored.setReserve(DefinitionCodec.encodeReservation(reservation));
          case Change.Release(UUID ownerId) -> stored.setRelease(ValueCodec.encodeUuid(ownerId));
          case Change.Erase erase ->
              stored.setErase(
                  Stored.Change.Erase.newBuilder()
                      .setTableId(erase.tableId())
                      .setKeyCount(erase.keyCount())
                      .setOriginSequence(erase.originSequence())
                      .setOriginMillis(erase.originMillis())
                      .setSourceId(erase.sourceId()));
          case Change.AdvancePurge step -> stored.setAdvancePurge(ErasureCodec.encodeStep(step));
          case Change.SetErasureGuard set ->
              stored.setSetErasureGuard(ErasureCodec.encodeGuard(set.tableId(), set.guard()));
          case Change.ArchiveKeys archive ->
              stored.setArchiveKeys(IdempotencyCodec.encodeChange(archive));
          case Change.ReassignEraseKey(long tableId) -> stored.setReassignEraseKey(tableId);
          case Change.CopyRows copy -> stored.setCopyRows(CopyRowsCodec.encode(copy));
          case Change.LedgerChange ledgerChange -> LedgerChangeCodec.encode(ledgerChange);
          case Change.AddResidualCopies added ->
              stored.setAddResidualCopies(
                  ErasureCodec.encodeCopies(added.tableId(), added.sequence(), added.copies()));
          case Change.RemoveResidualCopies removed ->
              stored.setRemoveResidualCopies(
                  ErasureCodec.encodeCopies(
                      removed.tableId(), removed.sequence(), removed.copies()));
          case Change.ResetClock _ -> stored.setResetClock(true);
          case Change.RaiseWatermark raise -> stored.setRaiseFence(encodeWatermark(raise));
          case Change.SetCoordinators(Coordinators next) ->
              stored.setSetCoordinators(CoordinatorsCodec.encode(next));
        })
        .build();
  }

  /** Decodes a change that is not a reference to a manifest. */
  public static Change decode(Stored.Change stored) {
    return switch (stored.getKindCase()) {
      case CREATE_SCHEMA -> new Change.CreateSchema(stored.getCreateSchema());
      case DROP_SCHEMA -> new Change.DropSchema(stored.getDropSchema());
      case CREATE_TABLE ->
          new Change.CreateTable(DefinitionCodec.decodeTable(stored.getCreateTable()));
      case ALTER_TABLE ->
          new Change.AlterTable(DefinitionCodec.decodeTable(stored.getAlterTable()));
      case DROP_TABLE -> new Change.DropTable(stored.getDropTable());
      case CREATE_VIEW -> new Change.CreateView(DefinitionCodec.decodeView(stored.getCreateView()));
      case DROP_VIEW ->
          new Change.DropView(stored.getDropView().getSchemaName(), stored.getDropView().getName());
      case REPLACE_VIEW ->
          new Change.ReplaceView(
              stored.getReplaceView().getName(),
              DefinitionCodec.decodeView(stored.getReplaceView().getDefinition()));
      case ACCESS -> AccessCodec.decode(stored.getAccess());
      case WRITE_ROWS -> {
        Stored.Change.WriteRows write = stored.getWriteRows();
        yield new Change.WriteRows(
            write.getTableId(),
            write.getSchemaVersion(),
            convertAll(write.getAddedFilesList(), FileCodec::decodeFile),
            FileCodec.decodePositionDeletes(write.getMarkersList()));
      }
      case TRUNCATE -> new Change.Truncate(stored.getTruncate());
      case REWRITE -> {
        Stored.Change.Rewrite rewrite = stored.getRewrite();
        yield new Change.Rewrite(
            rewrite.getTableId(),
            List.copyOf(rewrite.getInputFileIdsList()),
            convertAll(rewrite.getOutputsList(), FileCodec::decodeFile),
            rewrite.getPositionMapName(),
            FileCodec.decodePositionDeletes(rewrite.getCarriedMarkersList()));
      }
      case RECORD_VERIFICATION ->
          new Change.RecordVerification(
              stored.getRecordVerification().getTableId(),
              convertAll(stored.getRecordVerification().getFilesList(), FileCodec::decodeFile));
      case FOLD -> {
        Stored.Change.Fold fold = stored.getFold();
        yield new Change.Fold(
            fold.getTableId(),
            fold.getReplaced().getFileId(),
            FileCodec.decodePositions(fold.getReplaced()),
            FileCodec.decodeVector(fold.getVector()));
      }
      case REPLACE_INDEXES -> SpanningIndexCodec.decodeChange(stored.getReplaceIndexes());
      case RESERVE -> new Change.Reserve(DefinitionCodec.decodeReservation(stored.getReserve()));
      case RELEASE -> new Change.Release(ValueCodec.decodeUuid(stored.getRelease()));
      case ERASE ->
          new Change.Erase(
              stored.getErase().getTableId(),
              stored.getErase().getKeyCount(),
              stored.getErase().getOriginSequence(),
              stored.getErase().getOriginMillis(),
              stored.getErase().getSourceId());
      case ADVANCE_PURGE -> ErasureCodec.decodeStep(stored.getAdvancePurge());
      case ARCHIVE_KEYS -> IdempotencyCodec.decodeChange(stored.getArchiveKeys());
      case IDEMPOTENCY ->
          throw new IllegalArgumentException("the caller must skip an idempotency change");
      case SET_ERASURE_GUARD -> ErasureCodec.decodeGuard(stored.getSetErasureGuard());
      case REASSIGN_ERASE_KEY -> new Change.ReassignEraseKey(stored.getReassignEraseKey());
      case COPY_ROWS -> CopyRowsCodec.decode(stored.getCopyRows());
      case RECORD_ADOPTION -> LedgerChangeCodec.decodeAdoption(stored.getRecordAdoption());
      case EDIT_ADOPTIONS -> LedgerChangeCodec.decodeEdit(stored.getEditAdoptions());
      case ADD_LEDGER_DIGESTS -> LedgerChangeCodec.decodeAddition(stored.getAddLedgerDigests());
      case COMPLETE_LEDGER_UPGRADE -> new Change.CompleteLedgerUpgrade();
      case ADD_RESIDUAL_COPIES -> ErasureCodec.decodeAddedCopies(stored.getAddResidualCopies());
      case REMOVE_RESIDUAL_COPIES ->
          ErasureCodec.decodeRemovedCopies(stored.getRemoveResidualCopies());
      case RESET_CLOCK -> new Change.ResetClock();
      case RAISE_FENCE -> decodeWatermark(stored.getRaiseFence());
      case PROPOSE_COORDINATORS, ACTIVATE_COORDINATORS ->
          throw new IllegalArgumentException("the caller must skip a change of the address list");
      case SET_COORDINATORS ->
          new Change.SetCoordinators(CoordinatorsCodec.decode(stored.getSetCoordinators()));
      case MANIFEST_NAME, KIND_NOT_SET ->
          throw WharfException.format(
              SqlState.DATA_CORRUPTED,
              "stored change has unexpected kind %s",
              stored.getKindCase());
    };
  }

  public static Stored.Fence encodeWatermark(Change.RaiseWatermark raise) {
    Stored.Fence.Builder stored =
        Stored.Fence.newBuilder()
            .setStatementSequence(raise.watermark().statementSequence())
            .setSnapshotSequence(raise.watermark().snapshotSequence());
    if (raise.tableId() != null) {
      stored.setTableId(raise.tableId());
    }
    return stored.build();
  }

  public static Change.RaiseWatermark decodeWatermark(Stored.Fence stored) {
    return new Change.RaiseWatermark(
        stored.hasTableId() ? stored.getTableId() : null,
        new GcWatermark(stored.getStatementSequence(), stored.getSnapshotSequence()));
  }
}
