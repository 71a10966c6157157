package io.wharf.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.schema.Bucketing;
import io.wharf.vector.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The workers that cache each shard of the files. It is a function of a roster's addresses and
 * zones, so all nodes compute the same one. Immutable.
 *
 * <p>A file's shard is the low bits of its id, and the files of one load have consecutive shards in
 * the order of their partitions. Shards go to workers by rendezvous hashing, with a bound on each
 * worker's load in every block of consecutive shards. So a range of partitions is spread almost
 * evenly, and a join or a departure moves a small multiple of one worker's share. The second copies
 * are ranked independently, so those of one worker are spread over many others. A second copy is in
 * another zone than the first, unless all workers are in one.
 *
 * <p>A table's buckets are the first shards, and each holds a large part of the table. So those go
 * to the workers in rounds, in which each worker gets one.
 */
public final class ShardAssignment {
  public static final int SHARD_COUNT = Bucketing.MAX_BUCKET_COUNT;

  /** In a smaller cluster, second copies would halve the caches for little choice. */
  private static final int MIN_REPLICATED_WORKER_COUNT = 4;

  private static final int[] BLOCK_SIZES = {16, 64, 256, 1024, SHARD_COUNT};
  private static final double MAX_RELATIVE_LOAD = 1.15;

  /** Each round moves several shards when a worker joins. The blocks balance later shards. */
  private static final int ROUND_COUNT = 2;

  private static final long FULL_BLOCK_PENALTY = 1L << 56;
  private static final long LATER_ROUND_PENALTY = FULL_BLOCK_PENALTY * (BLOCK_SIZES.length + 1);

  private final List<NodeAddress> workers;
  private final List<String> zones;

  /** By worker, a number that it shares with the workers that must not hold its second copies. */
  private final int[] failureDomains;

  /** By copy and shard, an index in {@link #workers}. */
  private final int[][] holderIndexes;

  /** Takes time in proportion to the workers, about 0.1 s for 300. */
  public ShardAssignment(List<Roster.Entry> entries) {
    this.workers = entries.stream().map(Roster.Entry::address).toList();
    this.zones = listZones(entries);
    boolean hasSeveralZones = zones.stream().distinct().count() > 1;
    this.failureDomains =
        IntStream.range(0, zones.size())
            .map(
                index ->
                    hasSeveralZones && !zones.get(index).isEmpty()
                        ? zones.indexOf(zones.get(index))
                        : index)
            .toArray();
    long[] workerHashes = workers.stream().mapToLong(ShardAssignment::hashAddress).toArray();
    int copyCount = workers.size() >= MIN_REPLICATED_WORKER_COUNT ? 2 : Math.min(1, workers.size());
    holderIndexes = new int[copyCount][SHARD_COUNT];
    for (int copy = 0; copy < copyCount; copy++) {
      assignCopy(copy, workerHashes);
    }
  }

  public static int getShard(long fileId) {
    return (int) fileId & (SHARD_COUNT - 1);
  }

  /** Returns whether {@code roster} has this assignment. */
  public boolean matches(Roster roster) {
    return workers.equals(roster.listAddresses()) && zones.equals(listZones(roster.workers()));
  }

  private static List<String> listZones(List<Roster.Entry> entries) {
    return entries.stream().map(Roster.Entry::zone).toList();
  }

  /**
   * Returns the primary holder of {@code shard}, and then the holder of its second copy, if any.
   */
  public List<NodeAddress> listHolders(int shard) {
    List<NodeAddress> holders = new ArrayList<>(holderIndexes.length);
    for (int[] indexes : holderIndexes) {
      holders.add(workers.get(indexes[shard]));
    }
    return holders;
  }

  private void assignCopy(int copy, long[] workerHashes) {
    int[][] freeCounts = new int[BLOCK_SIZES.length][workerHashes.length];
    int[] nextRounds = new int[workerHashes.length];
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      if (shard == ROUND_COUNT * workerHashes.length) {
        Arrays.fill(nextRounds, ROUND_COUNT);
      }
      long shardHash = Hashing.mix(2L * shard + copy + 1);
      for (int level = 0; level < BLOCK_SIZES.length && shard % BLOCK_SIZES[level] == 0; level++) {
        resetCapacities(freeCounts[level], BLOCK_SIZES[level], ~shardHash + level, workerHashes);
      }
      int excludedDomain = copy == 0 ? -1 : failureDomains[holderIndexes[0][shard]];
      int holderIndex =
          findBestWorker(shardHash, workerHashes, freeCounts, nextRounds, excludedDomain);
      holderIndexes[copy][shard] = holderIndex;
      nextRounds[holderIndex] = Math.min(ROUND_COUNT, nextRounds[holderIndex] + 1);
      for (int[] counts : freeCounts) {
        counts[holderIndex]--;
      }
    }
  }

  /** Rounds each capacity by a hash, so that few of them change with the number of workers. */
  private static void resetCapacities(
      int[] capacities, int blockSize, long blockHash, long[] workerHashes) {
    double capacity = MAX_RELATIVE_LOAD * blockSize / capacities.length;
    for (int index = 0; index < capacities.length; index++) {
      double fraction = (double) (Hashing.mix(blockHash ^ workerHashes[index]) >>> 11) * 0x1p-53;
      capacities[index] = Math.max(1, (int) (capacity + fraction));
    }
  }

  /**
   * Returns the worker with the highest hash among those of the earliest round that are full in the
   * fewest blocks.
   */
  private int findBestWorker(
      long shardHash,
      long[] workerHashes,
      int[][] freeCounts,
      int[] nextRounds,
      int excludedDomain) {
    int bestIndex = -1;
    long bestScore = Long.MIN_VALUE;
    for (int index = 0; index < workerHashes.length; index++) {
      long score =
          (Hashing.mix(shardHash ^ workerHashes[index]) >>> 8)
              - nextRounds[index] * LATER_ROUND_PENALTY;
      for (int level = 0; level < freeCounts.length && score > bestScore; level++) {
        score -= freeCounts[level][index] > 0 ? 0 : FULL_BLOCK_PENALTY;
      }
      if (score > bestScore && failureDomains[index] != excludedDomain) {
        bestIndex = index;
        bestScore = score;
      }
    }
    return bestIndex;
  }

  private static long hashAddress(NodeAddress address) {
    byte[] name = address.toString().getBytes(UTF_8);
    return Hashing.hashBytes(name, 0, name.length);
  }
}
