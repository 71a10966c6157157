package io.wharf.coordinator.workload;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the delay of one user's queries on one coordinator during a sustained overload, by
 * refusing the excess with 53000. Thread-safe. See journal/load-shedding.md.
 *
 * <p>A backlog forms on the workers long before {@link AdmissionQueue} runs out of slots, so the
 * signal is the whole latency: a query is overdue once it has taken much longer than is usual for
 * its fingerprint. Overdue queries alone refuse nothing. An overload starts when they persist
 * although they complete, which excludes a stall, and new queries enlarge the backlog, which
 * excludes a single batch and a moderate number of clients that each wait for their answer. The
 * backlog must also be long or old, which excludes a burst that the cluster soon absorbs.
 *
 * <p>During an overload, the fingerprints that were often overdue are throttled to the concurrency
 * that keeps the cluster busy. The others, such as those that a cache answers, are not affected.
 */
public final class LoadShedder {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadShedder.class);

  private static final Duration MIN_OVERDUE_LATENCY = Duration.ofSeconds(1);
  private static final int MIN_BACKLOG_SIZE = 8;
  private static final Duration OBSERVATION_INTERVAL = Duration.ofSeconds(3);
  private static final double MIN_GROWTH_RATIO = 1.25;

  /**
   * Fewer unfinished queries may come from closed-loop clients, and start no overload. This many
   * overdue ones need not grow, because they may have exhausted the client's pool.
   */
  private static final int LARGE_BACKLOG_SIZE = 80;

  private static final double MIN_LARGE_GROWTH_RATIO = 0.9;

  /** A backlog that delays no query by this much is a burst, until it has lasted too long. */
  private static final Duration MAX_BURST_LATENCY = Duration.ofSeconds(3);

  private static final Duration MAX_BURST_DURATION = Duration.ofSeconds(12);

  /** With more recent timely answers for each overdue query, a fingerprint is not throttled. */
  private static final int MAX_TIMELY_RATIO = 4;

  /** This many throttled queries may always run. */
  private static final int MIN_CONCURRENCY = 4;

  private static final int MAX_RESERVED_CONCURRENCY = 16;
  private static final Duration MIN_TARGET_LATENCY = Duration.ofMillis(500);

  /** The wait also bounds the request rate of a client that retries without a backoff. */
  static final Duration THROTTLE_TIMEOUT = Duration.ofMillis(200);

  /** An overload ends after this time without a refusal. */
  private static final Duration RECOVERY_INTERVAL = Duration.ofSeconds(5);

  /** After a restart, the waiting clients meet cold caches and compilers. That backlog ends. */
  private static final Duration START_UP_PERIOD = Duration.ofSeconds(30);

  private static final int MAX_FINGERPRINT_COUNT = 4096;

  /**
   * The last observation of overdue queries, which have existed since {@code startNanos}.
   *
   * @param queryCount the unfinished queries at {@code observationNanos}
   * @param isGrowing whether they had increased since the previous observation
   */
  private record Backlog(
      long startNanos, long observationNanos, int queryCount, boolean isGrowing) {}

  private final String userName;
  private final long creationNanos;
  private final LongSupplier clockNanos;
  private final LoadingCache<Long, LatencyBaseline> baselinesByFingerprint =
      Caffeine.newBuilder()
          .maximumSize(MAX_FINGERPRINT_COUNT)
          .executor(Runnable::run)
          .build(_ -> new LatencyBaseline());

  /** In the order of their start. */
  @GuardedBy("this")
  private final SequencedSet<Permit> runningPermits = new LinkedHashSet<>();

  @GuardedBy("this")
  private final SequencedSet<Permit> waitingPermits = new LinkedHashSet<>();

  /** Empty unless there is an overload. */
  @GuardedBy("this")
  private final Set<Long> throttledFingerprints = new HashSet<>();

  /** For recent throttled queries, the end of the target latency that follows their completion. */
  @GuardedBy("this")
  private final Queue<Long> completionExpiryNanos = new PriorityQueue<>();

  /** Null while few queries are overdue. */
  @GuardedBy("this")
  private @Nullable Backlog backlog;

  /** The most unfinished queries since the backlog's last observation. */
  @GuardedBy("this")
  private int peakQueryCount;

  @GuardedBy("this")
  private long lastRefusalNanos;

  public LoadShedder(String userName, LongSupplier clockNanos) {
    this.userName = userName;
    this.clockNanos = clockNanos;
    this.creationNanos = clockNanos.getAsLong();
  }

  /** Returns a permit, which the caller awaits and closes. */
  synchronized Permit requestPermit(long fingerprint, Cancellation cancellation) {
    if (clockNanos.getAsLong() - lastRefusalNanos > RECOVERY_INTERVAL.toNanos()
        && waitingPermits.isEmpty()
        && !throttledFingerprints.isEmpty()) {
      throttledFingerprints.clear();
      completionExpiryNanos.clear();
      LOGGER.info("the overload of user \"{}\" has ended", userName);
    }
    Permit permit = new Permit(fingerprint, cancellation);
    if (isThrottled(permit) && !hasReservedPermit(fingerprint)) {
      waitingPermits.add(permit);
      grantWaitingPermits();
    } else {
      permit.updatesBaseline = !isThrottled(permit);
      grantPermit(permit);
    }
    return permit;
  }

  private synchronized boolean isThrottled(Permit permit) {
    return throttledFingerprints.contains(permit.fingerprint);
  }

  /** One query of a fingerprint may run, so that slow fingerprints cannot exclude a fast one. */
  private synchronized boolean hasReservedPermit(long fingerprint) {
    List<Permit> running = listThrottledPermits();
    return running.size() < MAX_RESERVED_CONCURRENCY
        && running.stream().noneMatch(permit -> permit.fingerprint == fingerprint);
  }

  private synchronized List<Permit> listThrottledPermits() {
    return runningPermits.stream().filter(this::isThrottled).toList();
  }

  private synchronized void grantPermit(Permit permit) {
    permit.startNanos = clockNanos.getAsLong();
    runningPermits.add(permit);
    permit.grant.complete(true);
  }

  /**
   * By Little's law, queries meet a target latency if no more run than complete in that time. Cheap
   * queries inflate that number, so few running ones may be past their target as well.
   */
  private synchronized void grantWaitingPermits() {
    long nowNanos = clockNanos.getAsLong();
    while (!completionExpiryNanos.isEmpty() && nowNanos - completionExpiryNanos.element() > 0) {
      completionExpiryNanos.remove();
    }
    if (waitingPermits.isEmpty()) {
      return;
    }
    List<Permit> running = listThrottledPermits();
    long lateCount =
        running.stream().filter(permit -> permit.isDelayed(MIN_TARGET_LATENCY, nowNanos)).count();
    int limit = MIN_CONCURRENCY + (lateCount < MIN_CONCURRENCY ? completionExpiryNanos.size() : 0);
    for (int count = running.size(); count < limit && !waitingPermits.isEmpty(); count++) {
      Permit next = waitingPermits.removeFirst();
      next.updatesBaseline = count < MIN_CONCURRENCY;
      grantPermit(next);
    }
  }

  private synchronized void recordCompletion(Permit permit) {
    long nowNanos = clockNanos.getAsLong();
    if (permit.isDelayed(MIN_OVERDUE_LATENCY, nowNanos)) {
      // The baseline must not learn this latency either, or a lasting overload would look usual.
      if (nowNanos - creationNanos < START_UP_PERIOD.toNanos()) {
        return;
      }
      observeBacklog(nowNanos);
    } else {
      permit.baseline.recordTimelyAnswer(nowNanos);
    }
    if (permit.updatesBaseline) {
      permit.baseline.addSample(nowNanos - permit.startNanos, nowNanos);
    }
    if (isThrottled(permit)) {
      completionExpiryNanos.add(nowNanos + permit.baseline.getThresholdNanos(MIN_TARGET_LATENCY));
    }
  }

  private synchronized List<Permit> listOverduePermits(long nowNanos) {
    return runningPermits.stream()
        .takeWhile(permit -> nowNanos - permit.startNanos > MIN_OVERDUE_LATENCY.toNanos())
        .filter(permit -> permit.isDelayed(MIN_OVERDUE_LATENCY, nowNanos))
        .toList();
  }

  private synchronized void observeBacklog(long nowNanos) {
    List<Permit> overdue = listOverduePermits(nowNanos);
    if (overdue.size() < MIN_BACKLOG_SIZE) {
      return;
    }
    Backlog current = backlog;
    if (current == null) {
      current = new Backlog(nowNanos, nowNanos, runningPermits.size(), false);
    } else if (nowNanos - current.observationNanos() >= OBSERVATION_INTERVAL.toNanos()) {
      double minRatio =
          overdue.size() < LARGE_BACKLOG_SIZE ? MIN_GROWTH_RATIO : MIN_LARGE_GROWTH_RATIO;
      int queryCount = runningPermits.size();
      boolean isGrowing =
          queryCount >= minRatio * current.queryCount()
              && queryCount >= MIN_LARGE_GROWTH_RATIO * peakQueryCount;
      current = new Backlog(current.startNanos(), nowNanos, queryCount, isGrowing);
    }
    peakQueryCount = Math.max(current.equals(backlog) ? peakQueryCount : 0, runningPermits.size());
    backlog = current;
    boolean hasRecentArrival =
        nowNanos - runningPermits.getLast().startNanos < MIN_OVERDUE_LATENCY.toNanos();
    // A few outliers do not count.
    long latencyNanos = nowNanos - overdue.get(MIN_BACKLOG_SIZE - 1).startNanos;
    if (current.isGrowing()
        && hasRecentArrival
        && runningPermits.size() >= LARGE_BACKLOG_SIZE
        && runningPermits.size() >= MIN_LARGE_GROWTH_RATIO * peakQueryCount
        && (latencyNanos >= MAX_BURST_LATENCY.toNanos()
            || nowNanos - current.startNanos() >= MAX_BURST_DURATION.toNanos())) {
      backlog = new Backlog(current.startNanos(), nowNanos, runningPermits.size(), false);
      startThrottling(overdue, nowNanos);
    }
  }

  /** The backlog could take minutes to drain, so only its oldest queries continue. */
  private synchronized void startThrottling(List<Permit> overdue, long nowNanos) {
    LOGGER.warn(
        "user \"{}\" overloads the cluster: {} of {} queries are overdue; refusing the excess",
        userName,
        overdue.size(),
        runningPermits.size());
    Map<Long, Long> overdueCounts =
        overdue.stream().collect(groupingBy(permit -> permit.fingerprint, counting()));
    for (Permit permit : overdue) {
      if (MAX_TIMELY_RATIO * overdueCounts.getOrDefault(permit.fingerprint, 0L)
          >= permit.baseline.countTimelyAnswers(nowNanos)) {
        throttledFingerprints.add(permit.fingerprint);
      }
    }
    lastRefusalNanos = nowNanos;
    for (Permit permit : listThrottledPermits().stream().skip(MIN_CONCURRENCY).toList()) {
      runningPermits.remove(permit);
      permit.cancellation.fail(createRefusal());
    }
  }

  private synchronized void refuseIfTimedOut(Permit permit) {
    long nowNanos = clockNanos.getAsLong();
    if (nowNanos - permit.startNanos >= THROTTLE_TIMEOUT.toNanos()
        && waitingPermits.remove(permit)) {
      lastRefusalNanos = nowNanos;
      throw createRefusal();
    }
  }

  private synchronized void releasePermit(Permit permit) {
    waitingPermits.remove(permit);
    if (!runningPermits.remove(permit)) {
      return;
    }
    long nowNanos = clockNanos.getAsLong();
    if (backlog != null && listOverduePermits(nowNanos).size() < MIN_BACKLOG_SIZE / 2) {
      backlog = null;
    }
    grantWaitingPermits();
  }

  private WharfException createRefusal() {
    return WharfException.format(
        SqlState.INSUFFICIENT_RESOURCES,
        "cluster is overloaded: the queries of user \"%s\" arrive faster than they complete; retry with a backoff, or set wharf.load_shedding to off to wait instead",
        userName);
  }

  /** One query, from its arrival to its first rows. The enclosing lock guards its fields. */
  final class Permit implements AutoCloseable {
    private final long fingerprint;
    private final LatencyBaseline baseline;
    private final Cancellation cancellation;
    private final CompletableFuture<Boolean> grant = new CompletableFuture<>();

    /** The time of the request, and then of the grant. */
    private long startNanos = clockNanos.getAsLong();

    /** False if the latency follows from the target latency, which would then raise itself. */
    private boolean updatesBaseline = true;

    private Permit(long fingerprint, Cancellation cancellation) {
      this.fingerprint = fingerprint;
      this.baseline = baselinesByFingerprint.get(fingerprint);
      this.cancellation = cancellation;
    }

    boolean isGranted() {
      return grant.isDone();
    }

    /** Returns once the query may run, or throws 53000. */
    void awaitGrant() {
      cancellation.await(grant, this::checkTimeout);
    }

    void checkTimeout() {
      refuseIfTimedOut(this);
    }

    void recordSuccess() {
      recordCompletion(this);
    }

    @Override
    public void close() {
      releasePermit(this);
    }

    private boolean isDelayed(Duration minLatency, long nowNanos) {
      return nowNanos - startNanos > baseline.getThresholdNanos(minLatency);
    }
  }
}
