package io.wharf.coordinator.scheduler;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.protocol.task.FileList;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.WorkerState;
import io.wharf.schema.Field;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The files that one stage reads as bucket slices. Every task gets the same list, and reads its own
 * buckets of each file. Immutable.
 */
final class SlicedFiles {
  /** The {@link #loadedCopy} of a query. */
  static final int NO_COPY = -1;

  /** More deleted positions are fetched from the files' holders, which divide them by bucket. */
  private static final int MAX_ADDED_POSITION_COUNT = 1 << 15;

  /** A second copy may lag behind the first by this many deleted positions of a file. */
  private static final int MAX_SECOND_COPY_LAG = 16;

  /** A hedge starts warm if it must fetch at most this many slices, and one row in so many. */
  private static final int MAX_FETCHED_SLICE_COUNT = 4;

  private static final int MIN_ROWS_PER_FETCHED_ROW = 64;

  final SliceLayout layout;
  final List<FileVersion> files;
  final long rowCount;

  /** The copy whose owners must run the tasks, if the stage only loads the slices. */
  final int loadedCopy;

  final boolean hasSecondCopies;

  /** Its added positions are exactly those since a version that the owners have loaded. */
  final FileList list;

  /** {@code files} are committed. Those that {@code layout} has no record of are fetched. */
  SlicedFiles(
      SliceLayout layout,
      List<FileVersion> files,
      Set<Field> fields,
      int loadedCopy,
      long nowNanos) {
    this.layout = layout;
    this.files = files;
    this.loadedCopy = loadedCopy;
    long[] fileIds = new long[files.size()];
    long[] versionTags = new long[files.size()];
    LongStream.Builder addedPositions = LongStream.builder();
    int freePositionCount = MAX_ADDED_POSITION_COUNT;
    long totalRowCount = 0;
    long singleCopyRowCount = 0;
    int singleCopyCount = 0;
    for (int index = 0; index < fileIds.length; index++) {
      FileVersion version = files.get(index);
      fileIds[index] = version.file().id();
      versionTags[index] = FileList.computeVersionTag(version);
      SliceLayout.LoadRecord first = layout.findRecord(0, version, fields, nowNanos);
      SliceLayout.LoadRecord second = layout.findRecord(1, version, fields, nowNanos);
      totalRowCount += version.file().rowCount();
      if (loadedCopy == NO_COPY
          && (first == null
              || second == null
              || !second.canDerive(
                  version, first.countAddedPositions(version) + MAX_SECOND_COPY_LAG))) {
        second = null;
        singleCopyCount++;
        singleCopyRowCount += version.file().rowCount();
      }
      DeletionVector deleted = version.deleted();
      DeletionVector base =
          chooseBase(
              version,
              loadedCopy == 1 ? null : first,
              loadedCopy == 0 ? null : second,
              freePositionCount);
      if (base.cardinality() < deleted.cardinality()) {
        for (int position : deleted.listAddedPositions(base)) {
          addedPositions.add((long) index << 32 | position);
          freePositionCount--;
        }
      }
    }
    rowCount = totalRowCount;
    hasSecondCopies =
        loadedCopy == NO_COPY
            && singleCopyCount <= MAX_FETCHED_SLICE_COUNT
            && singleCopyRowCount * MIN_ROWS_PER_FETCHED_ROW <= totalRowCount;
    list = new FileList(fileIds, versionTags, Map.of(), Map.of(), addedPositions.build().toArray());
  }

  /** Returns the oldest loaded version that few inline positions turn into {@code version}. */
  private static DeletionVector chooseBase(
      FileVersion version,
      SliceLayout.@Nullable LoadRecord first,
      SliceLayout.@Nullable LoadRecord second,
      int maxAddedCount) {
    DeletionVector deleted = version.deleted();
    DeletionVector base = deleted;
    for (SliceLayout.LoadRecord record : Arrays.asList(first, second)) {
      if (record != null
          && record.deleted().cardinality() < base.cardinality()
          && record.canDerive(version, maxAddedCount)) {
        base = record.deleted();
      }
    }
    return base;
  }

  boolean isLoad() {
    return loadedCopy != NO_COPY;
  }

  /** Returns whether the finished {@code task} read one bucket, on the owner of its first copy. */
  boolean isOnFirstOwner(Task task) {
    List<Integer> buckets = task.getAssignment().tableBuckets();
    return buckets.size() == 1
        && task.getResult().node().equals(layout.getOwner(0, buckets.getFirst()));
  }

  /** Returns whether each bucket of {@code task} has a copy on a worker that is not excluded. */
  boolean hasCopies(Task task, NodeSelector nodes, Set<NodeAddress> excluded) {
    List<Integer> buckets = task.getAssignment().tableBuckets();
    // A task without a list of buckets has all of them.
    return !buckets.isEmpty()
        && buckets.stream()
            .allMatch(
                bucket ->
                    isUsable(0, bucket, nodes, excluded)
                        || (hasSecondCopies && isUsable(1, bucket, nodes, excluded)));
  }

  private boolean isUsable(int copy, int bucket, NodeSelector nodes, Set<NodeAddress> excluded) {
    return !excluded.contains(layout.getOwner(copy, bucket))
        && layout.isUsable(copy, bucket, nodes);
  }

  /** Returns the buckets that the stage reads. A load omits those of skipped owners. */
  List<Integer> listBuckets() {
    return IntStream.range(0, layout.getBucketCount())
        .filter(bucket -> !isLoad() || !layout.isSkipped(loadedCopy, bucket))
        .boxed()
        .toList();
  }

  long estimateRowCount(List<Integer> buckets) {
    double share = 0;
    for (int bucket : buckets) {
      share += layout.estimateShare(bucket);
    }
    return (long) (share * rowCount);
  }

  /**
   * Divides the buckets of {@code assignment} among the workers that are not {@code excluded}, or
   * returns nothing if there is none.
   */
  List<SplitAssignment> divideBuckets(
      SplitAssignment assignment, NodeSelector nodes, Set<NodeAddress> excluded) {
    Map<NodeAddress, List<Integer>> bucketsByNode = new LinkedHashMap<>();
    for (int bucket : assignment.tableBuckets()) {
      NodeAddress node = chooseNode(bucket, nodes, excluded);
      if (node == null) {
        return List.of();
      }
      bucketsByNode.computeIfAbsent(node, _ -> new ArrayList<>()).add(bucket);
    }
    List<SplitAssignment> parts = new ArrayList<>();
    bucketsByNode.forEach(
        (node, buckets) ->
            parts.add(assignment.withNode(node).withTableBuckets(buckets, assignment.files())));
    return parts;
  }

  /** A slow owner keeps its task, which is hedged: the second owner has a bucket of its own. */
  private @Nullable NodeAddress chooseNode(
      int bucket, NodeSelector nodes, Set<NodeAddress> excluded) {
    NodeAddress first = layout.getOwner(Math.max(0, loadedCopy), bucket);
    boolean isFirstUsable = isUsable(Math.max(0, loadedCopy), bucket, nodes, excluded);
    if (isLoad()) {
      if (!isFirstUsable) {
        throw WharfException.format(
            SqlState.IO_ERROR, "worker %s cannot load the slices of bucket %d", first, bucket);
      }
      return first;
    }
    if (isFirstUsable) {
      return first;
    }
    if (isUsable(1, bucket, nodes, excluded)) {
      return layout.getOwner(1, bucket);
    }
    WorkerState substitute = nodes.getRouter().findSubstitute(bucket, excluded);
    return substitute == null ? null : substitute.getAddress();
  }
}
