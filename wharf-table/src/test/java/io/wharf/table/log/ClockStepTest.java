package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.table.Snapshot;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.model.Change;
import io.wharf.table.model.ErasureBatch;
import io.wharf.table.model.LogTime;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A timestamp selects the true version or fails with 72000, and no wall clock expires history. */
class ClockStepTest {
  private static final Duration YEAR = Duration.ofDays(365);
  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration HOUR = Duration.ofHours(1);

  private TestNode node;
  private long deletedCount;

  @BeforeEach
  void createTable() throws IOException {
    node = TestNode.create(100);
  }

  @Test
  void countsRunningTimeOnceAcrossCommittersAndRestarts() throws IOException {
    TestNode first = node;
    TestNode second = node.startPeer();
    deleteAfter(HOUR);
    node.clockMillis.addAndGet(HOUR.toMillis());
    second.log.readToTail();
    node = second;
    deleteAfter(HOUR);
    assertThat(getRunningTime()).isEqualTo(Duration.ofHours(2));

    first.log.readToTail();
    node = first;
    setClockError(YEAR);
    deleteAfter(HOUR);
    assertThat(getRunningTime()).isEqualTo(Duration.ofHours(3));

    restartAfter(YEAR, Duration.ZERO);
    deleteAfter(HOUR);
    assertThat(getRunningTime()).isEqualTo(Duration.ofHours(4));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clockThatIsAheadExpiresNoHistory(boolean restarts) throws IOException {
    List<Long> sequences = new ArrayList<>();
    for (int day = 0; day < 10; day++) {
      deleteAfter(DAY);
      sequences.add(node.log.getLatest().getSequence());
    }
    changeClock(restarts, YEAR);

    for (int hour = 0; hour < 3; hour++) {
      node.collect(GarbageCollector.DEFAULT_RETENTION, false);
      deleteAfter(HOUR);
    }

    assertThat(getOldestSequence()).isEqualTo(sequences.get(2));
  }

  @Test
  void historyOfIdleWarehouseExpiresAfterRetentionUnderClockThatIsBehind() throws IOException {
    deleteAfter(YEAR);
    long sequence = node.log.getLatest().getSequence();
    restartAfter(DAY, Duration.ofDays(-100));

    for (int hour = 0; hour < 7 * 24; hour++) {
      assertThat(getOldestSequence()).isLessThan(sequence);
      node.clockMillis.addAndGet(HOUR.toMillis());
      node.collector.collectExpired(GarbageCollector.DEFAULT_RETENTION);
    }

    assertThat(getOldestSequence()).isEqualTo(sequence);
  }

  @Test
  void idleCommitterLogsEachHourAndEachStep() {
    deleteAfter(YEAR);
    node.clockMillis.addAndGet(HOUR.toMillis() - 1);
    assertThat(node.log.getClock().needsEntry()).isFalse();
    node.clockMillis.incrementAndGet();

    for (int errorDays : new int[] {0, -8, 0, 8}) {
      setClockError(Duration.ofDays(errorDays));
      assertThat(node.log.getClock().needsEntry()).isTrue();
      deleteAfter(Duration.ZERO);
      assertThat(node.log.getClock().needsEntry()).isFalse();
    }
  }

  @Test
  void purgeIsDueByRunningTimeWhileLogIsAhead() throws IOException {
    setClockError(YEAR);
    node.commitOrThrow(node.prepareChanges(Change.Erase.of(TABLE_ID, 1)));
    restartAfter(Duration.ZERO, Duration.ZERO);

    Instant now = deleteAfter(Duration.ofDays(30));

    Snapshot snapshot = node.log.getLatest();
    ErasureBatch batch = snapshot.getErasures(TABLE_ID).getFirst();
    assertThat(snapshot.getPurgeMillis(TABLE_ID, batch, now.toEpochMilli()))
        .isEqualTo(batch.getDeadlineMillis(node.getTable().getDefinition()));
  }

  @Test
  void deletedRowsAreDueByRunningTimeWhileLogIsAhead() {
    setClockError(YEAR);
    deleteAfter(HOUR);
    setClockError(Duration.ZERO);

    deleteAfter(Duration.ofDays(29));
    assertThat(node.getTable().listFilesToPurge(node.log.getLatest().getTimestampMillis()))
        .isEmpty();
    deleteAfter(DAY);
    assertThat(node.getTable().listFilesToPurge(node.log.getLatest().getTimestampMillis()))
        .hasSize(1);
  }

  /** Each list holds the clock's errors, in hours, at consecutive commits. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "8760",
        "-192",
        "-192 0 -216",
        "-120 -240",
        "-192 -1",
        "8760 0 -192",
        "720 1440",
        "720 732",
        "720 745",
        "36 72",
        "25 50 75",
        "-192 -96",
        "-72 -36",
        "-96 -72 -48 -24",
        "48 0 48 0 48"
      })
  void refusesTimesBeforeLastStepAndSelectsLaterOnes(String errorHours) throws IOException {
    for (boolean restarts : new boolean[] {false, true}) {
      List<Instant> times = new ArrayList<>(List.of(deleteAfter(YEAR)));
      for (String hours : errorHours.split(" ", -1)) {
        changeClock(restarts, Duration.ofHours(Long.parseLong(hours)));
        times.add(deleteAfter(Duration.ofMinutes(1)));
      }
      changeClock(restarts, Duration.ZERO);
      times.add(deleteAfter(Duration.ofMinutes(1)).minusMillis(1));
      times.forEach(this::assertRefused);

      restartAfter(YEAR.plus(DAY), Duration.ZERO);
      Instant later = deleteAfter(HOUR);
      long firstId = deletedCount + 1;
      deleteAfter(Duration.ofDays(3));

      times.forEach(this::assertRefused);
      assertFirstId(later, firstId);
      assertFirstId(later.plus(DAY), firstId);
      node.collect(Duration.ZERO, false);
      times.forEach(this::assertRefused);
    }
  }

  @Test
  void resetEndsFutureTimestampsAndDeadlines() throws IOException {
    Instant beforeStep = deleteAfter(HOUR);
    setClockError(YEAR);
    node.commitOrThrow(node.prepareDelete(Filter.ofId(100)));
    node.commitOrThrow(node.prepareInsert(createRows(100, 100)));
    node.commitOrThrow(node.prepareChanges(Change.Erase.of(TABLE_ID, 1)));
    setClockError(Duration.ZERO);
    node.commitOrThrow(node.prepareChanges(new Change.ResetClock()));
    restartAfter(HOUR, Duration.ZERO);

    Instant reset = deleteAfter(HOUR);
    long resetSequence = node.log.getLatest().getSequence();
    Instant last = deleteAfter(HOUR);

    assertRefused(beforeStep);
    assertRefused(reset.minusMillis(1));
    assertFirstId(reset.plusSeconds(1), 3);
    assertFirstId(last, 4);
    assertThat(node.log.getLatest().getErasures(TABLE_ID).getFirst().firstMillis())
        .isEqualTo(reset.toEpochMilli());
    assertThat(node.getTable().listFilesToPurge(reset.plus(Duration.ofDays(30)).toEpochMilli()))
        .hasSize(2);
    node.collect(Duration.ofMinutes(30), false);
    assertThat(getOldestSequence()).isEqualTo(resetSequence);
  }

  @Test
  void smallStepsAddUp() throws IOException {
    Instant time = deleteAfter(HOUR);
    setClockError(Duration.ofMinutes(10));
    deleteAfter(HOUR);
    assertFirstId(time, 2);

    setClockError(Duration.ofMinutes(20));
    deleteAfter(HOUR);
    node.clockMillis.addAndGet(HOUR.toMillis());

    assertRefused(time);
  }

  @Test
  void detectsNewCommitterWhoseClockIsAhead() throws IOException {
    TestNode peer = node.startPeer();
    peer.clockErrorMillis.set(HOUR.toMillis());
    Instant time = deleteAfter(Duration.ofMinutes(1));
    peer.log.readToTail();
    node = peer;
    deleteAfter(Duration.ofMinutes(1));
    node.clockMillis.addAndGet(DAY.toMillis());

    assertRefused(time.plusSeconds(120));
  }

  @Test
  void skewAndStopsRefuseNoTime() throws IOException {
    Instant time = deleteAfter(Duration.ofDays(3));
    setClockError(LogTime.MAX_SKEW.negated());
    deleteAfter(HOUR);
    restartAfter(YEAR, Duration.ZERO);
    deleteAfter(HOUR);

    assertFirstId(time.minus(HOUR), 1);
    assertFirstId(time, 2);
    assertFirstId(time.plus(DAY), 3);
  }

  /** Whenever the clock is right, a lookup gives the version of that real time, or 72000. */
  @Test
  void randomStepsSelectNoWrongVersion() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    TreeMap<Long, Long> sequencesByMillis = new TreeMap<>();
    long startMillis = deleteAfter(YEAR).toEpochMilli();
    sequencesByMillis.put(startMillis, node.log.getLatest().getSequence());
    int answerCount = 0;
    for (int index = 0; index < 2000; index++) {
      long nowMillis = node.clockMillis.addAndGet(random.nextLong(1, HOUR.toMillis()));
      if (random.nextInt(10) == 0) {
        setClockError(Duration.ofMinutes(random.nextBoolean() ? 0 : 40 * random.nextLong(-9, 10)));
      }
      node.commitOrThrow(node.prepareChanges(new Change.CreateSchema("s" + index)));
      sequencesByMillis.put(nowMillis, node.log.getLatest().getSequence());
      long millis = Math.max(startMillis, nowMillis - random.nextLong(6 * HOUR.toMillis()));
      if (node.clockErrorMillis.get() == 0) {
        try {
          assertThat(node.log.findSequenceAt(Instant.ofEpochMilli(millis)))
              .isEqualTo(sequencesByMillis.floorEntry(millis).getValue());
          answerCount++;
        } catch (WharfException e) {
          assertThat(e.getSqlState()).isEqualTo(SqlState.SNAPSHOT_TOO_OLD);
        }
      }
    }
    assertThat(answerCount).isGreaterThan(300);
  }

