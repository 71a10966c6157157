package io.wharf.table.log;

import static io.wharf.table.testing.TestNode.TABLE_ID;
import static io.wharf.table.testing.TestNode.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.table.commit.Transaction;
import io.wharf.table.gc.GarbageCollector;
import io.wharf.table.model.Change;
import io.wharf.table.model.IdempotencyKey;
import io.wharf.table.testing.Filter;
import io.wharf.table.testing.Row;
import io.wharf.table.testing.TestNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A clock that was far ahead is corrected, and one that is set back has no effect. */
class ClockCorrectionTest {
  private static final Duration YEAR = Duration.ofDays(365);
  private static final Duration HOUR = Duration.ofHours(1);

  private TestNode node;

  @BeforeEach
  void createTable() throws IOException {
    node = TestNode.create(100);
  }

  @Test
  void timeTravelAndRetentionFollowTheCorrectedClock() throws IOException {
    Instant beforeJump = deleteAfter(HOUR, 1);
    for (int id = 2; id <= 9; id++) {
      deleteAfter(id == 2 ? YEAR : Duration.ZERO, id);
    }
    node.log.getLogStore().writeCheckpoint(node.log.getLatest());
    node = node.startPeer();
    Instant correction = deleteAfter(HOUR.minus(YEAR), 10);
    long correctionSequence = node.log.getLatest().getSequence();
    Instant last = deleteAfter(HOUR, 11);

    assertThat(readRowsAt(beforeJump.plusSeconds(1))).isEqualTo(createRows(2, 100));
    assertThat(readRowsAt(correction.plusSeconds(1))).isEqualTo(createRows(11, 100));
    assertThat(readRowsAt(last)).isEqualTo(createRows(12, 100));
    node.collect(Duration.ofMinutes(30), false);
    assertThat(node.log.getLatest().getWarehouseWatermark().snapshotSequence())
        .isEqualTo(correctionSequence);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void collectionUnderClockThatIsAheadAgesHistoryByOneDay(boolean commitsFirst) throws IOException {
    Instant[] times = new Instant[11];
    for (int day = 1; day <= 10; day++) {
      times[day] = deleteAfter(Duration.ofDays(1), day);
    }
    node.clockMillis.addAndGet(YEAR.toMillis());
    if (commitsFirst) {
      deleteAfter(Duration.ZERO, 11);
    }

    for (int hour = 0; hour < 3; hour++) {
      node.collect(GarbageCollector.DEFAULT_RETENTION, false);
      node.clockMillis.addAndGet(HOUR.toMillis());
    }
    deleteAfter(YEAR.negated(), 12);

    assertThat(readRowsAt(times[4])).isEqualTo(createRows(5, 100));
    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(times[3]));
  }

  @Test
  void historyOfIdleWarehouseExpires() throws IOException {
    deleteAfter(HOUR, 1);
    long sequence = node.log.getLatest().getSequence();
    node.clockMillis.addAndGet(YEAR.toMillis());

    for (int hour = 0; hour < 7 * 24; hour++) {
      node.collector.collectExpired(GarbageCollector.DEFAULT_RETENTION);
      node.clockMillis.addAndGet(HOUR.toMillis());
    }

    assertThat(node.log.getLatest().getWarehouseWatermark().snapshotSequence())
        .isGreaterThanOrEqualTo(sequence);
  }

  @Test
  void purgeDeadlinesCountFromTheCorrection() {
    deleteAfter(YEAR, 1);
    node.commitOrThrow(node.prepareChanges(Change.Erase.of(TABLE_ID, 1)));
    Instant correction = deleteAfter(HOUR.minus(YEAR), 2);

    assertThat(node.log.getLatest().getErasures(TABLE_ID).getFirst().firstMillis())
        .isEqualTo(correction.toEpochMilli());
    assertThat(
            node.getTable().listFilesToPurge(correction.plus(Duration.ofDays(30)).toEpochMilli()))
        .hasSize(1);
  }

