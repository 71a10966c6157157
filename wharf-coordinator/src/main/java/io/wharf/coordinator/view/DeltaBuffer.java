package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Holds deltas until their writes commit. An empty result stands for a failed computation.
 * Thread-safe.
 *
 * <p>Invariant: completed deltas are evicted in the order of their completion, and running ones
 * never. Each delta is read once, so a cache that admits by frequency would keep those of aborted
 * writes instead of the newest, and would choose by hash codes.
 */
final class DeltaBuffer<K> {
  private record Completion(long nanos, long bytes) {}

  private final long maxBytes;
  private final long retentionNanos;
  private final LongSupplier nanoClock;
  private final ToLongFunction<K> keyWeigher;

  @GuardedBy("this")
  private final Map<K, CompletableFuture<Optional<StateDelta>>> deltas = new HashMap<>();

  @GuardedBy("this")
  private final SequencedMap<K, Completion> completions = new LinkedHashMap<>();

  @GuardedBy("this")
  private long retainedBytes;

  /** {@code keyWeigher} returns the bytes of an entry without those of its delta. */
  DeltaBuffer(
      long maxBytes, Duration retention, LongSupplier nanoClock, ToLongFunction<K> keyWeigher) {
    this.maxBytes = maxBytes;
    this.retentionNanos = retention.toNanos();
    this.nanoClock = nanoClock;
    this.keyWeigher = keyWeigher;
  }

  /** Returns null if {@code key} was never added, or is removed or evicted. */
  synchronized @Nullable CompletableFuture<Optional<StateDelta>> findDelta(K key) {
    return deltas.get(key);
  }

  /**
   * Adds {@code delta} and returns it, unless another computation of {@code key} is running or has
   * succeeded. It then returns that one.
   */
  synchronized CompletableFuture<Optional<StateDelta>> addDelta(
      K key, CompletableFuture<Optional<StateDelta>> delta) {
    CompletableFuture<Optional<StateDelta>> known = deltas.get(key);
    if (known != null && !(known.isDone() && known.join().isEmpty())) {
      return known;
    }
    removeDelta(key);
    deltas.put(key, delta);
    var _ = delta.thenRun(() -> recordCompletion(key, delta));
    return delta;
  }

  synchronized void removeDelta(K key) {
    deltas.remove(key);
    Completion completion = completions.remove(key);
    retainedBytes -= completion == null ? 0 : completion.bytes;
  }

  /** Also evicts the deltas whose retention has ended. */
  synchronized void removeDeltas(Predicate<K> filter) {
    List<K> keys = deltas.keySet().stream().filter(filter).toList();
    keys.forEach(this::removeDelta);
    evictDeltas();
  }

  synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  private void recordCompletion(K key, CompletableFuture<Optional<StateDelta>> delta) {
    long bytes =
        keyWeigher.applyAsLong(key) + delta.join().map(StateDelta::getRetainedBytes).orElse(0L);
    synchronized (this) {
      if (deltas.get(key) != delta) {
        return;
      }
      if (bytes > maxBytes) {
        removeDelta(key);
        return;
      }
      completions.put(key, new Completion(nanoClock.getAsLong(), bytes));
      retainedBytes += bytes;
      evictDeltas();
    }
  }

  @GuardedBy("this")
  private void evictDeltas() {
    long nowNanos = nanoClock.getAsLong();
    while (!completions.isEmpty()) {
      Map.Entry<K, Completion> oldest = requireNonNull(completions.firstEntry());
      if (retainedBytes <= maxBytes && nowNanos - oldest.getValue().nanos < retentionNanos) {
        return;
      }
      removeDelta(oldest.getKey());
    }
  }
}
