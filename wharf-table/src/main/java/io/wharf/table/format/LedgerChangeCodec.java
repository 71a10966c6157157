package io.wharf.table.format;

import io.wharf.table.model.Change;
import io.wharf.table.model.LoadedFile;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** The stored form of a {@link Change.LedgerChange}. */
final class LedgerChangeCodec {
  private LedgerChangeCodec() {}

  static Stored.Change.Builder encode(Change.LedgerChange change) {
    Stored.Change.Builder stored = Stored.Change.newBuilder();
    return switch (change) {
      case Change.RecordAdoption(long tableId, List<LoadedFile> files, boolean addsCopies) ->
          stored.setRecordAdoption(
              Stored.RecordAdoption.newBuilder()
                  .setTableId(tableId)
                  .addAllFiles(files.stream().map(LedgerChangeCodec::encodeFile).toList())
                  .setAddsCopies(addsCopies));
      case Change.EditAdoptions edit -> {
        Stored.EditAdoptions.Builder builder =
            Stored.EditAdoptions.newBuilder()
                .setTableId(edit.tableId())
                .addAllAddedDigests(encodeDigests(edit.addedDigests()))
                .addAllRemovedDigests(encodeDigests(edit.removedDigests()));
        Optional.ofNullable(edit.hasWrittenRows()).ifPresent(builder::setWrittenRows);
        yield stored.setEditAdoptions(builder);
      }
      case Change.AddLedgerDigests(long tableId, List<UUID> digests) ->
          stored.setAddLedgerDigests(
              Stored.AddLedgerDigests.newBuilder()
                  .setTableId(tableId)
                  .addAllDigests(encodeDigests(digests)));
      case Change.CompleteLedgerUpgrade _ -> stored.setCompleteLedgerUpgrade(true);
    };
  }

  private static Stored.RecordAdoption.File encodeFile(LoadedFile file) {
    Stored.RecordAdoption.File.Builder stored =
        Stored.RecordAdoption.File.newBuilder()
            .setPathDigest(ValueCodec.encodeUuid(file.pathDigest()))
            .addAllFingerprints(encodeDigests(file.fingerprints()))
            .setExported(file.isExport());
    Optional.ofNullable(file.contentDigest())
        .map(ValueCodec::encodeUuid)
        .ifPresent(stored::setContentDigest);
    Optional.ofNullable(file.linkDigest())
        .map(ValueCodec::encodeUuid)
        .ifPresent(stored::setLinkDigest);
    return stored.build();
  }

  static Change decodeAdoption(Stored.RecordAdoption stored) {
    return new Change.RecordAdoption(
        stored.getTableId(),
        stored.getFilesList().stream()
            .map(
                file ->
                    new LoadedFile(
                        ValueCodec.decodeUuid(file.getPathDigest()),
                        decodeDigests(file.getFingerprintsList()),
                        file.hasContentDigest()
                            ? ValueCodec.decodeUuid(file.getContentDigest())
                            : null,
                        file.hasLinkDigest() ? ValueCodec.decodeUuid(file.getLinkDigest()) : null,
                        file.getExported()))
            .toList(),
        stored.getAddsCopies());
  }

  static Change decodeEdit(Stored.EditAdoptions stored) {
    return new Change.EditAdoptions(
        stored.getTableId(),
        decodeDigests(stored.getAddedDigestsList()),
        decodeDigests(stored.getRemovedDigestsList()),
        stored.hasWrittenRows() ? stored.getWrittenRows() : null);
  }

  static Change decodeAddition(Stored.AddLedgerDigests stored) {
    return new Change.AddLedgerDigests(stored.getTableId(), decodeDigests(stored.getDigestsList()));
  }

  private static List<Stored.Uuid> encodeDigests(List<UUID> digests) {
    return digests.stream().map(ValueCodec::encodeUuid).toList();
  }

  private static List<UUID> decodeDigests(List<Stored.Uuid> digests) {
    return digests.stream().map(ValueCodec::decodeUuid).toList();
  }
}
