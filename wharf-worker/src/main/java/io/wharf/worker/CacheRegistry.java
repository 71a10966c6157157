package io.wharf.worker;

import io.wharf.memory.ManagedCache;
import io.wharf.protocol.cache.EvictCachedFiles;
import io.wharf.protocol.cache.HasMissedPurge;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.protocol.cache.RetainCachedFiles;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Transport;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The one list of a node's caches, through which purges, dropped tables and memory pressure reach
 * them. A {@link Node} serves one warehouse, so its caches end with that warehouse. Thread-safe.
 */
public final class CacheRegistry {
  private final LocalDirectoryId directoryId;
  private final CachedHistory history = new CachedHistory();
  private final List<ManagedCache> caches = new CopyOnWriteArrayList<>();

  /** By table id, the last purge that every cache has applied. */
  private final Map<Long, Long> purgeSequences = new ConcurrentHashMap<>();

  /** The elements of {@code caches} that tasks fill. */
  private final List<ManagedCache> taskCaches = new CopyOnWriteArrayList<>();

  private final AtomicLong purgedSnapshotSequence = new AtomicLong();
  private final AtomicLong startedPurgeCount = new AtomicLong();
  private final AtomicLong endedPurgeCount = new AtomicLong();

  /** Null until a purge has started. */
  private volatile ManagedCache.@Nullable Purge lastPurge;

  CacheRegistry(LocalDirectoryId directoryId) {
    this.directoryId = directoryId;
  }

  CachedHistory getHistory() {
    return history;
  }

  /** Caches are invalidated, and shrink, in the order of their registration. */
  public void registerCache(ManagedCache cache) {
    caches.add(cache);
  }

  /** Registers a cache that is filled only inside {@link #callTask}. */
  void registerTaskCache(ManagedCache cache) {
    registerCache(cache);
    taskCaches.add(cache);
  }

  /**
   * Runs {@code task}. If it overlapped a purge, it may have cached erased values that it had read
   * earlier, so the purge is applied to the task caches again.
   */
  <T> T callTask(Supplier<T> task) {
    long earlierPurgeCount = endedPurgeCount.get();
    try {
      return task.get();
    } finally {
      ManagedCache.Purge last = startedPurgeCount.get() > earlierPurgeCount ? lastPurge : null;
      if (last != null) {
        // Several purges, of different tables, may have overlapped the task.
        ManagedCache.Purge purge =
            startedPurgeCount.get() == earlierPurgeCount + 1
                ? last
                : new ManagedCache.Purge(
                    last.sequence(), last.isLiveFile(), last.isLiveObject(), _ -> false);
        taskCaches.forEach(cache -> cache.invalidate(purge));
      }
    }
  }

  /** Called after the last {@link #registerCache}, so that no purge is acknowledged too early. */
  public void serveRequests(Transport transport) {
    transport.register(RetainCachedFiles.class, this::applyPurge);
    transport.register(EvictCachedFiles.class, this::applyDrop);
    transport.register(HasMissedPurge.class, this::hasMissedPurge);
  }

  LocalDirectoryId applyPurge(RetainCachedFiles request) {
    Set<Long> missedTableIds = listMissedTables(request.purgeSequences());
    ManagedCache.Purge purge =
        new ManagedCache.Purge(
            request.purgeSequences().values().stream().reduce(0L, Math::max),
            createMembershipTest(request.fileIds()),
            createMembershipTest(request.objectHashes()),
            createMembershipTest(request.unaffectedTableIds())
                .and(id -> !missedTableIds.contains(id)));
    purgedSnapshotSequence.accumulateAndGet(request.snapshotSequence(), Math::max);
    lastPurge = purge;
    startedPurgeCount.incrementAndGet();
    try {
      invalidateCaches(purge);
    } finally {
      endedPurgeCount.incrementAndGet();
    }
    request
        .purgeSequences()
        .forEach((tableId, sequence) -> purgeSequences.merge(tableId, sequence, Math::max));
    return directoryId;
  }

  /** Returns whether the snapshot {@code sequence} may have files that a purge has evicted. */
  boolean precedesPurge(long sequence) {
    return sequence < purgedSnapshotSequence.get();
  }

  LocalDirectoryId getDirectoryId() {
    return directoryId;
  }

  /** Empties every cache, as a purge of all tables and objects would. */
  void clearCaches() {
    long[] none = new long[0];
    LocalDirectoryId _ = applyPurge(new RetainCachedFiles(0, none, none, none, Map.of()));
  }

  Acknowledgement applyDrop(EvictCachedFiles request) {
    invalidateCaches(
        new ManagedCache.Drop(
            createMembershipTest(request.fileIds()), createMembershipTest(request.objectHashes())));
    return Acknowledgement.INSTANCE;
  }

  boolean hasMissedPurge(HasMissedPurge request) {
    return !listMissedTables(request.purgeSequences()).isEmpty();
  }

  private Set<Long> listMissedTables(Map<Long, Long> sequencesByTableId) {
    return sequencesByTableId.entrySet().stream()
        .filter(purge -> purge.getValue() > purgeSequences.getOrDefault(purge.getKey(), 0L))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Shrinks caches until they have evicted {@code bytes}, and returns what they evicted. */
  long shrinkLimits(long bytes) {
    long evictedBytes = 0;
    for (ManagedCache cache : caches) {
      if (evictedBytes < bytes) {
        evictedBytes += cache.shrinkLimit(bytes - evictedBytes);
      }
    }
    return evictedBytes;
  }

  void growLimits(long bytes) {
    caches.forEach(cache -> cache.growLimit(bytes));
  }

  private void invalidateCaches(ManagedCache.Invalidation invalidation) {
    caches.forEach(cache -> cache.invalidate(invalidation));
  }

  private static LongPredicate createMembershipTest(long[] sortedValues) {
    return value -> Arrays.binarySearch(sortedValues, value) >= 0;
  }
}
