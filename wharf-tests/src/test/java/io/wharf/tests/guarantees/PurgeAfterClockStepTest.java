package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Environment;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.EntryBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long step of the clock makes a purge due an hour later, unless a deadline is still ahead. */
class PurgeAfterClockStepTest {
  private InProcessCluster cluster;
  private SqlClient client;
  private long erasureMillis;
  private long version;

  @BeforeEach
  void eraseRow(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory);
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE t WITH (erase_key = 'id', auto_compaction = false) AS SELECT generate_series(1, 3) AS id");
    version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute("ERASE FROM t WHERE id = 1");
    erasureMillis = cluster.getCommits().getFreshSnapshot().getTimestampMillis();
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {31, 365})
  void clockThatIsBrieflyAheadStartsNoPurge(int dayCount) throws IOException {
    long stepMillis = logEntryAfter(Duration.ofDays(dayCount));

    assertThat(purgeAt(stepMillis + Duration.ofMinutes(59).toMillis())).isEqualTo("open");
    assertThat(client.query("SELECT count(*) FROM t FOR VERSION AS OF " + version)).isEqualTo("2");
  }

  @Test
  void clockThatIsBrieflyAheadExpiresNoHistoryOfRewrittenBatch() throws IOException {
    assertThat(purgeAt(erasureMillis + Duration.ofDays(22).toMillis())).isEqualTo("rewritten");

    assertThat(purgeAt(logEntryAfter(Duration.ofDays(365)))).isEqualTo("rewritten");
    assertThat(client.query("SELECT count(*) FROM t FOR VERSION AS OF " + version)).isEqualTo("2");
  }

  @Test
  void purgeMeetsDeadlineThatCloselyFollowsStop() throws IOException {
    assertThat(purgeAt(logEntryAfter(Duration.ofDays(30).minusMinutes(10)))).isEqualTo("purged");
  }

  @Test
  void rewriteDoesNotWaitAfterStopThatEndsDaysBeforeDeadline() throws IOException {
    assertThat(purgeAt(logEntryAfter(Duration.ofDays(25)))).isEqualTo("rewritten");
  }

  @Test
  void purgeDoesNotWaitForEndOfStepThatClockHasUndone() throws IOException {
    long stepMillis = logEntryAfter(Duration.ofDays(30).plusHours(2));

    assertThat(purgeAt(stepMillis - Duration.ofHours(3).toMillis())).isEqualTo("purged");
  }

  @Test
  void purgeRunsAnHourAfterStopThatPassedDeadline() throws IOException {
    long stepMillis = logEntryAfter(Duration.ofDays(40));

    assertThat(purgeAt(stepMillis + Duration.ofHours(1).toMillis())).isEqualTo("purged");
  }

  /** Runs a round for the rewrite and one for the completion, and returns the batch's state. */
  private String purgeAt(long nowMillis) {
    cluster.getPurger().purgeIfDue(nowMillis);
    cluster.getPurger().purgeIfDue(nowMillis);
    return client.query("SELECT state FROM system.erasures");
  }

  /**
   * Logs two entries, the second {@code delay} after the ERASE, and returns its timestamp. The
   * first is a day after the ERASE, so that the nodes' real clock lies in no step and corrects
   * nothing.
   */
  private long logEntryAfter(Duration delay) throws IOException {
    logEntryAt(erasureMillis + Duration.ofDays(1).toMillis());
    logEntryAt(erasureMillis + delay.toMillis());
    return cluster.getCommits().getFreshSnapshot().getTimestampMillis();
  }

  private void logEntryAt(long millis) throws IOException {
    CommitLog log =
        CommitLog.open(
            Environment.createSteady(
                cluster.store, new Random(millis), () -> millis, Runnable::run),
            CommitLog.DEFAULT_HISTORY_BYTES);
    while (!log.append(
        new EntryBuilder(log, log.getLatest(), log.getLatest().getCommitter()).build())) {
      log.readToTail();
    }
  }
}
