package io.wharf.exec.join;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.expression.ExpressionCompiler;
import io.wharf.exec.expression.RowFilter;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.exec.pipeline.Selections;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.plan.PlanNode;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSplitter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Joins probe batches with a table. If every probe row has exactly one match, the probe columns
 * pass through without being copied.
 */
final class ProbeSink extends StreamingSink {
  private final TaskRuntime runtime;
  private final JoinLayout layout;
  private final JoinIndex index;
  private final JoinIndex.Prober prober;
  private final PairAssembler outputs;
  private final PairAssembler conditionInputs;
  private final boolean tracksProbeMatches;
  private final int maxPairCount;

  /** Null if the join has no condition. */
  private final @Nullable RowFilter condition;

  /** Shared by all drivers, which only set flags. Empty unless the layout tracks build matches. */
  private final boolean[] buildMatched;

  /** Null unless the table is one slice of the build side and probe matches count. */
  private final @Nullable SliceMatches slice;

  /** Null unless the condition has an inequality that an index could search. */
  private final @Nullable LazyRangeIndex ranges;

  /** Null until that index is built. */
  private RangeIndex.@Nullable Searcher searcher;

  private boolean[] probeMatched = {};
  private int[] chainRows = {};
  private int[] chainIds = {};
  private int[] pairRows = {};
  private int[] pairIds = {};
  private int[] selected = {};

  ProbeSink(
      TaskRuntime runtime,
      JoinLayout layout,
      JoinTable table,
      boolean[] buildMatched,
      @Nullable SliceMatches slice,
      @Nullable LazyRangeIndex ranges,
      BatchSink downstream) {
    super(downstream);
    this.runtime = runtime;
    this.layout = layout;
    this.buildMatched = buildMatched;
    this.slice = slice;
    this.ranges = ranges;
    index = table.index();
    maxPairCount = table.pages().getMaxGatherRowCount();
    prober = index.openProber();
    outputs = new PairAssembler(layout.outputs, layout.unmatchedOnlyOutputs, layout, table);
    conditionInputs = new PairAssembler(layout.conditionInputs, layout, table);
    tracksProbeMatches = layout.tracksProbeMatches();
    condition =
        layout.hasCondition()
            ? ExpressionCompiler.compileFilter(
                layout.condition,
                layout.conditionInputs,
                runtime.getContext().getEvaluationContext())
            : null;
  }

  @Override
  public boolean accept(Batch probe) {
    int rowCount = probe.rowCount();
    chainRows = Buffers.reserve(chainRows, rowCount);
    chainIds = Buffers.reserve(chainIds, rowCount);
    prober.findFirstRows(probe.selectColumns(layout.probeKeyIndexes), chainIds);
    int chainCount = removeAbsentKeys(rowCount);
    if (tracksProbeMatches) {
      probeMatched = Buffers.reserve(probeMatched, rowCount);
      Arrays.fill(probeMatched, 0, rowCount, false);
      if (slice != null) {
        slice.loadFlags(probe, probeMatched);
      }
    }
    boolean needsOnlyFirstRows =
        !index.hasDuplicates() || (condition == null && needsOneMatchPerProbeRow());
    boolean needsInput =
        needsOnlyFirstRows
            ? processPairs(probe, chainRows, chainIds, chainCount, true)
            : walkChains(probe, chainCount);
    if (slice != null && !slice.isLastSlice()) {
      slice.storeFlags(probe, probeMatched);
      return needsInput;
    }
    return needsInput && (!tracksProbeMatches || emitProbeRows(probe));
  }

  private boolean needsOneMatchPerProbeRow() {
    return tracksProbeMatches && !layout.emitsPairs();
  }

