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
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;

/** Compares a store's listing with what the newest snapshot names. */
final class StoreAudit {
  private StoreAudit() {}

  /**
   * Expires all history, and asserts that exactly the reachable table objects remain. Only those
   * that background jobs write or replace meanwhile may need a further VACUUM.
   */
  static void assertCollectionLeavesReachableSet(SqlClient client, ObjectStore store)
      throws IOException {
    CommitLog log = openLog(store);
    // A reservation holds back the watermark, and is released in the background.
    Concurrency.waitUntil(
        "no reservation is live", () -> readToTail(log).getReservations().isEmpty());
    Set<String> earlierStoredNames = listStoredNames(store);
    Set<String> earlierReachableNames = listReachableNames(log);

    client.execute("VACUUM RETAIN '0 seconds'");

    Set<String> reachableNames = listReachableNames(log);
    Set<String> storedNames = listStoredNames(store);
    assertThat(storedNames).containsAll(reachableNames);
    storedNames.retainAll(earlierStoredNames);
    storedNames.removeAll(earlierReachableNames);
    storedNames.removeAll(reachableNames);
    assertThat(storedNames).as("unreachable objects that VACUUM has left").isEmpty();
    Concurrency.waitUntil(
        "exactly the reachable objects remain",
        () -> {
          boolean isExact = listStoredNames(store).equals(listReachableNames(log));
          if (!isExact) {
            client.execute("VACUUM RETAIN '0 seconds'");
          }
          return isExact;
        });
  }

  private static Set<String> listStoredNames(ObjectStore store) {
    Set<String> names = new TreeSet<>();
    try {
      store.list(ObjectNames.DATA_PREFIX).forEach(object -> names.add(object.name()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return names;
  }

  private static Set<String> listReachableNames(CommitLog log) {
    Set<String> names = new TreeSet<>();
    readToTail(log).getTables().forEach(table -> ObjectReferences.visitTable(table, names::add));
    return names;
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