  @Test
  void clockThatIsSetBackAgesNoHistory() {
    Instant last = Instant.EPOCH;
    for (int id = 1; id <= 10; id++) {
      last = deleteAfter(Duration.ofHours(20), id);
    }

    deleteAfter(Duration.ofDays(-8), 11);

    assertThat(node.log.getLatest().getTimestampMillis()).isEqualTo(last.toEpochMilli());
  }

  /** The wrong time lies in an idle period, so it looks like a correction. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void clockThatWasBehindChangesNoPastVersion(int errorCount) throws IOException {
    Instant idleStart = deleteAfter(HOUR, 1);
    Instant idleEnd = deleteAfter(Duration.ofDays(30), 2);
    long sequence = node.log.getLatest().getSequence();
    deleteAfter(Duration.ofMinutes(1), 3);
    for (int index = 0; index < errorCount; index++) {
      Duration error = Duration.ofDays(8 + index);
      deleteAfter(error.negated(), 4 + 2 * index);
      node.clockMillis.addAndGet(error.plusMinutes(1).toMillis());
      assertThat(readRowsAt(idleEnd.plusSeconds(1))).isEqualTo(createRows(3, 100));
      deleteAfter(Duration.ZERO, 5 + 2 * index);
    }

    assertThat(readRowsAt(idleEnd.plusSeconds(1))).isEqualTo(createRows(3, 100));
    assertThat(readRowsAt(idleStart.plusSeconds(1))).isEqualTo(createRows(2, 100));
    // The clock may also have been ahead, and the cluster stopped after the correction.
    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(idleEnd.minus(HOUR)));
    node.collect(HOUR, false);
    assertThat(node.log.getLatest().getWarehouseWatermark().snapshotSequence())
        .isLessThan(sequence);
  }

  @Test
  void clockThatIsSetBackTwiceChangesNoPastVersion() throws IOException {
    Instant time = deleteAfter(Duration.ofDays(30), 1).plusSeconds(1);
    deleteAfter(HOUR, 2);
    deleteAfter(Duration.ofDays(-5), 3);
    deleteAfter(Duration.ofDays(-5), 4);
    deleteAfter(Duration.ofDays(10).plusMinutes(1), 5);

    assertThat(readRowsAt(time)).isEqualTo(createRows(2, 100));
  }

  @Test
  void refusesTimeThatClockHasShownTwice() throws IOException {
    Instant earlier = deleteAfter(Duration.ofDays(30), 1);
    Instant repeated = deleteAfter(Duration.ofHours(5), 2).plusSeconds(1);
    deleteAfter(Duration.ofMinutes(1), 3);
    deleteAfter(Duration.ofDays(-8), 4);
    deleteAfter(Duration.ofDays(8).minus(HOUR), 5);
    Instant last = deleteAfter(HOUR.plusMinutes(1), 6);

    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(repeated));
    assertThat(readRowsAt(earlier.plusSeconds(1))).isEqualTo(createRows(2, 100));
    assertThat(readRowsAt(last)).isEqualTo(createRows(7, 100));
  }

  @Test
  void refusesTimeThatMayPrecedeCommitsOfClockThatWasBehind() {
    Instant time = deleteAfter(Duration.ofDays(30), 1).plusSeconds(1);
    deleteAfter(HOUR.minusDays(8), 2);
    deleteAfter(HOUR.plusDays(8), 3);

    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(time));
  }

  @Test
  void refusesTimeWithinStopThatIsShorterThanEarlierError() throws IOException {
    Instant time = deleteAfter(Duration.ofDays(30), 1).plusSeconds(1);
    deleteAfter(HOUR, 2);
    Instant beforeStop = deleteAfter(Duration.ofDays(-30), 3);
    for (int id = 4; id <= 32; id++) {
      deleteAfter(Duration.ofDays(1), id);
    }
    deleteAfter(Duration.ofDays(2), 33);

    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(time));
    assertThat(readRowsAt(beforeStop.plus(HOUR))).isEqualTo(createRows(4, 100));
  }

  @Test
  void refusesExpiredTimeIfClockOfOldestVersionWasBehind() throws IOException {
    Instant expired = deleteAfter(Duration.ofDays(30), 1);
    deleteAfter(HOUR, 2);
    Instant wrong = deleteAfter(Duration.ofDays(-8), 3);
    long sequence = node.log.getLatest().getSequence();
    Instant returned = deleteAfter(Duration.ofDays(8).plus(HOUR), 4);
    deleteAfter(HOUR, 5);
    node.collect(Duration.ofMinutes(90), false);
    assertThat(node.log.getLatest().getWarehouseWatermark().snapshotSequence()).isEqualTo(sequence);

    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(expired));
    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(wrong));
    assertThat(readRowsAt(returned)).isEqualTo(createRows(5, 100));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 10})
  void refusesTimeWithinStopThatPrecedesTwoErrors(int stopDays) {
    deleteAfter(Duration.ofDays(30), 1);
    Instant time = deleteAfter(Duration.ofDays(stopDays), 2).minus(HOUR);
    deleteAfter(YEAR, 3);
    deleteAfter(HOUR.minus(YEAR), 4);
    deleteAfter(Duration.ofDays(-8), 5);
    deleteAfter(HOUR.plusDays(8), 6);

    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(time));
  }

  @Test
  void idlePeriodAfterCorrectionIsNotAmbiguous() throws IOException {
    deleteAfter(YEAR, 1);
    Instant correction = deleteAfter(HOUR.minus(YEAR), 2);
    deleteAfter(Duration.ofDays(3), 3);
    Instant now = Instant.ofEpochMilli(node.clockMillis.addAndGet(Duration.ofDays(3).toMillis()));

    assertThat(readRowsAt(correction.plus(HOUR))).isEqualTo(createRows(3, 100));
    assertThat(readRowsAt(now)).isEqualTo(createRows(4, 100));
  }

  @Test
  void clockThatWentAheadInTwoStepsIsCorrected() throws IOException {
    deleteAfter(HOUR, 1);
    deleteAfter(Duration.ofDays(30), 2);
    deleteAfter(Duration.ofDays(30), 3);

    Instant correction = deleteAfter(HOUR.minusDays(60), 4);

    assertThat(node.log.getLatest().getTimestampMillis()).isEqualTo(node.clockMillis.get());
    assertThat(readRowsAt(correction)).isEqualTo(createRows(5, 100));
  }

  @ParameterizedTest
  @CsvSource({"720, 12", "720, 25", "720, 36", "36, 36"})
  void clockThatWentAheadAgainByShortStepIsCorrected(int firstHours, int secondHours)
      throws IOException {
    deleteAfter(HOUR, 1);
    deleteAfter(Duration.ofHours(firstHours), 2);
    deleteAfter(Duration.ofHours(secondHours), 3);

    Instant correction = deleteAfter(HOUR.minusHours(firstHours + secondHours), 4);

    assertThat(readRowsAt(correction)).isEqualTo(createRows(5, 100));
  }

  /** The steps are as long as those of an idle committer, so no correction follows. */
  @Test
  void refusesSkippedTimeWhileLogIsAheadOfClock() throws IOException {
    Instant beforeError = deleteAfter(HOUR, 1);
    for (int id = 2; id <= 4; id++) {
      deleteAfter(Duration.ofHours(25), id);
    }

    Instant now = deleteAfter(HOUR.minusHours(75), 5);

    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(now));
    assertThat(readRowsAt(beforeError)).isEqualTo(createRows(2, 100));
  }

  @Test
  void clockSkewRefusesNoTimeOfIdlePeriod() throws IOException {
    Instant idleEnd = deleteAfter(Duration.ofDays(3), 1);
    node.clockMillis.addAndGet(-Duration.ofMinutes(1).toMillis());

    assertThat(readRowsAt(idleEnd.minus(HOUR))).isEqualTo(createRows(1, 100));
  }

  @ParameterizedTest
  @CsvSource({"96, 96", "36, 36"})
  void refusesExpiredTimeIfClockOfOldestVersionReturnedInTwoSteps(int firstHours, int secondHours)
      throws IOException {
    Instant expired = deleteAfter(Duration.ofDays(30), 1).minusSeconds(1);
    deleteAfter(Duration.ofHours(-firstHours - secondHours), 2);
    deleteAfter(Duration.ofHours(firstHours), 3);
    long sequence = node.log.getLatest().getSequence();
    Instant returned = deleteAfter(HOUR.plusHours(secondHours), 4);
    deleteAfter(HOUR, 5);
    node.collect(Duration.ofMinutes(90), false);
    assertThat(node.log.getLatest().getWarehouseWatermark().snapshotSequence()).isEqualTo(sequence);

    TestNode.assertThrows(SqlState.SNAPSHOT_TOO_OLD, () -> readRowsAt(expired));
    assertThat(readRowsAt(returned)).isEqualTo(createRows(5, 100));
  }

  @Test
  void idleDaysAfterExpiredCorrectionAreNoReturnOfClock() throws IOException {
    deleteAfter(Duration.ofDays(8), 1);
    Instant correction = deleteAfter(HOUR.minusDays(8), 2);
    for (int id = 3; id <= 11; id++) {
      deleteAfter(Duration.ofHours(25), id);
    }
    node.collect(GarbageCollector.DEFAULT_RETENTION, false);

    assertThat(readRowsAt(correction.plus(Duration.ofHours(101)))).isEqualTo(createRows(7, 100));
  }

  @Test
  void stepBackIsNoCorrectionOfShorterIdlePeriod() {
    Instant last = Instant.EPOCH;
    for (int id = 1; id <= 10; id++) {
      last = deleteAfter(Duration.ofHours(25), id);
    }

    deleteAfter(Duration.ofDays(-8), 11);

    assertThat(node.log.getLatest().getTimestampMillis()).isEqualTo(last.toEpochMilli());
  }

  @Test
  void clocksThatAlternateExpireNoIdempotencyKey() throws IOException {
    Transaction transaction = new Transaction(node.validator, false);
    node.execute(
        transaction, snapshot -> node.engine.insert(snapshot, TABLE_ID, createRows(101, 101)));
    node.commitOrThrow(transaction.toRequest("INSERT", 1, new IdempotencyKey("job", "", false)));
    for (int id = 1; id <= 20; id++) {
      deleteAfter(Duration.ofDays(id % 2 == 1 ? 2 : -2), id);
    }

    node.collect(Duration.ZERO, false);

    assertThat(node.log.getLatest().getIdempotencyKeys().findEntry("job")).isNotNull();
  }

  @Test
  void correctsClockThatWasAheadAtCreation() throws IOException {
    Instant now = Instant.parse("2027-01-01T00:00:00Z");
    node =
        new TestNode(
            new MemoryObjectStore(),
            new SplittableRandom(1),
            new AtomicLong(now.plus(YEAR).toEpochMilli()));
    node.clockMillis.set(0);
    node.commitOrThrow(node.prepareChanges(new Change.CreateSchema("unset")));
    assertThat(node.log.getLatest().getTimestampMillis()).isEqualTo(now.plus(YEAR).toEpochMilli());

    node.clockMillis.set(now.toEpochMilli());
    node.commitOrThrow(node.prepareChanges(new Change.CreateSchema("corrected")));

    assertThat(node.log.loadSnapshot(now).getSequence()).isEqualTo(2);
  }

  private Instant deleteAfter(Duration clockStep, long id) {
    long nowMillis = node.clockMillis.addAndGet(clockStep.toMillis());
    node.commitOrThrow(node.prepareDelete(Filter.ofId(id)));
    return Instant.ofEpochMilli(nowMillis);
  }

  private List<Row> readRowsAt(Instant time) throws IOException {
    return node.engine.readTable(node.startPeer().log.loadSnapshot(time), TABLE_ID);
  }
}
