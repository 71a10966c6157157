package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.Environment;
import io.wharf.table.ObjectReferences;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.SlotNames;
import io.wharf.table.log.WarehouseIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** Compares a store's listing with what the newest snapshot names. */
final class StoreAudit {
  private StoreAudit() {}

  /** Expires all history, and asserts that exactly the reachable table objects remain. */
  static void assertCollectionLeavesReachableSet(SqlClient client, ObjectStore store)
      throws IOException {
    CommitLog log = openLog(store);
    // A reservation holds back the watermark, and is released in the background.
    Concurrency.waitUntil(
        "no reservation is live", () -> readToTail(log).getReservations().isEmpty());
    client.execute("VACUUM RETAIN '0 seconds'");
    Set<String> reachableNames = new TreeSet<>();
    log.readToTail()
        .getTables()
        .forEach(table -> ObjectReferences.visitTable(table, reachableNames::add));
    List<String> storedNames =
        store.list(ObjectNames.DATA_PREFIX).stream().map(ObjectStore.ObjectInfo::name).toList();
    assertThat(storedNames).containsExactlyElementsOf(reachableNames);
  }

  /** Returns the name of a log slot of a warehouse that this release has created. */
  static String getSlotName(ObjectStore store, long sequence) throws IOException {
    return new SlotNames(WarehouseIds.findId(store), 0).getName(sequence);
  }

  static CommitLog openLog(ObjectStore store) throws IOException {
    return CommitLog.open(
        Environment.createSteady(store, new Random(1), System::currentTimeMillis, Runnable::run),
        CommitLog.DEFAULT_HISTORY_BYTES);
  }

  private static Snapshot readToTail(CommitLog log) {
    try {
      return log.readToTail();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
