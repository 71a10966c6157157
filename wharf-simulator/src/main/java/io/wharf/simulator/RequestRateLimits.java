package io.wharf.simulator;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the requests of each second, for each prefix: an object's name up to its last '/'.
 * Thread-safe.
 */
public final class RequestRateLimits {
  static final int S3_READS_PER_SECOND = 5500;
  static final int S3_WRITES_PER_SECOND = 3500;

  private record Counter(String prefix, boolean isRead) {}

  private final int readsPerSecond;
  private final int writesPerSecond;
  private final LongSupplier clockSeconds;
  private final Map<Counter, Integer> requestCounts = new HashMap<>();
  private long countedSecond;

  public RequestRateLimits(int readsPerSecond, int writesPerSecond) {
    this(readsPerSecond, writesPerSecond, () -> System.nanoTime() / 1_000_000_000);
  }

  RequestRateLimits(int readsPerSecond, int writesPerSecond, LongSupplier clockSeconds) {
    this.readsPerSecond = readsPerSecond;
    this.writesPerSecond = writesPerSecond;
    this.clockSeconds = clockSeconds;
  }

  /** Counts {@code request}, and returns whether it is within the limit. */
  synchronized boolean tryAdmit(S3Request request) {
    long second = clockSeconds.getAsLong();
    if (second != countedSecond) {
      countedSecond = second;
      requestCounts.clear();
    }
    String name = request.getObjectName();
    boolean isRead = request.method().equals("GET");
    Counter counter = new Counter(name.substring(0, name.lastIndexOf('/')), isRead);
    return requestCounts.merge(counter, 1, Integer::sum)
        <= (isRead ? readsPerSecond : writesPerSecond);
  }
}
