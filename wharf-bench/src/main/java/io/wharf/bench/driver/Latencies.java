package io.wharf.bench.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Named latency histograms. Thread-safe. */
public final class Latencies {
  @GuardedBy("this")
  private final Map<String, Histogram> histogramsByName = new TreeMap<>();

  private final int significantDigitCount;

  public Latencies() {
    this(3);
  }

  Latencies(int significantDigitCount) {
    this.significantDigitCount = significantDigitCount;
  }

  public synchronized void record(String name, long nanos) {
    histogramsByName
        .computeIfAbsent(name, _ -> new Histogram(significantDigitCount))
        .recordValue(nanos / 1000);
  }

  public synchronized long getCount(String name) {
    Histogram histogram = histogramsByName.get(name);
    return histogram == null ? 0 : histogram.getTotalCount();
  }

  /** Returns 0 if nothing was recorded under {@code name}. */
  public synchronized double getPercentileMillis(String name, double percentile) {
    Histogram histogram = histogramsByName.get(name);
    return histogram == null ? 0 : (double) histogram.getValueAtPercentile(percentile) / 1000;
  }

  /**
   * Returns {@code NAME_count}, {@code NAME_p50_ms}, {@code NAME_p99_ms} and {@code NAME_max_ms}.
   */
  public synchronized Map<String, Object> summarize() {
    Map<String, Object> summary = new TreeMap<>();
    for (String name : histogramsByName.keySet()) {
      summary.put(name + "_count", getCount(name));
      summary.put(name + "_p50_ms", getPercentileMillis(name, 50));
      summary.put(name + "_p99_ms", getPercentileMillis(name, 99));
      summary.put(name + "_max_ms", getPercentileMillis(name, 100));
    }
    return summary;
  }
}
