package io.wharf.exec.window;

import io.wharf.exec.aggregate.GroupCountEstimator;
import io.wharf.exec.aggregate.GroupIds;
import io.wharf.exec.aggregate.GroupTable;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.sort.SortColumn;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes a Window node with a rank limit on one driver. For each partition it keeps a heap of the
 * smallest prefixes of the first sort key, and drops the rows whose prefix exceeds them all. With
 * too many partitions, too many ties or too little memory, it passes all further rows through.
 */
final class RankFilterSink implements BatchSink {
  private static final int MAX_GROUP_COUNT = 1 << 17;
  private static final int SAMPLED_GROUP_COUNT = 1 << 14;
  private static final int MAX_HEAP_WORD_COUNT = 1 << 20;
  private static final int MIN_COMPACTED_ROW_COUNT = 4 * Batch.MAX_ROWS;

  /** Holding more than one in this many input rows gains nothing. */
  private static final int MIN_REDUCTION = 2;

  private static final int MIN_JUDGED_ROW_COUNT = 1 << 17;

  private final MemoryBudget.Lease lease;
  private final BatchSink downstream;
  private final int limit;
  private final int[] keyIndexes;
  private final RowComparator order;
  private final List<Type> types;
  private final GroupTable groups;

  /** For each group, a binary max-heap of {@code limit} prefixes. */
  private long[] heaps = {};

  private BatchBuilder heldRows;
  private int[] heldGroups = {};
  private long[] heldPrefixes = {};
  private int nextCompactedRowCount = MIN_COMPACTED_ROW_COUNT;
  private long inputRowCount;
  private boolean bypasses;

  /** Null once the sample is complete, or has few groups. */
  private @Nullable GroupCountEstimator estimator = new GroupCountEstimator();

  private long[] prefixes = {};
  private int[] selectedRows = {};

  RankFilterSink(PlanNode.Window node, MemoryBudget.Lease lease, BatchSink downstream) {
    this.lease = lease;
    this.downstream = downstream;
    limit = node.rankLimit();
    keyIndexes = Batches.findIndexes(node.partitionKeys(), node.outputs());
    order = new RowComparator(SortColumn.resolve(node.ordering(), node.outputs()));
    types = Expressions.getTypes(node.outputs());
    groups = new GroupTable(Expressions.getTypes(node.partitionKeys()));
    heldRows = new BatchBuilder(types);
  }

  @Override
  public boolean accept(Batch batch) {
    if (bypasses) {
      return downstream.accept(batch);
    }
    GroupIds rowGroups = groups.assignGroups(batch.selectColumns(keyIndexes));
    int[] ids = rowGroups.getIds();
    long heapWordCount = (long) groups.getGroupCount() * limit;
    if (estimateGroupCount(rowGroups) > MAX_GROUP_COUNT || heapWordCount > MAX_HEAP_WORD_COUNT) {
      return startBypass() && downstream.accept(batch);
    }
    if (heapWordCount > heaps.length) {
      int oldLength = heaps.length;
      heaps = Arrays.copyOf(heaps, 2 * (int) heapWordCount);
      Arrays.fill(heaps, oldLength, heaps.length, Long.MAX_VALUE);
    }
    holdLeadingRows(batch, ids);
    if (heldRows.getRowCount() >= nextCompactedRowCount) {
      compactRows();
      if (inputRowCount >= MIN_JUDGED_ROW_COUNT
          && heldRows.getRowCount() > inputRowCount / MIN_REDUCTION) {
        return startBypass();
      }
    }
    long bytes =
        groups.getRetainedBytes()
            + heldRows.getRetainedBytes()
            + 8L * heaps.length
            + 12L * heldGroups.length;
    return lease.tryResize(bytes) || startBypass();
  }

  @Override
  public void finish() {
    startBypass();
    downstream.finish();
  }

  /** Returns the groups so far or, once, an estimate for the whole input. */
  private long estimateGroupCount(GroupIds rowGroups) {
    GroupCountEstimator sample = estimator;
    if (sample != null && groups.getGroupCount() >= inputRowCount / MIN_REDUCTION) {
      sample.addRows(rowGroups);
      if (groups.getGroupCount() >= SAMPLED_GROUP_COUNT) {
        estimator = null;
        return sample.estimateGroupCount();
      }
    } else {
      estimator = null;
    }
    return groups.getGroupCount();
  }

  private void holdLeadingRows(Batch batch, int[] ids) {
    int rowCount = batch.rowCount();
    inputRowCount += rowCount;
    prefixes = Buffers.reserve(prefixes, rowCount);
    selectedRows = Buffers.reserve(selectedRows, rowCount);
    order.computePrefixes(batch, prefixes);
    for (int row = 0; row < rowCount; row++) {
      if (prefixes[row] < heaps[ids[row] * limit]) {
        replaceGreatest(ids[row] * limit, prefixes[row]);
      }
    }
    int start = heldRows.getRowCount();
    if (start + rowCount > heldGroups.length) {
      heldGroups = Arrays.copyOf(heldGroups, 2 * (start + rowCount));
      heldPrefixes = Arrays.copyOf(heldPrefixes, heldGroups.length);
    }
    heldRows.appendSelected(
        batch, selectedRows, 0, selectLeadingRows(ids, prefixes, rowCount, selectedRows, start));
  }

  /**
   * Lists in {@code rows} those that no heap excludes, holds their groups and prefixes from {@code
   * heldOffset} on, and returns their number.
   */
  private int selectLeadingRows(
      int[] rowGroups, long[] rowPrefixes, int rowCount, int[] rows, int heldOffset) {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      if (rowPrefixes[row] <= heaps[rowGroups[row] * limit]) {
        heldGroups[heldOffset + count] = rowGroups[row];
        heldPrefixes[heldOffset + count] = rowPrefixes[row];
        rows[count++] = row;
      }
    }
    return count;
  }

  private void replaceGreatest(int offset, long prefix) {
    int parent = 0;
    for (int child = 1; child < limit; child = 2 * parent + 1) {
      child += child + 1 < limit && heaps[offset + child + 1] > heaps[offset + child] ? 1 : 0;
      if (heaps[offset + child] <= prefix) {
        break;
      }
      heaps[offset + parent] = heaps[offset + child];
      parent = child;
    }
    heaps[offset + parent] = prefix;
  }

  private void compactRows() {
    int[] rows = new int[heldRows.getRowCount()];
    int count = selectLeadingRows(heldGroups, heldPrefixes, rows.length, rows, 0);
    BatchBuilder remaining = new BatchBuilder(types);
    remaining.appendSelected(heldRows.getView(), rows, 0, count);
    heldRows = remaining;
    nextCompactedRowCount = (int) Math.clamp(2L * count, MIN_COMPACTED_ROW_COUNT, 1 << 29);
  }

  /** Emits the held rows, and returns false if the consumer needs no more. */
  private boolean startBypass() {
    bypasses = true;
    int[] rows = new int[heldRows.getRowCount()];
    int count = selectLeadingRows(heldGroups, heldPrefixes, rows.length, rows, 0);
    Batch view = heldRows.getView();
    heldRows = new BatchBuilder(types);
    heaps = new long[0];
    boolean needsInput = true;
    for (int start = 0; needsInput && start < count; start += Batch.MAX_ROWS) {
      needsInput =
          downstream.accept(
              Batches.gather(view, rows, start, Math.min(Batch.MAX_ROWS, count - start)));
    }
    lease.release();
    return needsInput;
  }
}
