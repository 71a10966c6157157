package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import io.wharf.tests.guarantees.InProcessCluster.Pause;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long UPDATE or DELETE lets other writers add rows, and then changes those too. */
class TwoPassChangeTest extends InProcessClusterTest {
  private static final int ROW_COUNT = 1_000_000;
  private static final String UPDATE = "UPDATE t SET v = v + 1 WHERE id % 1000 = 1";

  @BeforeEach
  void createLongTable() {
    first.execute(
        "CREATE TABLE t (id integer, v integer) WITH (auto_compaction = false)",
        "INSERT INTO t SELECT id, 0 FROM generate_series(1, %d) id".formatted(ROW_COUNT));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updatesEachRowOnceThatWasAddedMeanwhile(boolean compacts) {
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<Long> update =
        CompletableFuture.supplyAsync(() -> first.execute(UPDATE), Thread::startVirtualThread);
    pause.awaitCall();

    second.execute(
        "SET lock_timeout = 1",
        "INSERT INTO t VALUES (2000001, 10), (2000002, 10)",
        "UPDATE t SET id = 3000001 WHERE id = 2");
    assertThat(second.tryExecute("DELETE FROM t WHERE id = 1001")).isEqualTo("55P03");
    if (compacts) {
      second.execute("OPTIMIZE t");
    }
    pause.resume();

    assertThat(update.join()).isEqualTo(1002);
    assertDurableResult(
        "SELECT v, count(*) FROM t WHERE v > 0 GROUP BY 1 ORDER BY 1", "1 1001, 10 1, 11 1");
  }

  @Test
  void deletesRowsThatWereAddedMeanwhile() {
    Pause pause = cluster.pauseNextCall(call -> call.writes(".puffin"));
    CompletableFuture<String> delete = first.startExecution("DELETE FROM t WHERE id % 2 = 1");
    pause.awaitCall();

    second.execute("SET lock_timeout = 1", "INSERT INTO t VALUES (1, 1), (2, 1)");
    pause.resume();

    assertThat(delete.join()).isEqualTo(SqlClient.SUCCESS);
    assertDurableResult("SELECT id % 2, count(*), sum(v) FROM t GROUP BY 1", "0 500001 1");
  }

  @Test
  void insertWaitsFromTheSecondPassUntilTheCommit() {
    first.execute("BEGIN", UPDATE);
    // The reservation of an idle transaction would expire.
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> insert = first.startExecution("INSERT INTO t VALUES (0, 0)");
    pause.awaitCall();

    second.execute("SET lock_timeout = 1", "INSERT INTO t VALUES (2, 0)");
    assertThat(second.tryExecute("INSERT INTO t VALUES (1, 0)")).isEqualTo("55P03");
    pause.resume();

    assertThat(insert.join()).isEqualTo(SqlClient.SUCCESS);
    first.execute("COMMIT");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "1000002 1000");
  }

  @ParameterizedTest
  @ValueSource(strings = {" AND random() < 2", " RETURNING id", " AND v <= (SELECT max(v) FROM t)"})
  void statementThatNeedsOnePassAdmitsNoRow(String suffix) {
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> update = first.startExecution(UPDATE + suffix);
    pause.awaitCall();

    second.execute("SET lock_timeout = 1");
    assertThat(second.tryExecute("INSERT INTO t VALUES (1, 0)")).isEqualTo("55P03");
    pause.resume();

    assertThat(update.join()).isEqualTo(SqlClient.SUCCESS);
  }

  @Test
  void removalOfAChangedRowConflictsAfterTheReservationIsLost() {
    Pause pause = cluster.pauseNextCall(call -> call.writes(".parquet"));
    CompletableFuture<String> update = first.startExecution(UPDATE);
    pause.awaitCall();

    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    Change release = new Change.Release(snapshot.getReservations().getLast().ownerId());
    cluster
        .getCommits()
        .commit(CommitRequest.of(snapshot.getSequence(), "RELEASE", release), Duration.ZERO);
    second.execute("DELETE FROM t WHERE id = 1001");
    pause.resume();

    assertThat(update.join()).isEqualTo("40001");
    assertDurableResult("SELECT count(*), sum(v) FROM t", "999999 0");
  }
}
