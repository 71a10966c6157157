package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A statement whose validation cannot keep up with other writers makes them wait. */
class SlowValidationTest extends InProcessClusterTest {
  /** Longer than the committer waits for any check. */
  private static final Duration READ_DELAY = Duration.ofMillis(1200);

  /** The bounds of each file include the statement's key. */
  private static final String INSERT = "INSERT INTO t VALUES (0, 0), (1000, 0)";

  @ParameterizedTest
  @CsvSource({"READ COMMITTED, false, 00000, 1", "SERIALIZABLE, true, 40001, 0"})
  void onlyATrueConflictFails(
      String isolationLevel, boolean hasConflict, String sqlState, String expectedSum) {
    createTable(3);
    first.execute("BEGIN ISOLATION LEVEL " + isolationLevel, "UPDATE t SET v = 1 WHERE id = 2");
    second.execute("SET lock_timeout = 1", INSERT);
    Set<String> readNames = ConcurrentHashMap.newKeySet();
    AtomicInteger blockedCount = new AtomicInteger();
    cluster.setInterceptor(
        call -> {
          if (isValidationRead(call)) {
            synchronized (readNames) {
              if (readNames.add(call.objectName())
                  && blockedCount.get() == 0
                  && !second.tryExecute(INSERT).equals(SUCCESS)
                  && blockedCount.incrementAndGet() == 1
                  && hasConflict) {
                insertConflictingRow();
              }
            }
            Thread.sleep(READ_DELAY);
          }
          return call.action().call();
        });

    assertThat(first.tryExecute("COMMIT")).isEqualTo(sqlState);

    cluster.removeInterceptor();
    assertThat(blockedCount).as("inserts that met the reservation").hasPositiveValue();
    assertDurableResult("SELECT sum(v) FROM t", expectedSum);
  }

  @Test
  void validationThatBlocksWritersTooLongFailsAndItsRetryReservesTheTable() {
    String update = "UPDATE t SET v = 1 WHERE id = 2";
    createTable(3);
    first.execute("BEGIN", update);
    second.execute("SET lock_timeout = 1", INSERT);
    Set<String> readNames = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> commitEnd = new CompletableFuture<>();
    cluster.setInterceptor(
        call -> {
          if (isValidationRead(call)) {
            synchronized (readNames) {
              if (readNames.add(call.objectName())) {
                String _ = second.tryExecute(INSERT);
              }
            }
            Thread.sleep(READ_DELAY);
            if (!cluster.getCommits().getLastKnownSnapshot().getReservations().isEmpty()) {
              commitEnd.join();
            }
          }
          return call.action().call();
        });

    String sqlState = first.tryExecute("COMMIT");
    cluster.removeInterceptor();
    commitEnd.complete(null);

    assertThat(sqlState).isEqualTo("40001");
    first.execute("BEGIN", "SET LOCAL wharf.reservation_idle_timeout = '1min'", update);
    assertThat(second.tryExecute(INSERT)).isEqualTo("55P03");
    first.execute("COMMIT");
  }

  private static boolean isValidationRead(InProcessCluster.StoreCall call) {
    return call.nodeName().startsWith("coordinator")
        && Set.of("get", "readRange").contains(call.methodName())
        && call.objectName().endsWith(".parquet");
  }

  private void insertConflictingRow() {
    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    Change release = new Change.Release(snapshot.getReservations().getLast().ownerId());
    cluster
        .getCommits()
        .commit(CommitRequest.of(snapshot.getSequence(), "RELEASE", release), Duration.ZERO);
    second.execute("INSERT INTO t VALUES (2, 0)");
  }
}