  private void setClockError(Duration error) {
    node.clockErrorMillis.set(error.toMillis());
  }

  private void changeClock(boolean restarts, Duration error) throws IOException {
    if (restarts) {
      restartAfter(Duration.ZERO, error);
    } else {
      setClockError(error);
    }
  }

  /** Also checks that replay and a checkpoint give the same times. */
  private void restartAfter(Duration stop, Duration clockError) throws IOException {
    LogTime expected = node.log.getLatest().getTime();
    assertThat(node.startPeer().log.getLatest().getTime()).isEqualTo(expected);
    node.log.getLogStore().writeCheckpoint(node.log.getLatest());
    node.clockMillis.addAndGet(stop.toMillis());
    node = node.startPeer();
    setClockError(clockError);
    assertThat(node.log.getLatest().getTime()).isEqualTo(expected);
  }

  /** Deletes the first row, and returns the real time. */
  private Instant deleteAfter(Duration delay) {
    long nowMillis = node.clockMillis.addAndGet(delay.toMillis());
    node.commitOrThrow(node.prepareDelete(Filter.ofId(++deletedCount)));
    return Instant.ofEpochMilli(nowMillis);
  }

  private Duration getRunningTime() {
    return Duration.ofMillis(node.log.getLatest().getRunningMillis());
  }

  private long getOldestSequence() {
    return node.log.getLatest().getWarehouseWatermark().snapshotSequence();
  }

  private void assertFirstId(Instant time, long expectedId) throws IOException {
    assertThat(node.engine.readTable(node.startPeer().log.loadSnapshot(time), TABLE_ID))
        .isEqualTo(createRows(expectedId, 100));
  }

  private void assertRefused(Instant time) {
    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> node.startPeer().log.loadSnapshot(time));
  }
}
