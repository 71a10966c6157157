package io.wharf.exec.window;

import io.wharf.exec.aggregate.Accumulators;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.ColumnBuilder;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Evaluates a spilled partition a few blocks at a time. Each chunk has a margin of blocks on both
 * sides, which doubles until it holds every row that the calls read. An aggregate over an unbounded
 * frame needs no margin, because it merges the states of the blocks outside the chunk.
 */
final class SlidingEvaluator {
  private static final int MIN_TARGET_BLOCK_COUNT = 4;

  private final PlanNode.Window node;
  private final SpilledPartition partition;
  private final MemoryBudget.Lease lease;
  private final Batch firstBlock;
  private final Map<AggregateCall, ColumnBuilder> prefixStates = new HashMap<>();
  private final Map<AggregateCall, ColumnBuilder> suffixStates = new HashMap<>();

  /** Evaluates a chunk and passes on its rows [start, end). Returns false to stop. */
  interface ChunkConsumer {
    boolean accept(WindowChunk chunk, int start, int end);
  }

  SlidingEvaluator(PlanNode.Window node, SpilledPartition partition, MemoryBudget.Lease lease) {
    this.node = node;
    this.partition = partition;
    this.lease = lease;
    firstBlock = partition.readBlock(0);
    for (WindowCall call : node.calls()) {
      if (call instanceof WindowCall.Aggregated(var aggregate, var frame)
          && FrameAggregator.mergesStates(aggregate)) {
        if (reachesEnd(frame, frame.start(), WindowCall.BoundKind.UNBOUNDED_PRECEDING)) {
          prefixStates.put(aggregate, partition.accumulateStates(aggregate, false));
        }
        if (reachesEnd(frame, frame.end(), WindowCall.BoundKind.UNBOUNDED_FOLLOWING)) {
          suffixStates.put(aggregate, partition.accumulateStates(aggregate, true));
        }
      }
    }
  }

  /** Returns false if {@code consumer} did. Throws 53200 if a margin exceeds the memory. */
  boolean evaluate(ChunkConsumer consumer) {
    int blockCount = partition.getBlockCount();
    int margin = 1;
    long lastPeerIndex = 0;
    for (int target = 0; target < blockCount; ) {
      int targetEnd = Math.min(blockCount, target + Math.max(MIN_TARGET_BLOCK_COUNT, 2 * margin));
      int first = Math.max(0, target - margin);
      int last = Math.min(blockCount, targetEnd + margin);
      WindowChunk chunk = new WindowChunk(readBlocks(first, last), node);
      int start = (target - first) * Batch.MAX_ROWS;
      int end = Math.min(chunk.rows.rowCount(), (targetEnd - first) * Batch.MAX_ROWS);
      IntPredicate isExact =
          boundary ->
              (boundary > 0 || first == 0)
                  && (boundary < chunk.rows.rowCount() || last == blockCount);
      if (!node.calls().stream()
          .allMatch(
              call -> IntStream.range(start, end).allMatch(createCheck(chunk, call, isExact)))) {
        margin *= 2;
        continue;
      }
      int[] peerOfRow = chunk.peers.runOfRow();
      long precedingPeerCount = start == 0 ? 0 : lastPeerIndex - peerOfRow[start - 1];
      chunk.setExterior(
          new WindowChunk.Exterior(
              (long) first * Batch.MAX_ROWS,
              precedingPeerCount,
              partition.getRowCount(),
              firstBlock,
              call -> collectStates(call, first, blockCount - last)));
      if (!consumer.accept(chunk, start, end)) {
        return false;
      }
      lastPeerIndex = precedingPeerCount + peerOfRow[end - 1];
      target = targetEnd;
    }
    return true;
  }

  /** Without an ordering, all rows are peers of the current row. */
  private boolean reachesEnd(
      WindowCall.Frame frame, WindowCall.Bound bound, WindowCall.BoundKind unboundedKind) {
    return bound.kind() == unboundedKind
        || (bound.kind() == WindowCall.BoundKind.CURRENT_ROW
            && frame.unit() != WindowCall.Unit.ROWS
            && node.ordering().isEmpty());
  }

  private Batch readBlocks(int first, int last) {
    long stateBytes =
        Stream.of(prefixStates, suffixStates)
            .flatMap(states -> states.values().stream())
            .mapToLong(ColumnBuilder::getRetainedBytes)
            .sum();
    BatchBuilder rows = new BatchBuilder(Expressions.getTypes(node.input().outputs()));
    for (int index = first; index < last; index++) {
      rows.append(partition.readBlock(index));
      lease.resize(stateBytes + WindowChunk.estimateBytes(rows, node));
    }
    return rows.getView();
  }

  /**
   * Returns the test of whether {@code chunk} suffices for a row's result.
   *
   * @param isExact whether a boundary between rows would be the same in the whole partition
   */
  private IntPredicate createCheck(WindowChunk chunk, WindowCall call, IntPredicate isExact) {
    if (call instanceof WindowCall.Builtin builtin) {
      return switch (builtin.function()) {
        case ROW_NUMBER, DENSE_RANK, NTILE -> _ -> true;
        case RANK, PERCENT_RANK -> row -> isExact.test(chunk.peers.getStart(row));
        case CUME_DIST -> row -> isExact.test(chunk.peers.getEnd(row));
        case LAG, LEAD -> {
          IntToLongFunction neighbors = BuiltinEvaluator.findNeighbors(chunk, builtin);
          yield row ->
              isExact.test(Math.clamp(neighbors.applyAsLong(row), 0, chunk.rows.rowCount()));
        }
        case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> createFrameCheck(chunk, call, isExact);
      };
    }
    return createFrameCheck(chunk, call, isExact);
  }

  private IntPredicate createFrameCheck(WindowChunk chunk, WindowCall call, IntPredicate isExact) {
    WindowChunk.Frames frames = chunk.getFrames(call.frame());
    boolean hasPrefix =
        call instanceof WindowCall.Aggregated aggregated
            && prefixStates.containsKey(aggregated.call());
    boolean hasSuffix =
        call instanceof WindowCall.Aggregated aggregated
            && suffixStates.containsKey(aggregated.call());
    IntPredicate hasFrame =
        row ->
            (hasPrefix || isExact.test(frames.starts()[row]))
                && (hasSuffix || isExact.test(frames.ends()[row]));
    return switch (frames.exclusion()) {
      case NO_OTHERS, CURRENT_ROW -> hasFrame;
      case GROUP, TIES ->
          hasFrame.and(
              row ->
                  isExact.test(chunk.peers.getStart(row)) && isExact.test(chunk.peers.getEnd(row)));
    };
  }

  private Batch collectStates(AggregateCall call, int precedingCount, int followingCount) {
    ColumnBuilder states = new ColumnBuilder(Accumulators.getStateType(call));
    ColumnBuilder prefixes = prefixStates.get(call);
    if (prefixes != null) {
      states.appendRow(prefixes.getView(), precedingCount);
    }
    ColumnBuilder suffixes = suffixStates.get(call);
    if (suffixes != null) {
      states.appendRow(suffixes.getView(), followingCount);
    }
    return new Batch(states.getRowCount(), states.getView());
  }
}
