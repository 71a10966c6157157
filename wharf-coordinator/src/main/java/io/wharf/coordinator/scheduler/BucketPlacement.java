package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.protocol.task.ExchangePages;
import io.wharf.rpc.NodeAddress;
import io.wharf.schema.Bucketing;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Divides a stage that scans tables by their buckets. Bucket b belongs to the holders of shard b.
 *
 * <p>Invariant: a task has whole buckets: all their files of every such scan, and all their rows of
 * every replicated residual and every exchange that is no broadcast. That also holds for retries
 * and hedges.
 */
final class BucketPlacement {
  /** Without files, the coordinator processes this many exchanged bytes itself. */
  private static final int MAX_LOCAL_BYTES = 256 << 10;

  private BucketPlacement() {}

  /** Returns those of a table's {@code files} that belong to {@code scan}. */
  static List<FileVersion> selectFiles(PlanNode.Scan scan, List<FileVersion> files) {
    PlanNode.ScanBuckets buckets = scan.buckets();
    return buckets == null
        ? files
        : files.stream()
            .filter(
                version ->
                    (findBucket(scan, version) == Bucketing.NO_BUCKET) == buckets.isResidual())
            .toList();
  }

  /** Returns {@code whole} with the buckets that have input, or none if no worker needs to run. */
  static SplitAssignment selectBuckets(Stage stage, SplitAssignment whole) {
    long[] rowCounts = countRows(stage, whole);
    long exchangedBytes = 0;
    List<Integer> buckets = new ArrayList<>();
    boolean hasFiles = false;
    Set<Integer> exchangeIds = stage.listDividedInputIds();
    boolean hasResidualFiles =
        stage.scans.stream()
            .anyMatch(scan -> scan.isReplicatedResidual() && !whole.getFiles(scan).isEmpty());
    for (int bucket = 0; bucket < rowCounts.length; bucket++) {
      long byteCount = 0;
      for (int exchangeId : exchangeIds) {
        byteCount +=
            requireNonNull(stage.exchangeProducers.get(exchangeId))
                .sumOutputBytes(exchangeId, bucket, bucket + 1);
      }
      if (rowCounts[bucket] > 0 || byteCount > 0 || hasResidualFiles) {
        buckets.add(bucket);
      }
      hasFiles |= rowCounts[bucket] > 0 || hasResidualFiles;
      exchangedBytes += byteCount;
    }
    return whole.withTableBuckets(
        hasFiles || exchangedBytes > MAX_LOCAL_BYTES ? buckets : List.of(), whole.files());
  }

  /** Divides {@code assignment} among the workers that are not {@code excluded}. */
  static List<SplitAssignment> divideBuckets(
      Stage stage, SplitAssignment assignment, Router router, Set<NodeAddress> excluded) {
    long[] rowCounts = countRows(stage, assignment);
    List<SplitAssignment> parts = new ArrayList<>();
    int[] partIndexes = new int[rowCounts.length];
    router
        .divideShards(assignment.tableBuckets(), shard -> rowCounts[shard], excluded)
        .forEach(
            (node, buckets) -> {
              Map<Integer, List<FileVersion>> files = new HashMap<>(assignment.files());
              stage.bucketedScans.forEach(
                  scan -> files.put(scan.getFileListId(), new ArrayList<>()));
              buckets.forEach(bucket -> partIndexes[bucket] = parts.size());
              parts.add(assignment.withNode(node).withTableBuckets(buckets, files));
            });
    for (PlanNode.Scan scan : parts.isEmpty() ? List.<PlanNode.Scan>of() : stage.bucketedScans) {
      for (FileVersion version : assignment.getFiles(scan)) {
        parts.get(partIndexes[findBucket(scan, version)]).getFiles(scan).add(version);
      }
    }
    return parts;
  }

  /** Returns what the complete {@code producer} wrote to the buckets of {@code assignment}. */
  static ExchangePages selectPages(Stage producer, int exchangeId, SplitAssignment assignment) {
    if (assignment.tableBuckets().isEmpty() || producer.isBroadcast(exchangeId)) {
      return producer.selectPages(exchangeId, assignment);
    }
    List<ExchangePages> parts =
        assignment.tableBuckets().stream()
            .filter(bucket -> producer.sumOutputBytes(exchangeId, bucket, bucket + 1) > 0)
            .map(
                bucket ->
                    producer.selectPages(exchangeId, assignment.withBuckets(bucket, bucket + 1)))
            .toList();
    return new ExchangePages(
        parts.stream().flatMap(part -> part.inlinePages().stream()).toList(),
        parts.stream().flatMap(part -> part.nodes().stream()).toList(),
        parts.stream().flatMapToInt(part -> IntStream.of(part.attemptNumbers())).toArray(),
        parts.stream().flatMapToInt(part -> IntStream.of(part.firstPages())).toArray(),
        parts.stream().flatMapToInt(part -> IntStream.of(part.endPages())).toArray(),
        parts.stream().flatMapToLong(part -> Arrays.stream(part.byteCounts())).toArray());
  }

  private static long[] countRows(Stage stage, SplitAssignment assignment) {
    long[] rowCounts = new long[stage.getTableBucketCount()];
    for (PlanNode.Scan scan : stage.bucketedScans) {
      for (FileVersion version : assignment.getFiles(scan)) {
        rowCounts[findBucket(scan, version)] += version.file().rowCount();
      }
    }
    return rowCounts;
  }

  private static int findBucket(PlanNode.Scan scan, FileVersion version) {
    return version.file().findBucket(requireNonNull(scan.buckets()).bucketing());
  }
}
