package io.wharf.bench.driver;

import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;

/**
 * The latencies of one open-loop run. Times are nanoseconds since the end of the warm-up, and a
 * statement belongs to the period of its arrival. Thread-safe.
 */
final class RunSamples {
  static final long NEVER = Long.MAX_VALUE;
  static final long SECOND = 1_000_000_000;
  private static final int WINDOW_SECONDS = 10;
  private static final int SERIES_DIGIT_COUNT = 2;

  final Latencies totals = new Latencies();
  volatile long mergeStartNanos = NEVER;
  volatile long mergeEndNanos = NEVER;

  private final LoadProfile profile;
  private final Map<Long, Latencies> latenciesBySecond = new ConcurrentSkipListMap<>();
  private final Map<Long, Latencies> latenciesByWindow = new ConcurrentSkipListMap<>();
  private final Queue<Commit> commits = new ConcurrentLinkedQueue<>();

  private record Commit(Write write, long arrivalNanos, long completedNanos) {}

  RunSamples(LoadProfile profile) {
    this.profile = profile;
  }

  void recordRead(Kind kind, long arrivalNanos, long completedNanos) {
    long latencyNanos = completedNanos - arrivalNanos;
    totals.record(kind.name().toLowerCase(Locale.ROOT), latencyNanos);
    if (!kind.isDashboard()) {
      return;
    }
    recordInSeries("dashboard", arrivalNanos, latencyNanos);
    if (overlapsMerge(arrivalNanos, completedNanos)) {
      totals.record("dashboard_during_merge", latencyNanos);
    } else {
      totals.record("dashboard_outside_merge", latencyNanos);
      if (completedNanos < mergeStartNanos) {
        totals.record("dashboard_before_merge", latencyNanos);
      } else if (arrivalNanos - mergeEndNanos <= profile.afterMerge().toNanos()) {
        totals.record("dashboard_after_merge", latencyNanos);
      }
    }
    if (!profile.bursts().isEmpty()) {
      int burst = profile.findBurst(arrivalNanos / SECOND);
      totals.record(
          burst < 0 ? "dashboard_outside_bursts" : "dashboard_burst" + (burst + 1), latencyNanos);
    }
  }

  void recordFailedRead(long arrivalNanos, long failureNanos) {
    if (arrivalNanos >= 0) {
      recordInSeries("failed_read", arrivalNanos, failureNanos - arrivalNanos);
    }
  }

  void recordCommit(String name, Write write, long arrivalNanos, long completedNanos) {
    totals.record(name, completedNanos - arrivalNanos);
    recordInSeries("commit", arrivalNanos, completedNanos - arrivalNanos);
    commits.add(new Commit(write, arrivalNanos, completedNanos));
  }

  long countCommitsUntil(long nanos) {
    return commits.stream().filter(commit -> commit.completedNanos() <= nanos).count();
  }

  Map<String, Object> summarize(Predicate<Write> sharesRowWithMerge) {
    Map<String, Object> metrics = new LinkedHashMap<>(totals.summarize());
    Latencies disjoint = new Latencies();
    for (Commit commit : commits) {
      if (!sharesRowWithMerge.test(commit.write())) {
        long latencyNanos = commit.completedNanos() - commit.arrivalNanos();
        disjoint.record("disjoint_commit", latencyNanos);
        if (overlapsMerge(commit.arrivalNanos(), commit.completedNanos())) {
          disjoint.record("disjoint_commit_during_merge", latencyNanos);
        }
      }
    }
    metrics.putAll(disjoint.summarize());
    latenciesByWindow.entrySet().stream()
        .max(Map.Entry.comparingByValue(Comparator.comparingDouble(RunSamples::getDashboardP99)))
        .ifPresent(
            worst -> {
              metrics.put("worst_window_p99_ms", getDashboardP99(worst.getValue()));
              metrics.put("worst_window_second", worst.getKey());
            });
    metrics.put("windows", summarizeSeries(latenciesByWindow));
    metrics.put("timeline", summarizeSeries(latenciesBySecond));
    return metrics;
  }

  static double getDashboardP99(Latencies latencies) {
    return latencies.getPercentileMillis("dashboard", 99);
  }

  private boolean overlapsMerge(long arrivalNanos, long completedNanos) {
    return completedNanos >= mergeStartNanos && arrivalNanos <= mergeEndNanos;
  }

  private void recordInSeries(String name, long arrivalNanos, long latencyNanos) {
    long second = arrivalNanos / SECOND;
    totals.record(name, latencyNanos);
    latenciesBySecond
        .computeIfAbsent(second, _ -> new Latencies(SERIES_DIGIT_COUNT))
        .record(name, latencyNanos);
    latenciesByWindow
        .computeIfAbsent(second - second % WINDOW_SECONDS, _ -> new Latencies())
        .record(name, latencyNanos);
  }

  private static List<Map<String, Object>> summarizeSeries(Map<Long, Latencies> series) {
    List<Map<String, Object>> points = new ArrayList<>();
    series.forEach(
        (second, latencies) -> {
          Map<String, Object> point = latencies.summarize();
          point.put("second", second);
          points.add(point);
        });
    return points;
  }
}
