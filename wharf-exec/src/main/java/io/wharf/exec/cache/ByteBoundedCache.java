package io.wharf.exec.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import io.wharf.exec.morsel.MorselScheduler;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Values of several types under one byte limit. Thread-safe.
 *
 * <p>Concurrent loads of a key are shared. A load runs on its first caller's thread and outside the
 * cache's locks, so its I/O delays no other key.
 */
public final class ByteBoundedCache {
  private static final int ENTRY_OVERHEAD_BYTES = 200;

  /** Identifies a value of type {@code V}. */
  public interface Key<V> {
    Class<V> getValueClass();

    long computeRetainedBytes(V value);

    /** Returns whether the value derives from nothing but one file that {@code isLive} accepts. */
    default boolean belongsToFile(LongPredicate isLive) {
      return false;
    }
  }

  private final long maxBytes;
  private final Cache<Key<?>, Object> entries;
  private final Map<Key<?>, CompletableFuture<Object>> runningLoads = new ConcurrentHashMap<>();

  ByteBoundedCache(long maxBytes) {
    this.maxBytes = maxBytes;
    this.entries =
        Caffeine.newBuilder()
            .maximumWeight(maxBytes)
            .executor(Runnable::run)
            .<Key<?>, Object>weigher(ByteBoundedCache::computeWeight)
            .build();
  }

  private static <V> int computeWeight(Key<V> key, Object value) {
    return Math.clamp(
        ENTRY_OVERHEAD_BYTES + key.computeRetainedBytes(key.getValueClass().cast(value)),
        0,
        Integer.MAX_VALUE);
  }

  void retainFiles(LongPredicate isLive) {
    entries.asMap().keySet().removeIf(key -> !key.belongsToFile(isLive));
  }

  void remove(Key<?> key) {
    entries.invalidate(key);
  }

  public long getMaxBytes() {
    return maxBytes;
  }

  /**
   * Evicts {@code bytes} and lowers the limit, to no less than a third of the maximum. Returns the
   * evicted bytes.
   */
  long shrinkLimit(long bytes) {
    long retainedBytes = getRetainedBytes();
    setLimit(retainedBytes - bytes);
    return Math.max(0, retainedBytes - getRetainedBytes());
  }

  long getLimitBytes() {
    return entries.policy().eviction().orElseThrow().getMaximum();
  }

  void growLimit(long bytes) {
    setLimit(getLimitBytes() + bytes);
  }

  private void setLimit(long bytes) {
    entries.policy().eviction().orElseThrow().setMaximum(Math.clamp(bytes, maxBytes / 3, maxBytes));
  }

  long getRetainedBytes() {
    return entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /** Returns null if {@code key} is not cached. */
  public <V> @Nullable V find(Key<V> key) {
    return key.getValueClass().cast(entries.getIfPresent(key));
  }

  /** Like {@link #find}, but does not count as a use. */
  <V> @Nullable V peek(Key<V> key) {
    return key.getValueClass().cast(entries.policy().getIfPresentQuietly(key));
  }

  public <V> void put(Key<V> key, V value) {
    entries.put(key, value);
  }

  /**
   * Stores {@code value}, or atomically what {@code chooser} returns for the cached value and
   * {@code value}.
   */
  public <V> void merge(Key<V> key, V value, BinaryOperator<V> chooser) {
    entries
        .asMap()
        .merge(key, value, (cached, _) -> chooser.apply(key.getValueClass().cast(cached), value));
  }

  public <V> V get(Key<V> key, Supplier<V> loader) {
    V cached = find(key);
    return cached != null ? cached : load(key, loader);
  }

  private <V> V load(Key<V> key, Supplier<V> loader) {
    CompletableFuture<Object> ownLoad = new CompletableFuture<>();
    CompletableFuture<Object> otherLoad = runningLoads.putIfAbsent(key, ownLoad);
    if (otherLoad != null) {
      CompletableFuture<Boolean> isLoaded = otherLoad.handle((_, failure) -> failure == null);
      // A failure may be particular to the other task, such as its cancellation.
      return MorselScheduler.callBlocking(
              () -> Completions.await(isLoaded, CancellationScope::throwIfCanceled))
          ? key.getValueClass().cast(otherLoad.join())
          : loader.get();
    }
    try {
      V value = find(key);
      if (value == null) {
        value = loader.get();
        entries.put(key, value);
      }
      ownLoad.complete(value);
      return value;
    } catch (RuntimeException | Error e) {
      ownLoad.completeExceptionally(e);
      throw e;
    } finally {
      runningLoads.remove(key, ownLoad);
    }
  }

  void evictFiles(LongPredicate isEvicted) {
    entries.asMap().keySet().removeIf(key -> key.belongsToFile(isEvicted));
  }
}
