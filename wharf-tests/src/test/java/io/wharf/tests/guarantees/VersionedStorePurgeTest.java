package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A versioned store keeps what a collection deletes, also before the ERASE. */
class VersionedStorePurgeTest {
  private static final String COLLECT_ALL = "VACUUM RETAIN '0 seconds'";

  private final Set<String> noncurrentNames = ConcurrentHashMap.newKeySet();
  private final Set<String> restoredVersions = ConcurrentHashMap.newKeySet();
  private final ObjectStore restored = createVersionedStore(restoredVersions);
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, createVersionedStore(noncurrentNames));
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE t WITH (erase_key = 'id') AS SELECT n::bigint * n * 1000003 AS id FROM generate_series(1, 20000) n");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @Test
  void purgeDeletesVersionsOfExpiredPredecessor() {
    client.execute(
        "CREATE TABLE rebuilt (LIKE t INCLUDING ALL)",
        "INSERT INTO rebuilt TABLE t",
        "BEGIN; ERASE FROM rebuilt LIKE t; DROP TABLE t; ALTER TABLE rebuilt RENAME TO t; COMMIT",
        COLLECT_ALL);
    assertThat(noncurrentNames).isNotEmpty();

    purgeCustomer();

    assertThat(noncurrentNames).isEmpty();
  }

  @Test
  void purgeDeletesVersionsOfCollectedKeySetsAndKeepsThoseOfLiveFiles() {
    client.execute(
        "CREATE TABLE other AS SELECT n::bigint * 1000003 AS id FROM generate_series(1, 100000) n",
        "MERGE INTO other USING t ON other.id = t.id WHEN MATCHED THEN DELETE",
        "TRUNCATE other",
        COLLECT_ALL);
    assertThat(noncurrentNames).anyMatch(name -> name.endsWith(".keys"));
    client.execute("INSERT INTO other SELECT n::bigint * n FROM generate_series(1, 100000) n");
    List<String> expected =
        client.queryRows("SELECT object_name FROM system.files WHERE table_name = 'other'");
    assertThat(expected).isNotEmpty();
    noncurrentNames.addAll(expected);

    purgeCustomer();

    assertThat(noncurrentNames).noneMatch(name -> name.endsWith(".keys")).containsAll(expected);
  }

  @Test
  void purgeDeletesVersionsOfCollectedRolledBackCopy() {
    client.execute(
        "CREATE TABLE report (id bigint)",
        "BEGIN",
        "INSERT INTO report TABLE t",
        "ROLLBACK",
        COLLECT_ALL);
    assertThat(noncurrentNames).anyMatch(name -> name.endsWith(".parquet"));

    purgeCustomer();

    assertThat(noncurrentNames).isEmpty();
  }

  @Test
  void collectionWithoutRetentionDeletesVersionsOfTableDroppedAfterPurge() throws IOException {
    client.execute("CREATE TABLE staging AS TABLE t");
    List<String> originalNames =
        cluster.store.list(ObjectNames.DATA_PREFIX).stream()
            .map(ObjectStore.ObjectInfo::name)
            .toList();
    purgeCustomer();

    client.execute("DROP TABLE staging", COLLECT_ALL);

    assertThat(noncurrentNames).doesNotContainAnyElementsOf(originalNames);
  }

  @Test
  void rerunOfRestoreDeletesVersionsOfOlderBackup() throws IOException {
    ObjectStore newer = refuseOlderBackup();

    Restore.run(newer, restored, cluster.store, false);

    assertThat(restoredVersions).isEmpty();
  }

  @Test
  void rerunOfRestoreWithoutPermissionCanBeRepeated() throws IOException {
    ObjectStore newer = refuseOlderBackup();
    assertThatThrownBy(() -> Restore.run(newer, failVersionDeletion(0), cluster.store, false))
        .isInstanceOf(IOException.class);

    Restore.run(newer, restored, cluster.store, false);

    assertThat(restoredVersions).isEmpty();
  }

  /** Its last assertion is expected to fail, as an open bug. */
  @Test
  void rerunOfRestoreThatFailsAfterItsLastWriteKeepsVersions() throws IOException {
    ObjectStore newer = refuseOlderBackup();

    assertThatThrownBy(() -> Restore.run(newer, failVersionDeletion(1), cluster.store, false))
        .isInstanceOf(IOException.class);

    assertThatThrownBy(() -> Restore.run(newer, restored, cluster.store, false))
        .hasMessageContaining("holds a warehouse");
    assertThatThrownBy(() -> assertThat(restoredVersions).isEmpty())
        .isInstanceOf(AssertionError.class);
  }

  /** Leaves the files of an older backup in {@code restored}, and returns one after their purge. */
  private ObjectStore refuseOlderBackup() throws IOException {
    ObjectStore older = new MemoryObjectStore();
    Backup.run(cluster.store, older, false);
    client.execute("UPDATE t SET id = 1000003 WHERE id = 4000012");
    purgeCustomer();
    ObjectStore newer = new MemoryObjectStore();
    Backup.run(cluster.store, newer, false);
    assertThatThrownBy(() -> Restore.run(older, restored, cluster.store, false))
        .hasMessageContaining("Restore a newer backup");
    return newer;
  }

  private ObjectStore failVersionDeletion(int allowedCallCount) {
    AtomicInteger callCount = new AtomicInteger();
    return new ForwardingObjectStore(restored) {
      @Override
      public void deleteNoncurrentVersions(String prefix, Predicate<String> nameFilter)
          throws IOException {
        if (callCount.getAndIncrement() >= allowedCallCount) {
          throw new IOException("cannot delete the versions under " + prefix);
        }
        super.deleteNoncurrentVersions(prefix, nameFilter);
      }
    };
  }

  private static ObjectStore createVersionedStore(Set<String> noncurrentNames) {
    return new ForwardingObjectStore(new MemoryObjectStore()) {
      @Override
      public void delete(String name) throws IOException {
        super.delete(name);
        if (name.startsWith(ObjectNames.DATA_PREFIX)) {
          noncurrentNames.add(name);
        }
      }

      @Override
      public List<ObjectInfo> listNoncurrentVersions(String prefix) {
        return noncurrentNames.stream()
            .filter(name -> name.startsWith(prefix))
            .map(name -> new ObjectInfo(name, 1))
            .toList();
      }

      @Override
      public void deleteNoncurrentVersions(String prefix, Predicate<String> nameFilter) {
        noncurrentNames.removeIf(name -> name.startsWith(prefix) && nameFilter.test(name));
      }
    };
  }

  private void purgeCustomer() {
    client.execute("ERASE FROM t WHERE id = 1000003", "OPTIMIZE t PURGE", "VACUUM t");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
  }
}
