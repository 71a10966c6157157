package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.gc.PublicationLease;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A purge that cannot complete is not reported, and still removes every copy that it can. */
class ObstructedPurgeTest {
  private InProcessCluster cluster;
  private SqlClient client;
  private List<String> erasedFileNames;
  private String foreignPrefix;

  /** The table has more files than one group of parallel deletions. */
  @BeforeEach
  void rewriteErasedTable(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE t (id int, part int) WITH (erase_key = 'id', partitioning = 'part', auto_compaction = false)",
        "INSERT INTO t SELECT n % 2, n / 2 FROM generate_series(0, 139) n");
    long tableId =
        requireNonNull(cluster.getCommits().getFreshSnapshot().findTable("public", "t"))
            .getDefinition()
            .id();
    erasedFileNames = listNames(ObjectNames.getTablePrefix(tableId));
    foreignPrefix = PublicationLease.getLocation(tableId) + "/";
    cluster.store.put(foreignPrefix + "a.csv", List.of());
    cluster.store.put(foreignPrefix + "b.csv", List.of());
    client.execute("ERASE FROM t WHERE id = 1", "OPTIMIZE t PURGE");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.reset();
    cluster.close();
  }

  @Test
  void refusedDeletionKeepsOnlyItsObject() throws IOException {
    List<String> refusedNames = List.of(erasedFileNames.getFirst(), foreignPrefix + "a.csv");
    cluster.setInterceptor(
        call -> {
          if (call.methodName().equals("delete") && refusedNames.contains(call.objectName())) {
            throw new IOException("access denied");
          }
          return call.action().call();
        });

    assertThat(client.tryExecute("VACUUM t")).isEqualTo("58030");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("rewritten");
    assertThat(listRemainingCopies()).isEqualTo(refusedNames);
    assertThat(client.query("SELECT count(*) FROM system.queries WHERE query LIKE 'INSERT%'"))
        .isEqualTo("0");
    cluster.removeInterceptor();
    assertNextVacuumCompletesPurge();
  }

  /** A dropped table may have copied the erased rows, and no purge reaches a live one. */
  @ParameterizedTest
  @CsvSource({"TRUNCATE other, purged", "DROP TABLE other, rewritten"})
  void failedCollectionBlocksPurgeOnlyWithObjectOfDroppedTable(
      String removal, String expectedState) {
    client.execute("CREATE TABLE other AS SELECT generate_series(1, 100000) AS id");
    String refusedName =
        client.query("SELECT min(object_name) FROM system.files WHERE table_name = 'other'");
    client.execute(removal);
    cluster.setInterceptor(
        call -> {
          if (call.methodName().equals("delete") && call.objectName().equals(refusedName)) {
            throw new IOException("access denied");
          }
          return call.action().call();
        });
    assertThat(client.tryExecute("VACUUM RETAIN '0 seconds'")).isEqualTo("58030");

    String _ = client.tryExecute("VACUUM t");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo(expectedState);
  }

  @Test
  void refusedDeletionOfRolledBackCopyBlocksPurge() throws IOException {
    client.execute("VACUUM t", "CREATE TABLE other (id int) WITH (auto_compaction = false)");
    List<String> earlierNames = listNames("");
    client.execute(
        "BEGIN", "INSERT INTO other SELECT id + n FROM t, generate_series(0, 9999) n", "ROLLBACK");
    String refusedName =
        listNames("").stream()
            .filter(name -> name.endsWith(".parquet") && !earlierNames.contains(name))
            .findFirst()
            .orElseThrow();
    cluster.setInterceptor(
        call -> {
          if (call.methodName().equals("delete") && call.objectName().equals(refusedName)) {
            throw new IOException("access denied");
          }
          return call.action().call();
        });
    client.execute("INSERT INTO other VALUES (1)", "TRUNCATE other");
    String _ = client.tryExecute("VACUUM other RETAIN '0 seconds'");
    client.execute("ERASE FROM t WHERE id = 0", "OPTIMIZE t PURGE");

    assertThat(client.tryExecute("VACUUM t")).isEqualTo("58030");

    assertThat(client.query("SELECT state FROM system.erasures ORDER BY first_sequence"))
        .isEqualTo("purged, rewritten");
    cluster.removeInterceptor();
    client.execute("VACUUM t");
    assertThat(client.query("SELECT DISTINCT state FROM system.erasures")).isEqualTo("purged");
    assertThat(listNames("")).doesNotContain(refusedName);
  }

  @Test
  void silentNodeKeepsNoCopyInStore() throws IOException {
    cluster.killNode("worker-0");

    client.execute("VACUUM t");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("residual");
    assertThat(listRemainingCopies()).isEmpty();
    cluster.restartNodes();
    assertNextVacuumCompletesPurge();
  }

  @Test
  void failedEvictionKeepsNoCopyInStore() throws IOException {
    cluster.failListingOfNodes();

    assertThat(client.tryExecute("VACUUM t")).isEqualTo("58030");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("rewritten");
    assertThat(listRemainingCopies()).isEmpty();
    cluster.removeInterceptor();
    assertNextVacuumCompletesPurge();
  }

  private void assertNextVacuumCompletesPurge() throws IOException {
    client.execute("VACUUM t");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    assertThat(listRemainingCopies()).isEmpty();
  }

  private List<String> listRemainingCopies() throws IOException {
    return listNames("").stream()
        .filter(name -> erasedFileNames.contains(name) || name.startsWith(foreignPrefix))
        .toList();
  }

  private List<String> listNames(String prefix) throws IOException {
    return cluster.store.list(prefix).stream().map(ObjectStore.ObjectInfo::name).toList();
  }
}
