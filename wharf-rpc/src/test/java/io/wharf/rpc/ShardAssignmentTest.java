package io.wharf.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ShardAssignmentTest {
  private static final int WORKER_COUNT = 300;
  private static final ShardAssignment ASSIGNMENT = createAssignment(WORKER_COUNT);

  /** Plain hashing gives some worker 4 to 7 of 230 files, and 9 to 13 of 1,000. */
  @ParameterizedTest
  @CsvSource({"230, 2", "1000, 5"})
  void spreadsConsecutiveShardsEvenly(int shardCount, int maxShardsPerWorker) {
    for (int start = 0; start + shardCount <= ShardAssignment.SHARD_COUNT; start += 101) {
      Map<NodeAddress, Long> counts =
          IntStream.range(start, start + shardCount)
              .mapToObj(shard -> ASSIGNMENT.listHolders(shard).getFirst())
              .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
      assertThat(Collections.max(counts.values())).isLessThanOrEqualTo(maxShardsPerWorker);
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 4", "6, 6", "30, 30", "30, 32", "30, 60", "300, 256", "300, 300", "300, 600"})
  void givesEachWorkerAnEqualShareOfBuckets(int workerCount, int bucketCount) {
    ShardAssignment assignment = createAssignment(workerCount);
    Map<NodeAddress, Long> primaryCounts =
        IntStream.range(0, bucketCount)
            .mapToObj(bucket -> assignment.listHolders(bucket).getFirst())
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    Map<NodeAddress, Long> copyCounts =
        IntStream.range(0, bucketCount)
            .boxed()
            .flatMap(bucket -> assignment.listHolders(bucket).stream())
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));

    long share = Math.ceilDiv(bucketCount, workerCount);
    assertThat(Collections.max(primaryCounts.values())).isEqualTo(share);
    // A round's last second copy may find only its primary holder left.
    assertThat(Collections.max(copyCounts.values())).isLessThanOrEqualTo(2 * share + 1);
  }

  @Test
  void spreadsSecondCopiesOfOneWorkerOverManyOthers() {
    NodeAddress worker = new NodeAddress("w0", 1);
    Set<NodeAddress> secondaries =
        IntStream.range(0, ShardAssignment.SHARD_COUNT)
            .mapToObj(ASSIGNMENT::listHolders)
            .filter(holders -> holders.getFirst().equals(worker))
            .map(List::getLast)
            .collect(Collectors.toSet());
    assertThat(secondaries).hasSizeGreaterThan(30).doesNotContain(worker);
  }

  @ParameterizedTest
  @CsvSource({"3, 4", "30, 33", "300, 301", "300, 330"})
  void movesFewMoreShardsThanNewWorkersTake(int oldCount, int newCount) {
    ShardAssignment before = createAssignment(oldCount);
    ShardAssignment after = createAssignment(newCount);
    long movedCount =
        IntStream.range(0, ShardAssignment.SHARD_COUNT)
            .filter(
                shard -> !before.listHolders(shard).contains(after.listHolders(shard).getFirst()))
            .count();
    long minimumCount = (long) ShardAssignment.SHARD_COUNT * (newCount - oldCount) / newCount;

    assertThat(movedCount).isBetween(minimumCount / 2, 5 * minimumCount);
  }

  @ParameterizedTest
  @CsvSource({"4, 2", "12, 3", "13, 3", "300, 3", "300, 20"})
  void keepsCopiesInDifferentZonesAndBalanced(int workerCount, int zoneCount) {
    ShardAssignment assignment = createZonedAssignment(workerCount, zoneCount);
    int[] copyCounts = new int[workerCount];
    for (int shard = 0; shard < ShardAssignment.SHARD_COUNT; shard++) {
      List<NodeAddress> holders = assignment.listHolders(shard);
      assertThat(holders).hasSize(2);
      assertThat(holders.getFirst().port() % zoneCount)
          .isNotEqualTo(holders.getLast().port() % zoneCount);
      holders.forEach(holder -> copyCounts[holder.port()]++);
    }

    assertThat(IntStream.of(copyCounts).max().orElseThrow())
        .isLessThan((int) (1.25 * 2 * ShardAssignment.SHARD_COUNT / workerCount));
  }

  @Test
  void singleZoneStillHasTwoCopies() {
    ShardAssignment assignment = createZonedAssignment(4, 1);

    assertThat(IntStream.range(0, ShardAssignment.SHARD_COUNT))
        .allMatch(shard -> Set.copyOf(assignment.listHolders(shard)).size() == 2);
  }

  private static ShardAssignment createZonedAssignment(int workerCount, int zoneCount) {
    return new ShardAssignment(
        IntStream.range(0, workerCount)
            .mapToObj(
                index -> new Roster.Entry(new NodeAddress("w", index), 0, "z" + index % zoneCount))
            .toList());
  }

  private static ShardAssignment createAssignment(int workerCount) {
    return new ShardAssignment(
        IntStream.range(0, workerCount)
            .mapToObj(index -> new Roster.Entry(new NodeAddress("w" + index, 1), 0, ""))
            .toList());
  }
}
