package io.wharf.coordinator.erasure;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.gc.PublicationLease;
import io.wharf.table.log.LogStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Deletes the copies of a table's rows that no log entry names, which garbage collection leaves.
 */
final class UntrackedCopies {
  private UntrackedCopies() {}

  /**
   * Deletes other engines' files under the tables' locations, unfinished writes, and the versions
   * that a versioned bucket keeps of deleted and redacted objects.
   */
  static void deleteAll(ObjectStore store, Snapshot snapshot, Set<Long> tableIds) {
    List<String> prefixes =
        new ArrayList<>(List.of(LogStore.SLOT_PREFIX, LogStore.CHECKPOINT_PREFIX));
    try {
      for (long tableId : tableIds) {
        for (String prefix :
            List.of(
                ObjectNames.getTablePrefix(tableId), PublicationLease.getLocation(tableId) + "/")) {
          deleteForeignObjects(store, prefix);
          prefixes.add(prefix);
        }
        prefixes.add(PublicationLease.getTablePrefix(tableId));
      }
      store.removeAbandonedWrites(Duration.ZERO);
      for (String prefix : prefixes) {
        store.deleteNoncurrentVersions(prefix);
      }
    } catch (IOException e) {
      throw new WharfException(
          SqlState.IO_ERROR,
          "the purge is incomplete, because the store may keep copies of erased rows: "
              + e.getMessage(),
          e);
    }
  }

  private static void deleteForeignObjects(ObjectStore store, String prefix) throws IOException {
    for (ObjectStore.ObjectInfo object : store.list(prefix)) {
      if (ObjectNames.parse(object.name()) == null) {
        store.delete(object.name());
      }
    }
  }
}
