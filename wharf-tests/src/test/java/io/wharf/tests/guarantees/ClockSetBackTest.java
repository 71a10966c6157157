package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.table.Snapshot;
import io.wharf.table.format.Envelope;
import io.wharf.table.format.Stored;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.EntryBuilder;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ClockSetBackTest extends InProcessClusterTest {
  @Test
  void refusesTimeBeforeBackwardTimestampOfFormatThree() throws IOException {
    createTable(3);
    long sequence = cluster.getCommits().getFreshSnapshot().getSequence();
    long insertMillis = cluster.getCommits().getFreshSnapshot().getTimestampMillis();
    Concurrency.waitUntil(
        "the clock has advanced", () -> System.currentTimeMillis() > insertMillis);
    first.execute("DELETE FROM t");

    logEntryBehindByDays(8);

    assertThat(
            first.tryExecute(
                "SELECT count(*) FROM t FOR TIMESTAMP AS OF '%s'"
                    .formatted(Instant.ofEpochMilli(insertMillis))))
        .isEqualTo("72000");
    assertThat(first.query("SELECT count(*) FROM t FOR VERSION AS OF " + sequence)).isEqualTo("3");
  }

  @Test
  void resetClockEndsRefusalsAfterLogWasAhead() throws IOException {
    createTable(3);
    logEntryBehindByDays(-365);
    String query = "SELECT count(*) FROM t FOR TIMESTAMP AS OF '%s'";
    first.execute("DELETE FROM t WHERE id = 1");
    Instant beforeReset = Instant.now().minusMillis(1);
    assertThat(first.tryExecute(query.formatted(beforeReset))).isEqualTo("72000");

    second.execute("ALTER SYSTEM RESET CLOCK");
    long resetMillis = System.currentTimeMillis();
    Concurrency.waitUntil("the clock has advanced", () -> System.currentTimeMillis() > resetMillis);
    first.execute("DELETE FROM t");

    assertThat(first.query(query.formatted(Instant.ofEpochMilli(resetMillis)))).isEqualTo("2");
    assertThat(first.tryExecute(query.formatted(beforeReset))).isEqualTo("72000");
  }

  @Test
  void resetClockNeedsSuperuserAndNoTransactionBlock() {
    first.execute("BEGIN");
    assertThat(first.tryExecute("ALTER SYSTEM RESET CLOCK")).isEqualTo("25001");
    first.execute("ROLLBACK", "CREATE ROLE analyst", "SET ROLE analyst");
    assertThat(first.tryExecute("ALTER SYSTEM RESET CLOCK")).isEqualTo("42501");
    first.execute("RESET ROLE");
  }

  @Test
  void committerLogsReturnOfClock() throws IOException {
    createTable(3);
    long millis = cluster.getCommits().getFreshSnapshot().getTimestampMillis();

    logEntryBehindByDays(8);

    Concurrency.waitUntil(
        "an entry has the right time",
        () -> cluster.getCommits().getFreshSnapshot().getTimestampMillis() >= millis);
  }

  private void logEntryBehindByDays(int dayCount) throws IOException {
    CommitLog log = StoreAudit.openLog(cluster.store);
    Snapshot previous = log.getLatest();
    String name = StoreAudit.getSlotName(cluster.store, previous.getSequence() + 1);
    byte[] bytes = new EntryBuilder(log, previous, previous.getCommitter()).build().bytes();
    Stored.Entry entry =
        Envelope.ENTRY.unwrap(name, bytes, Stored.Entry.parser()).toBuilder()
            .setTimestampMillis(
                previous.getTimestampMillis() - Duration.ofDays(dayCount).toMillis())
            .build();
    CompletableFuture<Void> applied = new CompletableFuture<>();
    cluster.getCommits().addListener(_ -> applied.complete(null));
    assertThat(cluster.store.putIfAbsent(name, Envelope.ENTRY.wrap(entry))).isTrue();
    applied.join();
  }
}
