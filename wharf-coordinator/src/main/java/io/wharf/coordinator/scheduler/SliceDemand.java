package io.wharf.coordinator.scheduler;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.schema.Field;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Counts the recent queries that bucket slices of one key would serve, by field and by partition.
 * It holds only hashes of partition values, so a purge does not concern it. Thread-safe.
 */
final class SliceDemand {
  /** Loading a file's slices costs about as much as this many shuffles of its rows. */
  private static final int MIN_HOT_USE_COUNT = 8;

  private static final double MIN_RETAINED_USE_COUNT = 0.25;
  private static final long HALF_LIFE_NANOS = TimeUnit.MINUTES.toNanos(5);
  private static final long DECAY_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

  @GuardedBy("this")
  private final Map<Field, Double> useCountsByField = new HashMap<>();

  @GuardedBy("this")
  private final Map<Integer, Double> useCountsByPartition = new HashMap<>();

  @GuardedBy("this")
  private final Set<Field> hotFields = new HashSet<>();

  @GuardedBy("this")
  private long decayNanos;

  SliceDemand(long nowNanos) {
    decayNanos = nowNanos;
  }

  static int hashPartition(FileVersion version) {
    return version.file().partitionValues().hashCode();
  }

  void recordQuery(List<Field> fields, List<FileVersion> files, long nowNanos) {
    Set<Integer> partitions = new HashSet<>();
    files.forEach(version -> partitions.add(hashPartition(version)));
    synchronized (this) {
      decayCounts(nowNanos);
      partitions.forEach(partition -> useCountsByPartition.merge(partition, 1.0, Double::sum));
      for (Field field : fields) {
        if (useCountsByField.merge(field, 1.0, Double::sum)
            >= FastPath.BUCKET_SLICES.scaleLimit(MIN_HOT_USE_COUNT)) {
          hotFields.add(field);
        }
      }
    }
  }

  /** Returns whether no query is recent enough to count. */
  synchronized boolean hasExpired(long nowNanos) {
    decayCounts(nowNanos);
    return useCountsByField.isEmpty();
  }

  /** Returns the fields that are worth loading. */
  synchronized Set<Field> getHotFields() {
    return Set.copyOf(hotFields);
  }

  synchronized double getUseCount(Field field) {
    return useCountsByField.getOrDefault(field, 0.0);
  }

  /** Returns the use counts by {@link #hashPartition}. */
  synchronized Map<Integer, Double> getPartitionUseCounts() {
    return new HashMap<>(useCountsByPartition);
  }

  @GuardedBy("this")
  private void decayCounts(long nowNanos) {
    if (nowNanos - decayNanos < DECAY_INTERVAL_NANOS) {
      return;
    }
    double factor = Math.pow(0.5, (double) (nowNanos - decayNanos) / HALF_LIFE_NANOS);
    decayNanos = nowNanos;
    for (Map<?, Double> counts : List.of(useCountsByField, useCountsByPartition)) {
      counts.replaceAll((_, count) -> count * factor);
      counts.values().removeIf(count -> count < MIN_RETAINED_USE_COUNT);
    }
    hotFields.retainAll(useCountsByField.keySet());
  }
}
