package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.ObjectNames;
import io.wharf.table.Snapshot;
import io.wharf.table.gc.PublicationLease;
import io.wharf.table.model.ErasureBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The listings that complete the purges of dropped tables do not grow with their number. */
class ManyPendingPurgesTest {
  private static final int MAX_LISTING_COUNT = 40;

  private final AtomicInteger listingCount = new AtomicInteger();
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
    client = cluster.connect(0);
    client.execute("CREATE ERASE DOMAIN d AS bigint", "SET wharf.ignore_erasures = on");
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 20})
  void droppedTablesShareOneCompletion(int tableCount) {
    List<String> tableNames = createErasedTables(tableCount);
    cluster.setInterceptor(
        call -> {
          // The audits of purged batches depend on the time, so they are not counted.
          if (countTablesInState(ErasureBatch.State.REWRITTEN) > 0) {
            countListing(call);
          }
          return call.action().call();
        });

    client.execute("DROP TABLE " + String.join(", ", tableNames));
    purgeUntilCompleted(tableCount);

    assertThat(client.query("SELECT DISTINCT state FROM system.erasures")).isEqualTo("purged");
    assertThat(listingCount).hasValueBetween(1, MAX_LISTING_COUNT);
  }

  /** A later purge awaits the obstructed table, which may have copied its rows. */
  @Test
  void obstructedTableDoesNotBlockEarlierDrops() throws IOException {
    List<String> tableNames = createErasedTables(5);
    String refusedName = getLocationPrefix("t2") + "a.csv";
    cluster.store.put(refusedName, List.of());
    AtomicBoolean areAllDropped = new AtomicBoolean();
    cluster.setInterceptor(
        call -> {
          // No background round may complete a table before all are pending.
          if ((call.methodName().equals("delete") && call.objectName().equals(refusedName))
              || (call.methodName().equals("deleteNoncurrentVersions") && !areAllDropped.get())) {
            throw new IOException("access denied");
          }
          return call.action().call();
        });
    tableNames.forEach(name -> client.execute("DROP TABLE " + name));
    areAllDropped.set(true);

    purgeUntilCompleted(2);

    assertThat(client.query("SELECT state FROM system.erasures ORDER BY table_name"))
        .isEqualTo("purged, purged, rewritten, rewritten, rewritten");
    cluster.removeInterceptor();
    purgeUntilCompleted(tableNames.size());
    assertThat(cluster.store.list(refusedName)).isEmpty();
  }

  /** The audits of the purged batches may also list the location. */
  @Test
  void residualCopyChecksShareOneRemoval() {
    List<String> tableNames = createErasedTables(20);
    client.execute("CREATE TABLE other AS SELECT 1 AS id");
    String locationPrefix = getLocationPrefix("other");
    client.execute("DROP TABLE other", "DROP TABLE " + String.join(", ", tableNames));
    purgeUntilCompleted(tableNames.size());
    assertThat(client.query("SELECT DISTINCT state FROM system.erasures")).isEqualTo("residual");
    cluster.setInterceptor(
        call -> {
          if (call.methodName().equals("list") && call.objectName().equals(locationPrefix)) {
            listingCount.incrementAndGet();
          }
          return call.action().call();
        });

    Concurrency.waitUntil(
        "the deadline has expired the dropped table",
        () -> {
          cluster
              .getPurger()
              .purgeIfDue(System.currentTimeMillis() + Duration.ofDays(40).toMillis());
          return client.query("SELECT DISTINCT state FROM system.erasures").equals("purged");
        });

    assertThat(listingCount).hasValueBetween(1, 3);
  }

  private String getLocationPrefix(String tableName) {
    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    long tableId = requireNonNull(snapshot.findTable("public", tableName)).getDefinition().id();
    return PublicationLease.getLocation(tableId) + "/";
  }

  private List<String> createErasedTables(int tableCount) {
    List<String> tableNames =
        IntStream.range(0, tableCount).mapToObj(index -> "t" + index).toList();
    for (String name : tableNames) {
      client.execute(
          "CREATE TABLE %s WITH (erase_key = 'id', erase_domain = 'd') AS SELECT generate_series(1, 100) AS id"
              .formatted(name));
    }
    client.execute("ERASE FROM DOMAIN d WHERE VALUE = 42");
    return tableNames;
  }

  private void countListing(InProcessCluster.StoreCall call) {
    if ((call.methodName().startsWith("list")
            || call.methodName().equals("deleteNoncurrentVersions"))
        && (call.objectName().startsWith(ObjectNames.DATA_PREFIX)
            || call.objectName().startsWith("iceberg/"))) {
      listingCount.incrementAndGet();
    }
  }

  private void purgeUntilCompleted(int tableCount) {
    Concurrency.waitUntil(
        tableCount + " tables are purged",
        () -> {
          cluster.getPurger().purgeIfDue(System.currentTimeMillis());
          return countTablesInState(ErasureBatch.State.PURGED) >= tableCount;
        });
  }

  private long countTablesInState(ErasureBatch.State state) {
    return cluster.getCommits().getLastKnownSnapshot().getErasures().values().stream()
        .filter(batches -> batches.getLast().state() == state)
        .count();
  }
}