  /** Lists the probe rows that have a chain in {@code chainRows}, and returns their number. */
  private int removeAbsentKeys(int rowCount) {
    int[] ids = chainIds;
    int[] rows = chainRows;
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      signs |= ids[row];
    }
    if (signs >= 0) {
      for (int row = 0; row < rowCount; row++) {
        rows[row] = row;
      }
      return rowCount;
    }
    return Selections.removeNegative(ids, rowCount, rows);
  }

  private boolean walkChains(Batch probe, int chainCount) {
    pairRows = Buffers.reserve(pairRows, Batch.MAX_ROWS);
    pairIds = Buffers.reserve(pairIds, Batch.MAX_ROWS);
    boolean stopsAtProbeMatch = needsOneMatchPerProbeRow();
    // Without a condition, whoever flags a chain's first row goes on to flag the whole chain.
    boolean skipsFlaggedChains = condition == null && !layout.emitsPairs();
    int pairCount = 0;
    if (searcher != null) {
      searcher.startBatch(probe);
    }
    for (int chain = 0; chain < chainCount; chain++) {
      int row = chainRows[chain];
      if (skipsFlaggedChains && buildMatched[chainIds[chain]]) {
        continue;
      }
      RangeIndex.Searcher candidates = searcher;
      for (int id =
              candidates == null ? chainIds[chain] : candidates.findFirstRow(row, chainIds[chain]);
          id != BuildPages.NO_ROW;
          id = candidates == null ? index.getNextRow(id) : candidates.findNextRow()) {
        pairRows[pairCount] = row;
        pairIds[pairCount++] = id;
        if (pairCount == Batch.MAX_ROWS) {
          runtime.checkpoint();
          if (!processPairs(probe, pairRows, pairIds, pairCount, false)) {
            return false;
          }
          pairCount = 0;
          if (stopsAtProbeMatch && probeMatched[row]) {
            break;
          }
        }
      }
    }
    return processPairs(probe, pairRows, pairIds, pairCount, false);
  }

  /**
   * Applies the condition to pairs with equal keys, and records and emits the matches.
   *
   * @param distinctRows whether {@code rows} is strictly ascending
   */
  private boolean processPairs(
      Batch probe, int[] rows, int[] ids, int pairCount, boolean distinctRows) {
    if (pairCount > maxPairCount) {
      boolean needsInput = true;
      for (int start = 0; needsInput && start < pairCount; start += maxPairCount) {
        int end = Math.min(pairCount, start + maxPairCount);
        runtime.checkpoint();
        needsInput =
            processPairs(
                probe,
                Arrays.copyOfRange(rows, start, end),
                Arrays.copyOfRange(ids, start, end),
                end - start,
                false);
      }
      return needsInput;
    }
    int count = pairCount;
    if (condition != null && count > 0) {
      selected = Buffers.reserve(selected, count);
      int[] inputRows = distinctRows && count == probe.rowCount() ? null : rows;
      count = condition.select(conditionInputs.assemble(probe, inputRows, ids, count), selected);
      if (ranges != null && searcher == null) {
        ranges.recordRejectedPairs(pairCount - count, rows[pairCount - 1] - rows[0] + 1);
        searcher = ranges.tryOpenSearcher();
        if (searcher != null) {
          searcher.startBatch(probe);
        }
      }
      for (int i = 0; i < count; i++) {
        rows[i] = rows[selected[i]];
        ids[i] = ids[selected[i]];
      }
    }
    if (tracksProbeMatches) {
      flagProbeRows(rows, count);
    }
    if (buildMatched.length > 0) {
      for (int i = 0; i < count; i++) {
        // Reading first keeps the cache lines of hot rows shared between cores.
        if (!buildMatched[ids[i]]) {
          buildMatched[ids[i]] = true;
        }
      }
    }
    if (count == 0 || !layout.emitsPairs()) {
      return true;
    }
    int[] outputRows = distinctRows && count == probe.rowCount() ? null : rows;
    return BatchSplitter.emitSlices(outputs.assemble(probe, outputRows, ids, count), downstream);
  }

  private void flagProbeRows(int[] rows, int count) {
    boolean single = layout.kind == PlanNode.JoinKind.SINGLE;
    for (int i = 0; i < count; i++) {
      if (single && probeMatched[rows[i]]) {
        throw new WharfException(
            SqlState.CARDINALITY_VIOLATION,
            "more than one row returned by a subquery used as an expression");
      }
      probeMatched[rows[i]] = true;
    }
  }

  /** Emits the probe rows that the join kind selects by whether they matched. */
  private boolean emitProbeRows(Batch probe) {
    if (layout.kind == PlanNode.JoinKind.MARK) {
      return downstream.accept(outputs.assembleMarked(probe, probeMatched));
    }
    boolean emitsMatched = layout.kind == PlanNode.JoinKind.SEMI;
    int count = 0;
    for (int row = 0; row < probe.rowCount(); row++) {
      chainRows[count] = row;
      count += probeMatched[row] == emitsMatched ? 1 : 0;
    }
    int[] rows = count == probe.rowCount() ? null : chainRows;
    return count == 0 || downstream.accept(outputs.assemble(probe, rows, null, count));
  }
}
