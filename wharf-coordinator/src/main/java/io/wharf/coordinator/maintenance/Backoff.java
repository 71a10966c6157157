package io.wharf.coordinator.maintenance;

import com.github.benmanes.caffeine.cache.Caffeine;
import java.time.Duration;
import java.util.Map;

/** Exponential backoff for each key whose last attempt failed. Thread-safe. */
final class Backoff<K> {
  static final Duration INITIAL_DELAY = Duration.ofSeconds(2);
  static final Duration MAX_DELAY = Duration.ofMinutes(10);

  private record Failure(long delayMillis, long retryMillis) {}

  /** An entry expires once its key is no longer attempted, as after DROP TABLE. */
  private final Map<K, Failure> failures =
      Caffeine.newBuilder().expireAfterWrite(MAX_DELAY.multipliedBy(6)).<K, Failure>build().asMap();

  boolean hasFailed(K key) {
    return failures.containsKey(key);
  }

  boolean isDelayed(K key, long nowMillis) {
    Failure failure = failures.get(key);
    return failure != null && nowMillis < failure.retryMillis();
  }

  void recordSuccess(K key) {
    failures.remove(key);
  }

  void recordFailure(K key, long nowMillis) {
    failures.compute(
        key,
        (_, previous) -> {
          long delayMillis =
              previous == null
                  ? INITIAL_DELAY.toMillis()
                  : Math.min(2 * previous.delayMillis(), MAX_DELAY.toMillis());
          return new Failure(delayMillis, nowMillis + delayMillis);
        });
  }
}
