package io.wharf.memory;

import java.util.function.LongPredicate;

/**
 * A cache that outlives statements, and that a node's {@code CacheRegistry} controls. Thread-safe.
 */
public interface ManagedCache {
  /** A reason to drop entries. Objects are identified by the hashes of their names. */
  sealed interface Invalidation {}

  /**
   * No erased value may remain: a cache keeps only what derives from live files and objects, or
   * from unaffected tables alone.
   *
   * @param sequence the commits up to it may name erased values
   * @param isUnaffectedTable accepts the ids of the live tables that this purge does not concern
   */
  record Purge(
      long sequence,
      LongPredicate isLiveFile,
      LongPredicate isLiveObject,
      LongPredicate isUnaffectedTable)
      implements Invalidation {}

  /** Tables were dropped. It only frees space, so a cache may keep entries that it cannot find. */
  record Drop(LongPredicate isDroppedFile, LongPredicate isDroppedObject) implements Invalidation {}

  void invalidate(Invalidation invalidation);

  /**
   * Lowers the limit by up to {@code bytes} when the heap is nearly full, and returns the evicted
   * bytes. A cache keeps its limit if its misses would take more heap than its entries.
   */
  default long shrinkLimit(long bytes) {
    return 0;
  }

  /** Restores up to {@code bytes} of the limit. */
  default void growLimit(long bytes) {}
}
