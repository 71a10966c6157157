package io.wharf.table;

import io.wharf.table.format.Stored;
import io.wharf.table.format.ValueCodec;
import java.util.List;
import org.pcollections.TreePMap;

/** The stored form of a {@link FileLedger} in a checkpoint. */
final class FileLedgerCodec {
  private FileLedgerCodec() {}

  static Stored.FileLedger encode(FileLedger ledger) {
    Stored.FileLedger.Builder stored =
        Stored.FileLedger.newBuilder().setNeedsUpgrade(ledger.needsUpgrade());
    ledger.digests.visitHalves(stored::addDigests);
    ledger.tables.forEach(
        (tableId, loads) -> {
          Stored.FileLedger.Table.Builder table =
              stored
                  .addTablesBuilder()
                  .setTableId(tableId)
                  .setWrittenRows(loads.hasWrittenRows())
                  .setLikeSourceId(loads.likeSourceId());
          loads.digests().visitHalves(table::addDigests);
        });
    return stored.build();
  }

  static FileLedger decode(Stored.Checkpoint checkpoint) {
    if (!checkpoint.hasFileLedger()) {
      return deriveLedger(checkpoint);
    }
    Stored.FileLedger stored = checkpoint.getFileLedger();
    FileLedger ledger =
        new FileLedger(
            decodeDigests(stored.getDigestsList()), TreePMap.empty(), stored.getNeedsUpgrade());
    for (Stored.FileLedger.Table table : stored.getTablesList()) {
      ledger =
          ledger.putLoads(
              table.getTableId(),
              new TableLoads(
                  decodeDigests(table.getDigestsList()),
                  table.getWrittenRows(),
                  table.getLikeSourceId()));
    }
    return ledger;
  }

  private static DigestSet decodeDigests(List<Long> halves) {
    return DigestSet.ofHalves(halves.stream().mapToLong(Long::longValue));
  }

  /**
   * Formats 1 to 3 stored only each table's path digests. A table counts as having written rows
   * unless its live adopted files account for all its row ids.
   */
  private static FileLedger deriveLedger(Stored.Checkpoint checkpoint) {
    FileLedger ledger = new FileLedger(DigestSet.EMPTY, TreePMap.empty(), true);
    for (Stored.Checkpoint.Table table : checkpoint.getTablesList()) {
      if (table.getNextRowId() > 0 || table.getAdoptedLocationsCount() > 0) {
        long adoptedRowCount =
            table.getFilesList().stream()
                .map(Stored.Checkpoint.File::getFile)
                .filter(Stored.DataFile::hasAdoption)
                .mapToLong(Stored.DataFile::getRowCount)
                .sum();
        ledger =
            ledger.addToTable(
                table.getDefinition().getId(),
                table.getAdoptedLocationsList().stream().map(ValueCodec::decodeUuid).toList(),
                adoptedRowCount != table.getNextRowId());
      }
    }
    return ledger;
  }
}
