package io.wharf.coordinator.workload;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Drives a shedder in simulated time, with a client of 500 connections and a cluster that divides
 * its capacity equally among the oldest running queries. A query's cost is its fingerprint.
 */
class LoadShedderTest {
  private static final int CONNECTION_COUNT = 500;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Query> unfinishedQueries = new ArrayList<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private long nowMillis;
  private final LoadShedder shedder = new LoadShedder("dashboard", () -> nowMillis * 1_000_000);
  private IntSupplier costsMillis = () -> 5 * random.nextInt(1, 4);
  private int parallelism = 20;

  private record Outcome(int costMillis, long arrivalMillis, long endMillis, boolean isRefused) {}

  @ParameterizedTest
  @CsvSource({"300, 1", "300, 20", "300, 500", "1000, 20", "150, 20"})
  void recoversSoonAfterBurst(int burstRate, int clusterParallelism) {
    parallelism = clusterParallelism;
    runOpenLoop(60, 50);
    runOpenLoop(10, burstRate);
    runOpenLoop(20, 50);

    assertThat(outcomes).anyMatch(Outcome::isRefused);
    assertNormalFromSecond(73, 500);
  }

  @Test
  void sustainedOverloadKeepsGoodputAndBoundsLatency() {
    runOpenLoop(60, 50);
    runOpenLoop(10, 300);
    outcomes.clear();
    runOpenLoop(300, 300);

    assertThat(outcomes)
        .filteredOn(outcome -> !outcome.isRefused())
        .hasSizeGreaterThan(300 * 97)
        .allMatch(outcome -> outcome.endMillis() - outcome.arrivalMillis() < 2000);
  }

  @Test
  void refusesOnlyTheFingerprintThatIsOverdue() {
    parallelism = CONNECTION_COUNT;
    costsMillis = () -> random.nextInt(20) == 0 ? 100 : 0;
    runOpenLoop(60, 60);
    runOpenLoop(10, 600);
    runOpenLoop(30, 60);

    assertThat(outcomes).filteredOn(Outcome::isRefused).map(Outcome::costMillis).containsOnly(100);
    assertNormalFromSecond(75, 1000);
  }

  @Test
  void shortBurstIsNotRefused() {
    runOpenLoop(60, 50);
    runOpenLoop(1, 300);
    runOpenLoop(20, 50);

    assertThat(outcomes).noneMatch(Outcome::isRefused);
  }

  @ParameterizedTest
  @CsvSource({"130, 10", "180, 4"})
  void burstThatTheClusterSoonAbsorbsIsNotRefused(int burstRate, int burstSeconds) {
    runOpenLoop(60, 50);
    runOpenLoop(burstSeconds, burstRate);
    runOpenLoop(20, 10);

    assertThat(outcomes).noneMatch(Outcome::isRefused);
  }

  @Test
  void slightOverloadIsRefusedOnceItLasts() {
    costsMillis = () -> 4;
    runOpenLoop(60, 50);
    runOpenLoop(30, 300);

    assertThat(outcomes).anyMatch(Outcome::isRefused);
  }

  @Test
  void outlierDoesNotThrottleAFingerprintThatIsUsuallyTimely() {
    parallelism = CONNECTION_COUNT;
    costsMillis = () -> random.nextInt(20) == 0 ? 100 : 0;
    runOpenLoop(60, 60);
    costsMillis = () -> 0;
    Query outlier = new Query();
    outlier.remainingMillis = 10_000;
    unfinishedQueries.add(outlier);
    costsMillis = () -> random.nextInt(20) == 0 ? 100 : 0;
    runOpenLoop(10, 600);

    assertThat(outcomes).filteredOn(Outcome::isRefused).map(Outcome::costMillis).containsOnly(100);
  }

  @Test
  void backlogAfterStartIsRefusedOnlyIfItLasts() {
    runOpenLoop(1, 50);
    runOpenLoop(28, 300);
    assertThat(outcomes).noneMatch(Outcome::isRefused);

    runOpenLoop(8, 300);

    assertThat(outcomes).anyMatch(Outcome::isRefused);
  }

