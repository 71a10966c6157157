package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.rpc.ShardAssignment;
import io.wharf.schema.Bucketing;
import io.wharf.storage.file.DataFile;
import io.wharf.type.Value;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gives the new files of one statement consecutive shards in the order of their partitions, which a
 * {@link ShardAssignment} spreads evenly. A file with a bucket gets the shard of that number. Other
 * files keep the random shards of their ids.
 */
public final class ShardAllocator {
  private ShardAllocator() {}

  /**
   * Replaces the ids of {@code files}, which are not committed. Returns the new ids by the old.
   *
   * @param placement see {@link Scheduler#findPlacement}
   */
  public static Map<Long, Long> allocateIds(List<DataFile> files, @Nullable Bucketing placement) {
    List<DataFile> sorted =
        files.stream()
            .sorted(Comparator.comparing(ShardAllocator::toSortKey, Arrays::compare))
            .toList();
    Map<Long, Long> newIds = HashMap.newHashMap(files.size());
    int nextShard = sorted.isEmpty() ? 0 : ShardAssignment.getShard(sorted.getFirst().id());
    for (DataFile file : sorted) {
      int bucket = placement == null ? Bucketing.NO_BUCKET : file.findBucket(placement);
      newIds.put(
          file.id(),
          DataFile.replaceShard(file.id(), bucket == Bucketing.NO_BUCKET ? nextShard++ : bucket));
    }
    files.replaceAll(file -> file.withId(requireNonNull(newIds.get(file.id()))));
    return newIds;
  }

  /** Queries read ranges of numbers and dates, and single values of the other types. */
  private static long[] toSortKey(DataFile file) {
    long[] key = new long[file.partitionValues().size()];
    for (int index = 0; index < key.length; index++) {
      Value value = file.partitionValues().get(index);
      key[index] = value instanceof Value.LongValue(long number) ? number : value.hashCode();
    }
    return key;
  }
}
