package io.wharf.coordinator.scheduler;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.exec.cache.ObjectVersion;
import io.wharf.storage.index.SpanningIndex;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Copies the spanning indexes that lookups probe to the coordinator's disk. A probe is two reads.
 * The directories of an index save the first, and its entries the second. Thread-safe.
 */
final class IndexPrefetcher {
  private static final Duration PREFETCH_INTERVAL = Duration.ofHours(1);

  /** An index of up to this size is copied whole at its first probe. */
  private static final long MAX_SMALL_INDEX_BYTES = 256L << 20;

  /** A larger one is at this probe, if all indexes of its table fit. */
  static final int LARGE_INDEX_PROBE_COUNT = 16;

  /** Copies stop at three quarters of the disk cache, and new directories need space too. */
  private static final double MAX_DISK_CACHE_FRACTION = 2.0 / 3;

  private final Consumer<ObjectVersion> copier;
  private final LongSupplier diskCacheBytes;
  private final LoadingCache<Long, AtomicLong> probeCountsByIndexId =
      Caffeine.newBuilder()
          .expireAfterWrite(PREFETCH_INTERVAL)
          .executor(Runnable::run)
          .build(_ -> new AtomicLong());

  /** {@code copier} starts to copy a prefix of an object. */
  IndexPrefetcher(Consumer<ObjectVersion> copier, LongSupplier diskCacheBytes) {
    this.copier = copier;
    this.diskCacheBytes = diskCacheBytes;
  }

  void recordProbe(SpanningIndex index, Collection<SpanningIndex> tableIndexes) {
    long probeCount = probeCountsByIndexId.get(index.id()).incrementAndGet();
    if (probeCount == 1) {
      copyIndex(index, sumBytes(List.of(index)) <= MAX_SMALL_INDEX_BYTES);
    } else if (probeCount == LARGE_INDEX_PROBE_COUNT
        && sumBytes(List.of(index)) > MAX_SMALL_INDEX_BYTES
        && sumBytes(tableIndexes)
            <= MAX_DISK_CACHE_FRACTION * (double) diskCacheBytes.getAsLong()) {
      copyIndex(index, /* copiesEntries= */ true);
    }
  }

  private void copyIndex(SpanningIndex index, boolean copiesEntries) {
    for (SpanningIndex.Part part : index.parts()) {
      long byteCount = copiesEntries ? part.byteSize() : index.getEntriesOffset();
      copier.accept(new ObjectVersion(part.objectName(), index.id(), byteCount));
    }
  }

  private static long sumBytes(Collection<SpanningIndex> indexes) {
    return indexes.stream()
        .flatMap(index -> index.parts().stream())
        .mapToLong(SpanningIndex.Part::byteSize)
        .sum();
  }
}
