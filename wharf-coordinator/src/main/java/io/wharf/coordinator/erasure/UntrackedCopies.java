package io.wharf.coordinator.erasure;

import io.wharf.coordinator.view.SegmentStore;
import io.wharf.error.DeferredFailure;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.gc.PrefixLister;
import io.wharf.table.gc.PublicationLease;
import io.wharf.table.log.CheckpointParts;
import io.wharf.table.log.LogStore;
import io.wharf.table.log.SlotNames;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Deletes the copies of a table's rows that no log entry names, which garbage collection leaves.
 */
final class UntrackedCopies {
  /** Each has a directory for each table, which is named by the table's id. */
  private static final List<String> TABLE_PARENTS =
      List.of(
          ObjectNames.DATA_PREFIX, PublicationLease.TABLE_PREFIX, PublicationLease.LOCATION_PREFIX);

  private UntrackedCopies() {}

  /**
   * Deletes other engines' files under the tables' locations, unfinished writes, and the versions
   * that a versioned bucket keeps of their objects and of those of {@link #deleteExpiredVersions}.
   */
  static void deleteAll(ObjectStore store, Snapshot snapshot, Set<Long> tableIds) {
    Environment environment = Environment.createSystem(store, Thread::startVirtualThread);
    PrefixLister lister = new PrefixLister(environment, snapshot);
    // A live table without an ERASE is here only because it listed a deleted original.
    List<Long> purgedIds =
        tableIds.stream()
            .filter(id -> snapshot.findTable(id) == null || !snapshot.getErasures(id).isEmpty())
            .toList();
    DeferredFailure refusal = new DeferredFailure();
    try {
      environment.runAllInParallel(
          List.of(ObjectNames.DATA_PREFIX, PublicationLease.LOCATION_PREFIX),
          parent ->
              deleteForeignObjects(
                  store, lister.listObjects(parent, formatPrefixes(parent, purgedIds)), refusal));
      store.removeAbandonedWrites(Duration.ZERO);
      environment.runAllInParallel(
          TABLE_PARENTS,
          parent -> lister.deleteNoncurrentVersions(parent, formatPrefixes(parent, tableIds)));
      deleteExpiredVersions(store, snapshot);
    } catch (IOException e) {
      throw createError(e);
    }
    refusal.throwIfFailed();
  }

  /**
   * Deletes the versions that a versioned bucket keeps of key sets, of the log, and of the tables
   * that no retained snapshot holds. Nothing links a purge to a dropped table or a key set that an
   * earlier collection has deleted. The other tables keep their versions.
   */
  static void deleteExpiredVersions(ObjectStore store, Snapshot snapshot) {
    Set<String> retainedIds =
        Stream.concat(
                snapshot.getTables().stream().map(table -> table.getDefinition().id()),
                snapshot.getDroppedTables().entriesById().keySet().stream()
                    .filter(tableId -> !snapshot.isExpiredTable(tableId)))
            .map(String::valueOf)
            .collect(Collectors.toSet());
    try {
      for (String prefix : TABLE_PARENTS) {
        store.deleteNoncurrentVersions(
            prefix,
            name ->
                isKeySet(name)
                    || !retainedIds.contains(name.substring(prefix.length()).split("/", 2)[0]));
      }
      store.deleteNoncurrentVersions(SlotNames.PREFIX);
      store.deleteNoncurrentVersions(LogStore.CHECKPOINT_PREFIX);
      store.deleteNoncurrentVersions(CheckpointParts.PREFIX);
      store.deleteNoncurrentVersions(SegmentStore.PREFIX);
    } catch (IOException e) {
      throw createError(e);
    }
  }

  private static List<String> formatPrefixes(String parent, Collection<Long> tableIds) {
    return tableIds.stream().map(tableId -> parent + tableId + "/").toList();
  }

  private static boolean isKeySet(String objectName) {
    ObjectNames.ParsedName name = ObjectNames.parse(objectName);
    return name != null && name.kind() == ObjectNames.Kind.KEYS;
  }

  private static WharfException createError(IOException cause) {
    return new WharfException(
        SqlState.IO_ERROR,
        "the purge is incomplete, because the store may keep copies of erased rows: "
            + cause.getMessage(),
        cause);
  }

  private static void deleteForeignObjects(
      ObjectStore store, List<ObjectStore.ObjectInfo> objects, DeferredFailure refusal) {
    for (ObjectStore.ObjectInfo object : objects) {
      if (ObjectNames.parse(object.name()) == null) {
        try {
          store.delete(object.name());
        } catch (IOException e) {
          refusal.recordFailure(createError(e));
        }
      }
    }
  }
}
