package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKind;
import io.wharf.storage.file.DataFile;
import io.wharf.table.model.Change;
import io.wharf.table.model.LoadedFile;
import io.wharf.table.model.LocationAliases;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.pcollections.PMap;
import org.pcollections.TreePMap;

/**
 * The Parquet files that the warehouse has ever loaded, and those that each table has adopted.
 * {@link AdoptionRule} decides from it. Immutable.
 *
 * <p>Invariant: no digest ever leaves the warehouse's set. Unless a table has written rows, each
 * row that it has had since its last TRUNCATE came from a file in its own set.
 */
public final class FileLedger {
  static final FileLedger EMPTY = new FileLedger(DigestSet.EMPTY, TreePMap.empty(), false);

  /** Path digests, fingerprints, and the ids of the warehouses that this one was restored from. */
  final DigestSet digests;

  /** By table id. A missing table has {@link TableLoads#EMPTY}. */
  final PMap<Long, TableLoads> tables;

  private final boolean needsUpgrade;

  /** -1 until {@link #countTableDigests} has computed it. */
  private volatile long tableDigestCount = -1;

  FileLedger(DigestSet digests, PMap<Long, TableLoads> tables, boolean needsUpgrade) {
    this.digests = digests;
    this.tables = tables;
    this.needsUpgrade = needsUpgrade;
  }

  /** Returns whether it may lack what log formats 1 to 3 did not record, such as fingerprints. */
  public boolean needsUpgrade() {
    return needsUpgrade;
  }

  public List<UUID> listDigests() {
    return digests.listDigests();
  }

  public List<UUID> listDigests(long tableId) {
    return getLoads(tableId).digests().listDigests();
  }

  public boolean contains(UUID digest) {
    return digests.contains(digest);
  }

  /** Returns whether the rows of a file with {@code digest} can have reached the table. */
  public boolean mayHaveLoaded(long tableId, UUID digest) {
    TableLoads loads = getLoads(tableId);
    return loads.digests().contains(digest)
        || (loads.hasWrittenRows() && !LoadedFile.isRowMarker(digest) && contains(digest));
  }

  /** Returns whether {@code location} is in the table's set, whether or not its file is live. */
  public boolean hasAdopted(long tableId, String location) {
    return getLoads(tableId).digests().contains(LocationAliases.computeDigest(location));
  }

  /** Returns false if the table may know the path of {@code file}, but no content under it. */
  public boolean hasRecordedContent(long tableId, LoadedFile file) {
    return getLoads(tableId).digests().contains(LoadedFile.createContentMarker(file.pathDigest()));
  }

  /** Returns whether {@code location} is in the set of any table. */
  public boolean isAdopted(String location) {
    UUID digest = LocationAliases.computeDigest(location);
    return digests.contains(digest)
        && tables.values().stream().anyMatch(loads -> loads.digests().contains(digest));
  }

  public boolean hasAdoptedFiles(long tableId) {
    return getLoads(tableId).digests().getSize() > 0;
  }

  /** Unlike {@link #hasAdoptedFiles}, it ignores the row markers that a rebuild has passed on. */
  public boolean hasAdoptedPaths(long tableId) {
    return !listDigests(tableId).stream().allMatch(LoadedFile::isRowMarker);
  }

  /** Returns the total size of the tables' sets. An ordinary write keeps the instance. */
  long countTableDigests() {
    long count = tableDigestCount;
    if (count < 0) {
      count = tables.values().stream().mapToLong(loads -> loads.digests().getSize()).sum();
      tableDigestCount = count;
    }
    return count;
  }

  TableLoads getLoads(long tableId) {
    return tables.getOrDefault(tableId, TableLoads.EMPTY);
  }

  FileLedger applyChange(Change change) {
    return switch (change) {
      case Change.CreateTable(TableDefinition table) when table.getLikeSourceId() != 0 ->
          putLoads(table.id(), new TableLoads(DigestSet.EMPTY, false, table.getLikeSourceId()));
      case Change.WriteRows write -> addWrittenFiles(write.tableId(), write.addedFiles());
      case Change.Truncate(long tableId) ->
          new FileLedger(digests, tables.minus(tableId), needsUpgrade);
      case Change.DropTable(long tableId) ->
          new FileLedger(
              digests,
              tables
                  .minus(tableId)
                  .minusAll(
                      TableKind.TOMBSTONE_KINDS.stream()
                          .map(kind -> kind.getTableId(tableId))
                          .toList()),
              needsUpgrade);
      case Change.LedgerChange ledgerChange -> applyLedgerChange(ledgerChange);
      default -> this;
    };
  }

  private FileLedger applyLedgerChange(Change.LedgerChange change) {
    return switch (change) {
      case Change.RecordAdoption(long tableId, List<LoadedFile> files, _) ->
          addToTable(
              tableId,
              LoadedFile.listDigests(files),
              files.stream().anyMatch(LoadedFile::isExport));
      case Change.EditAdoptions edit -> editTable(edit);
      case Change.AddLedgerDigests(_, List<UUID> added) ->
          new FileLedger(digests.addAll(added), tables, needsUpgrade);
      case Change.CompleteLedgerUpgrade _ -> new FileLedger(digests, tables, false);
    };
  }

  /** Only in log formats 1 to 3 does no {@link Change.RecordAdoption} precede an adopted file. */
  private FileLedger addWrittenFiles(long tableId, List<DataFile> files) {
    TableLoads loads = getLoads(tableId);
    boolean hasWrittenRows = loads.hasWrittenRows();
    List<UUID> unrecordedPaths = new ArrayList<>();
    for (DataFile file : files) {
      if (file.adoption() == null) {
        hasWrittenRows = true;
      } else if (!hasAdopted(tableId, file.objectName())) {
        unrecordedPaths.add(LocationAliases.computeDigest(file.objectName()));
      }
    }
    if (unrecordedPaths.isEmpty() && hasWrittenRows == loads.hasWrittenRows()) {
      return this;
    }
    FileLedger next = addToTable(tableId, unrecordedPaths, hasWrittenRows);
    return new FileLedger(next.digests, next.tables, needsUpgrade || !unrecordedPaths.isEmpty());
  }

  private FileLedger editTable(Change.EditAdoptions edit) {
    TableLoads loads = getLoads(edit.tableId());
    return putLoads(
            edit.tableId(),
            new TableLoads(
                loads.digests().removeAll(edit.removedDigests()),
                Objects.requireNonNullElse(edit.hasWrittenRows(), loads.hasWrittenRows()),
                0))
        .addToTable(edit.tableId(), edit.addedDigests(), false);
  }

  FileLedger addToTable(long tableId, List<UUID> added, boolean writesRows) {
    TableLoads loads = getLoads(tableId);
    return new FileLedger(digests.addAll(added), tables, needsUpgrade)
        .putLoads(
            tableId,
            new TableLoads(
                loads.digests().addAll(added),
                loads.hasWrittenRows() || writesRows,
                loads.likeSourceId()));
  }

  FileLedger putLoads(long tableId, TableLoads loads) {
    return new FileLedger(digests, tables.plus(tableId, loads), needsUpgrade);
  }

  /** Returns the estimated heap bytes of this ledger that {@code newer} does not share. */
  long estimateUnsharedBytes(FileLedger newer) {
    if (this == newer) {
      return 0;
    }
    long bytes = digests.pairs().estimateUnsharedBytes(newer.digests.pairs());
    for (long tableId : tables.keySet()) {
      bytes +=
          getLoads(tableId)
              .digests()
              .pairs()
              .estimateUnsharedBytes(newer.getLoads(tableId).digests().pairs());
    }
    return bytes;
  }
}
