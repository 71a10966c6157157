package io.wharf.table.backup;

import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableKeys;
import io.wharf.schema.TombstoneSet;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One set of tombstones of a restore: the backup's, and those that are added from a newer snapshot.
 */
final class RestoredSet {
  private final TombstoneSet set;
  private final Snapshot newer;
  private final ObjectStore newerStore;
  private final Set<Value> hashes = new HashSet<>();
  private final List<DataFile> addedFiles = new ArrayList<>();
  private final int savedCount;
  private boolean hasLaterFiles;

  RestoredSet(
      TombstoneSet set,
      Snapshot saved,
      ObjectStore savedStore,
      Snapshot newer,
      ObjectStore newerStore) {
    this.set = set;
    this.newer = newer;
    this.newerStore = newerStore;
    listFiles(saved, set)
        .forEach(file -> hashes.addAll(ErasedRowFinder.readHashes(savedStore, file)));
    savedCount = hashes.size();
  }

  static List<DataFile> listFiles(Snapshot snapshot, TombstoneSet set) {
    TableState tombstones = snapshot.findTable(set.describeTable().id());
    return tombstones == null
        ? List.of()
        : tombstones.getFiles().stream().map(FileVersion::file).toList();
  }

  /** Adds what the same set has in the newer snapshot. Only the first call reads it. */
  void addLaterFiles() {
    if (!hasLaterFiles) {
      hasLaterFiles = true;
      listFiles(newer, set)
          .forEach(file -> addFile(file, ErasedRowFinder.readHashes(newerStore, file)));
    }
  }

  /** Adds {@code file} of the newer snapshot if one of {@code fileHashes} is new. */
  void addFile(DataFile file, Set<Value> fileHashes) {
    if (hashes.addAll(fileHashes)) {
      addedFiles.add(file);
    }
  }

  /** Counts the keys that the backup did not yet erase from {@code savedTable}. */
  long countKeysOutside(TableDefinition savedTable) {
    return (long) hashes.size()
        - (TableKeys.listTombstoneSets(savedTable).contains(set) ? savedCount : 0);
  }

  String getSecret() {
    return set.secret();
  }

  Set<Value> getHashes() {
    return hashes;
  }

  List<DataFile> getAddedFiles() {
    return addedFiles;
  }
}
