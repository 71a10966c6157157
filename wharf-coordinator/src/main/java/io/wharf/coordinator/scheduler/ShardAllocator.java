package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.rpc.ShardAssignment;
import io.wharf.storage.file.DataFile;
import io.wharf.type.Value;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives the new files of one statement consecutive shards in the order of their partitions, which
 * an {@link ShardAssignment} spreads evenly. Other files keep the random shards of their ids.
 */
public final class ShardAllocator {
  private ShardAllocator() {}

  /** Replaces the ids of {@code files}, which are not committed. Returns the new ids by the old. */
  public static Map<Long, Long> allocateIds(List<DataFile> files) {
    List<DataFile> sorted =
        files.stream()
            .sorted(Comparator.comparing(ShardAllocator::toSortKey, Arrays::compare))
            .toList();
    Map<Long, Long> newIds = HashMap.newHashMap(files.size());
    for (DataFile file : sorted) {
      long id = file.id();
      int shard = ShardAssignment.getShard(sorted.getFirst().id() + newIds.size());
      newIds.put(
          id, Math.max(id - ShardAssignment.getShard(id), ShardAssignment.SHARD_COUNT) + shard);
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