  @Test
  void stallIsNotRefused() {
    runOpenLoop(60, 50);
    parallelism = 0;
    runOpenLoop(8, 50);
    parallelism = 20;
    runOpenLoop(20, 50);

    assertThat(outcomes).noneMatch(Outcome::isRefused);
  }

  @Test
  void singleBatchIsNotRefused() {
    costsMillis = () -> 100;
    runOpenLoop(60, 1);
    fillConnections(CONNECTION_COUNT);
    runOpenLoop(60, 0);

    assertThat(unfinishedQueries).isEmpty();
    assertThat(outcomes).noneMatch(Outcome::isRefused);
  }

  @ParameterizedTest
  @CsvSource({"64, 100", "500, 1"})
  void closedLoopIsNotRefused(int clientCount, int costMillis) {
    costsMillis = () -> costMillis;
    runOpenLoop(60, 1);
    while (nowMillis < 120_000) {
      fillConnections(clientCount);
      advanceMillisecond();
    }

    assertThat(outcomes).noneMatch(Outcome::isRefused);
  }

  @Test
  void growingClosedLoopIsNotRefused() {
    costsMillis = () -> 100;
    runOpenLoop(60, 1);
    while (nowMillis < 120_000) {
      fillConnections((int) Math.min(79, (nowMillis - 60_000) / 250));
      advanceMillisecond();
    }

    assertThat(outcomes).noneMatch(Outcome::isRefused);
  }

  private void assertNormalFromSecond(int second, long maxLatencyMillis) {
    assertThat(unfinishedQueries).hasSizeLessThan(10);
    assertThat(outcomes)
        .filteredOn(outcome -> outcome.arrivalMillis() >= 1000L * second)
        .isNotEmpty()
        .noneMatch(Outcome::isRefused)
        .allMatch(outcome -> outcome.endMillis() - outcome.arrivalMillis() < maxLatencyMillis);
  }

  private void fillConnections(int queryCount) {
    while (unfinishedQueries.size() < queryCount) {
      unfinishedQueries.add(new Query());
    }
  }

  private void runOpenLoop(int seconds, int ratePerSecond) {
    for (int step = 0; step < 1000 * seconds; step++) {
      if (random.nextInt(1000) < ratePerSecond) {
        unfinishedQueries.add(new Query());
      }
      advanceMillisecond();
    }
  }

  private void advanceMillisecond() {
    nowMillis++;
    List<Query> running = new ArrayList<>();
    for (Query query : unfinishedQueries.stream().limit(CONNECTION_COUNT).toList()) {
      try {
        query.cancellation.throwIfRequested();
        if (!query.getPermit().isGranted()) {
          query.getPermit().checkTimeout();
        } else if (running.size() < parallelism) {
          running.add(query);
        }
      } catch (WharfException e) {
        assertThat(e.getSqlState()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        query.finish(true);
      }
    }
    for (Query query : running) {
      query.remainingMillis -= 1.0 / running.size();
      if (query.remainingMillis <= 0) {
        query.getPermit().recordSuccess();
        query.finish(false);
      }
    }
  }

  private final class Query {
    final int costMillis = costsMillis.getAsInt();
    final long arrivalMillis = nowMillis;
    final Cancellation cancellation = new Cancellation(Duration.ZERO);
    double remainingMillis = costMillis;

    /** Null until the query has a connection. */
    private LoadShedder.@Nullable Permit permit;

    LoadShedder.Permit getPermit() {
      if (permit == null) {
        permit = shedder.requestPermit(costMillis, cancellation);
      }
      return permit;
    }

    void finish(boolean isRefused) {
      getPermit().close();
      unfinishedQueries.remove(this);
      outcomes.add(new Outcome(costMillis, arrivalMillis, nowMillis, isRefused));
    }
  }
}
