package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.scan.RowRange;
import io.wharf.protocol.task.FileImport;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.PlanNode;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a task reads.
 *
 * @param node where the task should run
 * @param files by scan id
 * @param rowRanges by file id, for the files of the partitioned scan that it reads only in part
 * @param firstBucket with {@code endBucket}, its range of the exchanges' buckets
 * @param fileImport its files of a COPY; null if the stage has none
 * @param tableBuckets unless empty, its buckets of the stage's bucketed scans and of their
 *     exchanges, in place of the range
 */
record SplitAssignment(
    NodeAddress node,
    Map<Integer, List<FileVersion>> files,
    Map<Long, RowRange> rowRanges,
    int firstBucket,
    int endBucket,
    @Nullable FileImport fileImport,
    SplitAssignment.Slice slice,
    List<Integer> tableBuckets) {
  /**
   * One of {@code count} parts of the producers of an exchange.
   *
   * @param producers accepts the tasks of the part
   */
  record Slice(int exchangeId, int count, Predicate<Task> producers) {
    static final Slice WHOLE = new Slice(-1, 1, _ -> true);

    boolean contains(int inputExchangeId, Task producer) {
      return inputExchangeId != exchangeId || producers.test(producer);
    }
  }

  /** The unit of scanning: a row range of a file. */
  record Split(FileVersion version, RowRange range) {
    long getRowCount() {
      return (long) Math.min(range.end(), version.file().rowCount()) - range.start();
    }
  }

  /** Removes the first {@code rowCount} rows of {@code splits}, rounded up to whole segments. */
  static List<Split> takeRows(Deque<Split> splits, long rowCount) {
    List<Split> taken = new ArrayList<>();
    for (long freeRowCount = rowCount; freeRowCount > 0 && !splits.isEmpty(); ) {
      Split split = splits.removeFirst();
      long takenRowCount =
          Math.ceilDiv(freeRowCount, CachedFile.MAX_SEGMENT_ROWS) * CachedFile.MAX_SEGMENT_ROWS;
      if (takenRowCount < split.getRowCount()) {
        int position = (int) (split.range().start() + takenRowCount);
        splits.addFirst(new Split(split.version(), new RowRange(position, split.range().end())));
        split = new Split(split.version(), new RowRange(split.range().start(), position));
      }
      taken.add(split);
      freeRowCount -= split.getRowCount();
    }
    return taken;
  }

  /** Returns all of a stage's input. */
  static SplitAssignment createWhole(
      NodeAddress node,
      Map<Integer, List<FileVersion>> files,
      int bucketCount,
      @Nullable FileImport fileImport) {
    return new SplitAssignment(
        node, files, Map.of(), 0, bucketCount, fileImport, Slice.WHOLE, List.of());
  }

  List<FileVersion> getFiles(PlanNode.Scan scan) {
    return requireNonNull(files.get(scan.getFileListId()));
  }

  Split getSplit(FileVersion version) {
    return new Split(version, rowRanges.getOrDefault(version.file().id(), RowRange.ALL));
  }

  SplitAssignment withNode(NodeAddress newNode) {
    return new SplitAssignment(
        newNode, files, rowRanges, firstBucket, endBucket, fileImport, slice, tableBuckets);
  }

  SplitAssignment withBuckets(int first, int end) {
    return new SplitAssignment(node, files, rowRanges, first, end, fileImport, slice, List.of());
  }

  SplitAssignment withTableBuckets(
      List<Integer> buckets, Map<Integer, List<FileVersion>> newFiles) {
    return new SplitAssignment(
        node, newFiles, rowRanges, firstBucket, endBucket, fileImport, slice, buckets);
  }

  SplitAssignment withImport(@Nullable FileImport newImport) {
    return new SplitAssignment(
        node, files, rowRanges, firstBucket, endBucket, newImport, slice, tableBuckets);
  }

  SplitAssignment withSlice(Slice newSlice) {
    return new SplitAssignment(
        node, files, rowRanges, firstBucket, endBucket, fileImport, newSlice, tableBuckets);
  }

  /** Returns this share with only {@code selected} of the files of {@code scan}. */
  SplitAssignment withFiles(PlanNode.Scan scan, List<FileVersion> selected) {
    return withScan(scan, selected, rowRanges);
  }

  /** Returns this share with {@code splits}, at most one of each file, for {@code scan}. */
  SplitAssignment withSplits(PlanNode.Scan scan, List<Split> splits) {
    Map<Long, RowRange> ranges = new HashMap<>();
    for (Split split : splits) {
      if (!split.range().equals(RowRange.ALL)) {
        ranges.put(split.version().file().id(), split.range());
      }
    }
    return withScan(scan, splits.stream().map(Split::version).toList(), ranges);
  }

  private SplitAssignment withScan(
      PlanNode.Scan scan, List<FileVersion> scanFiles, Map<Long, RowRange> ranges) {
    Map<Integer, List<FileVersion>> newFiles = new HashMap<>(files);
    newFiles.put(scan.getFileListId(), scanFiles);
    return new SplitAssignment(
        node, newFiles, ranges, firstBucket, endBucket, fileImport, slice, tableBuckets);
  }
}
