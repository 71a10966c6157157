package io.wharf.coordinator.monitoring;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.ListIntervals;
import io.wharf.protocol.admin.ListIntervals.Interval;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.rpc.RpcNode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Latencies, commits and conflicts of the last minutes, for the console's charts. Each coordinator
 * keeps its own histograms, and a reader merges them, so percentiles hold for the cluster.
 * Thread-safe.
 */
public final class ActivityHistory {
  public static final long INTERVAL_MILLIS = 2000;
  private static final int RETAINED_INTERVAL_COUNT = 150;
  private static final int SIGNIFICANT_DIGITS = 2;

  /**
   * What the cluster did in the interval that begins at {@code startMillis}.
   *
   * @param p50Millis of the SELECT statements that ended; null if none did, as is {@code p99Millis}
   */
  public record Point(
      long startMillis,
      long selectCount,
      @Nullable Double p50Millis,
      @Nullable Double p99Millis,
      int commitCount,
      int conflictCount) {}

  private final Peers peers;

  @GuardedBy("this")
  private final Deque<Interval> endedIntervals = new ArrayDeque<>();

  private final Histogram selectMicros = new Histogram(SIGNIFICANT_DIGITS);
  private long startMillis = getIntervalStart(System.currentTimeMillis());

  @GuardedBy("this")
  private int commitCount;

  @GuardedBy("this")
  private int conflictCount;

  ActivityHistory(RpcNode rpc, Peers peers) {
    this.peers = peers;
    rpc.register(ListIntervals.class, request -> listIntervals(request.afterMillis()));
  }

  /** Returns the ended intervals that began after {@code afterMillis}, oldest first. */
  public List<Point> listPoints(long afterMillis) {
    return peers.callCoordinators(new ListIntervals(afterMillis)).values().stream()
        .flatMap(List::stream)
        .collect(Collectors.groupingBy(Interval::startMillis, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(ActivityHistory::mergeIntervals)
        .toList();
  }

  synchronized void recordStatement(QueryStatus status) {
    advanceInterval();

    if (status.command() == CommandKind.SELECT) {
      selectMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(status.elapsedNanos()));
    }
    if (status.findConflictMessage() != null) {
      conflictCount++;
    }
  }

  synchronized void recordCommit() {
    advanceInterval();
    commitCount++;
  }

  private synchronized List<Interval> listIntervals(long afterMillis) {
    advanceInterval();
    return endedIntervals.stream()
        .filter(interval -> interval.startMillis() > afterMillis)
        .toList();
  }

  /** Ends the current interval if it is over, and adds the idle ones that followed it. */
  @GuardedBy("this")
  private void advanceInterval() {
    long currentStartMillis = getIntervalStart(System.currentTimeMillis());
    while (startMillis < currentStartMillis) {
      endedIntervals.addLast(
          new Interval(startMillis, encodeLatencies(), commitCount, conflictCount));
      if (endedIntervals.size() > RETAINED_INTERVAL_COUNT) {
        endedIntervals.removeFirst();
      }
      selectMicros.reset();
      commitCount = 0;
      conflictCount = 0;
      startMillis =
          Math.max(
              startMillis + INTERVAL_MILLIS,
              currentStartMillis - RETAINED_INTERVAL_COUNT * INTERVAL_MILLIS);
    }
  }

  private byte[] encodeLatencies() {
    if (selectMicros.getTotalCount() == 0) {
      return new byte[0];
    }
    ByteBuffer buffer = ByteBuffer.allocate(selectMicros.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), selectMicros.encodeIntoByteBuffer(buffer));
  }

  private static long getIntervalStart(long millis) {
    return millis - millis % INTERVAL_MILLIS;
  }

  private static Point mergeIntervals(List<Interval> intervals) {
    Histogram merged = new Histogram(SIGNIFICANT_DIGITS);
    for (Interval interval : intervals) {
      if (interval.selectLatencies().length > 0) {
        merged.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(interval.selectLatencies()), 0));
      }
    }
    boolean isEmpty = merged.getTotalCount() == 0;
    return new Point(
        intervals.getFirst().startMillis(),
        merged.getTotalCount(),
        isEmpty ? null : merged.getValueAtPercentile(50) / 1e3,
        isEmpty ? null : merged.getValueAtPercentile(99) / 1e3,
        intervals.stream().mapToInt(Interval::commitCount).max().orElseThrow(),
        intervals.stream().mapToInt(Interval::conflictCount).sum());
  }
}
