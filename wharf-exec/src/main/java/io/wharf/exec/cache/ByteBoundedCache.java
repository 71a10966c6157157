package io.wharf.exec.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.CancellationScope;
import io.wharf.error.Completions;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.PurgeFence;
import io.wharf.exec.morsel.StoreThrottle;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BinaryOperator;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Values of several types under one byte limit. Thread-safe.
 *
 * <p>Concurrent loads of a key are shared, except that no query waits for bulk work. A load runs on
 * its first caller's thread and outside the cache's locks, so its I/O delays no other key. A load
 * that overlaps {@link #retainFiles} is not cached, because its value may hold purged rows.
 */
public final class ByteBoundedCache {
  public static final int ENTRY_OVERHEAD_BYTES = 200;

  /** A lender keeps one in this many of its bytes free, so few additions change the loan. */
  private static final int UNLENT_RATIO = 16;

  /** Identifies a value of type {@code V}. */
  public interface Key<V> {
    Class<V> getValueClass();

    long computeRetainedBytes(V value);

    /** Returns whether the value derives from nothing but one file that {@code isLive} accepts. */
    default boolean belongsToFile(LongPredicate isLive) {
      return false;
    }

    /** Returns whether the key and value derive only from tables that {@code filter} accepts. */
    default boolean belongsToTables(LongPredicate filter) {
      return false;
    }
  }

  private record Load(CompletableFuture<Object> value, boolean isBulk) {}

  private final long ownBytes;
  private final Cache<Key<?>, Object> entries;
  private final Map<Key<?>, Load> runningLoads = new ConcurrentHashMap<>();

  /** The cache that may use the space that this one leaves free, or null if there is none. */
  private final @Nullable ByteBoundedCache borrower;

  /** Whether it has no share of its own, and takes its space from {@link #borrower} instead. */
  private final boolean isTenant;

  private final AtomicLong purgeCount = new AtomicLong();
  private final PurgeFence fence = new PurgeFence();
  private final AtomicLong borrowedBytes = new AtomicLong();
  private final AtomicLong bytesAddedSinceLoan = new AtomicLong();

  @GuardedBy("this")
  private long lentBytes;

  ByteBoundedCache(long maxBytes, @Nullable ByteBoundedCache borrower) {
    this(maxBytes, borrower, false, Caffeine.newBuilder());
  }

  /**
   * Returns a cache whose entries lower the limit of {@code host}, and expire after {@code
   * idleTimeout} without a use. Its owner calls {@link #removeExpiredEntries} now and then.
   */
  static ByteBoundedCache createTenant(long maxBytes, ByteBoundedCache host, Duration idleTimeout) {
    return new ByteBoundedCache(
        maxBytes, host, true, Caffeine.newBuilder().expireAfterAccess(idleTimeout));
  }

  private ByteBoundedCache(
      long maxBytes,
      @Nullable ByteBoundedCache borrower,
      boolean isTenant,
      Caffeine<Object, Object> builder) {
    this.isTenant = isTenant;
    this.ownBytes = maxBytes;
    this.borrower = borrower;
    this.entries =
        builder
            .maximumWeight(maxBytes)
            .executor(Runnable::run)
            .<Key<?>, Object>weigher(ByteBoundedCache::computeWeight)
            .build();
    updateLoan();
  }

  private void recordAddition(Key<?> key, Object value) {
    if (fence.rejectsCurrentTask()) {
      remove(key);
      return;
    }
    if (borrower != null
        && bytesAddedSinceLoan.addAndGet(computeWeight(key, value)) > ownBytes / UNLENT_RATIO) {
      updateLoan();
    }
  }

  private synchronized void updateLoan() {
    if (borrower != null) {
      bytesAddedSinceLoan.set(0);
      long freeBytes =
          isTenant
              ? -getRetainedBytes()
              : Math.max(0, ownBytes - ownBytes / UNLENT_RATIO - getRetainedBytes());
      borrower.borrowedBytes.addAndGet(freeBytes - lentBytes);
      borrower.growLimit(freeBytes - lentBytes);
      lentBytes = freeBytes;
    }
  }

  private static <V> int computeWeight(Key<V> key, Object value) {
    return Math.clamp(
        ENTRY_OVERHEAD_BYTES + key.computeRetainedBytes(key.getValueClass().cast(value)),
        0,
        Integer.MAX_VALUE);
  }

  void retainFiles(LongPredicate isLive, LongPredicate isUnaffectedTable) {
    purgeCount.incrementAndGet();
    fence.recordPurge();
    entries
        .asMap()
        .keySet()
        .removeIf(key -> !key.belongsToFile(isLive) && !key.belongsToTables(isUnaffectedTable));
  }

  void remove(Key<?> key) {
    entries.invalidate(key);
  }

  public void removeIf(Predicate<Key<?>> filter) {
    entries.asMap().keySet().removeIf(filter);
    updateLoan();
  }

  void removeExpiredEntries() {
    entries.cleanUp();
    updateLoan();
  }

  public long getMaxBytes() {
    return Math.max(0, ownBytes + borrowedBytes.get());
  }

  /**
   * Evicts {@code bytes} and lowers the limit, to no less than a third of the maximum. Returns the
   * evicted bytes.
   */
  synchronized long shrinkLimit(long bytes) {
    long retainedBytes = getRetainedBytes();
    setLimit(retainedBytes - bytes);
    return Math.max(0, retainedBytes - getRetainedBytes());
  }

  long getLimitBytes() {
    return entries.policy().eviction().orElseThrow().getMaximum();
  }

  synchronized void growLimit(long bytes) {
    setLimit(getLimitBytes() + bytes);
  }

  private void setLimit(long bytes) {
    long maxBytes = getMaxBytes();
    entries
        .policy()
        .eviction()
        .orElseThrow()
        .setMaximum(Math.clamp(bytes, Math.min(ownBytes / 3, maxBytes), maxBytes));
  }

  long getRetainedBytes() {
    return entries.policy().eviction().orElseThrow().weightedSize().orElseThrow();
  }

  /** Returns whether {@code bytes} more would evict nothing. */
  public boolean hasRoomFor(long bytes) {
    return getRetainedBytes() + bytes <= getLimitBytes();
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
    recordAddition(key, value);
  }

  /**
   * Stores {@code value}, or atomically what {@code chooser} returns for the cached value and
   * {@code value}.
   */
  public <V> void merge(Key<V> key, V value, BinaryOperator<V> chooser) {
    entries
        .asMap()
        .merge(key, value, (cached, _) -> chooser.apply(key.getValueClass().cast(cached), value));
    recordAddition(key, value);
  }

  public <V> V get(Key<V> key, Supplier<V> loader) {
    V cached = find(key);
    return cached != null ? cached : load(key, loader);
  }

  private <V> V load(Key<V> key, Supplier<V> loader) {
    Load ownLoad = new Load(new CompletableFuture<>(), StoreThrottle.isBulkJob());
    Load otherLoad = runningLoads.putIfAbsent(key, ownLoad);
    if (otherLoad != null && otherLoad.isBulk() && !ownLoad.isBulk()) {
      // A bulk job may wait for seconds, for the store and for the CPU.
      return loader.get();
    }
    if (otherLoad != null) {
      CompletableFuture<Boolean> isLoaded =
          otherLoad.value().handle((_, failure) -> failure == null);
      // A failure may be particular to the other task, such as its cancellation.
      return MorselScheduler.callBlocking(
              () -> Completions.await(isLoaded, CancellationScope::throwIfCanceled))
          ? key.getValueClass().cast(otherLoad.value().join())
          : loader.get();
    }
    try {
      V value = find(key);
      if (value == null) {
        long initialPurgeCount = purgeCount.get();
        value = loader.get();
        // In this order, either retainFiles() sees the entry or this sees its count.
        put(key, value);
        if (purgeCount.get() != initialPurgeCount) {
          remove(key);
        }
      }
      ownLoad.value().complete(value);
      return value;
    } catch (RuntimeException | Error e) {
      ownLoad.value().completeExceptionally(e);
      throw e;
    } finally {
      runningLoads.remove(key, ownLoad);
    }
  }

  void evictFiles(LongPredicate isEvicted) {
    entries.asMap().keySet().removeIf(key -> key.belongsToFile(isEvicted));
  }
}
