package io.wharf.bench.driver;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * The statements of each second on each URL, which show whose clients a fault affects. A statement
 * belongs to the URL that its session had when it started. Thread-safe.
 */
final class EndpointSamples {
  private static final int DIGIT_COUNT = 2;

  private final Map<Integer, Map<Long, Latencies>> seriesByUrlIndex = new ConcurrentSkipListMap<>();

  /**
   * Records a statement as {@code name} or as "failed" in the second of its arrival, and as
   * "answered" in that of its success. Times are nanoseconds since the end of the warm-up.
   */
  void recordStatement(
      int urlIndex, String name, boolean hasSucceeded, long arrivalNanos, long endNanos) {
    if (arrivalNanos < 0) {
      return;
    }
    getSecond(urlIndex, arrivalNanos)
        .record(hasSucceeded ? name : "failed", endNanos - arrivalNanos);
    if (hasSucceeded) {
      getSecond(urlIndex, endNanos).record("answered", endNanos - arrivalNanos);
    }
  }

  /** Returns one point for each URL and second, in that order. */
  List<Map<String, Object>> summarize() {
    List<Map<String, Object>> points = new ArrayList<>();
    seriesByUrlIndex.forEach(
        (urlIndex, series) ->
            series.forEach(
                (second, latencies) -> {
                  Map<String, Object> point = latencies.summarize();
                  point.put("url_index", urlIndex);
                  point.put("second", second);
                  points.add(point);
                }));
    return points;
  }

  private Latencies getSecond(int urlIndex, long nanos) {
    return seriesByUrlIndex
        .computeIfAbsent(urlIndex, _ -> new ConcurrentSkipListMap<>())
        .computeIfAbsent(nanos / RunSamples.SECOND, _ -> new Latencies(DIGIT_COUNT));
  }
}
