package io.wharf.exec.window;

import io.wharf.exec.aggregate.Accumulators;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.WindowCall;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchBuilder;
import io.wharf.vector.BatchSink;
import io.wharf.vector.ColumnBuilder;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a spilled partition a few blocks at a time. Each chunk has a margin of blocks on both
 * sides, which doubles until it holds every row that the calls read. An aggregate over an unbounded
 * frame needs no margin, because it merges the states of the blocks outside the chunk. Neither does
 * a rank, or a frame that ends with a peer group, which use {@link OuterPeers}.
 */
final class SlidingEvaluator {
  /** The result of {@link #evaluate} if the sink needs no more input. */
  static final int STOPPED = -1;

  private static final int MIN_TARGET_BLOCK_COUNT = 4;

  private final PlanNode.Window node;
  private final SpilledPartition partition;

  private final Batch firstBlock;
  private final Map<AggregateCall, ColumnBuilder> prefixStates = new HashMap<>();
  private final Map<AggregateCall, ColumnBuilder> suffixStates = new HashMap<>();
  private final MemoryBudget.Lease stateLease;

  /** The aggregates whose frames start, and those whose frames end, with the row's peer group. */
  private final Set<AggregateCall> peerStartCalls = new HashSet<>();

  private final Set<AggregateCall> peerEndCalls = new HashSet<>();
  private final boolean readsWholePeerGroups;

  /** By whether they summarize the partition's end. Computed when a chunk first needs them. */
  private final Map<Boolean, OuterPeers> outerPeers = new HashMap<>();

  /** {@code stateLease} covers the states of the blocks. */
  SlidingEvaluator(
      PlanNode.Window node, SpilledPartition partition, MemoryBudget.Lease stateLease) {
    this.node = node;
    this.partition = partition;
    this.stateLease = stateLease;

    firstBlock = partition.readBlock(0);
    for (WindowCall call : node.calls()) {
      if (call instanceof WindowCall.Aggregated(var aggregate, var frame)
          && FrameAggregator.mergesStates(aggregate)) {
        if (reachesEnd(frame, frame.start(), WindowCall.BoundKind.UNBOUNDED_PRECEDING)) {
          prefixStates.put(aggregate, partition.accumulateStates(aggregate, false));
        } else if (isPeerBound(frame, frame.start())) {
          peerStartCalls.add(aggregate);
        }
        if (reachesEnd(frame, frame.end(), WindowCall.BoundKind.UNBOUNDED_FOLLOWING)) {
          suffixStates.put(aggregate, partition.accumulateStates(aggregate, true));
        } else if (isPeerBound(frame, frame.end())) {
          peerEndCalls.add(aggregate);
        }
      }
    }
    readsWholePeerGroups =
        !peerStartCalls.isEmpty()
            || !peerEndCalls.isEmpty()
            || node.calls().stream().anyMatch(SlidingEvaluator::isRank);
    reserveStates();
  }

  private void reserveStates() {
    stateLease.resize(
        Stream.of(prefixStates, suffixStates)
                .flatMap(states -> states.values().stream())
                .mapToLong(ColumnBuilder::getRetainedBytes)
                .sum()
            + outerPeers.values().stream().mapToLong(OuterPeers::getRetainedBytes).sum());
  }

  private synchronized OuterPeers getOuterPeers(boolean fromEnd) {
    OuterPeers peers = outerPeers.get(fromEnd);
    if (peers == null) {
      peers = new OuterPeers(node, partition, fromEnd ? peerEndCalls : peerStartCalls, fromEnd);
      outerPeers.put(fromEnd, peers);
      reserveStates();
    }
    return peers;
  }

  private static boolean isRank(WindowCall call) {
    return call instanceof WindowCall.Builtin builtin
        && (builtin.function() == WindowFunction.RANK
            || builtin.function() == WindowFunction.PERCENT_RANK
            || builtin.function() == WindowFunction.CUME_DIST);
  }

  private static boolean isPeerBound(WindowCall.Frame frame, WindowCall.Bound bound) {
    return bound.kind() == WindowCall.BoundKind.CURRENT_ROW && frame.unit() != WindowCall.Unit.ROWS;
  }

  /**
   * Returns whether ranges of blocks can be evaluated independently, and usually with a narrow
   * margin.
   */
  static boolean isDivisible(PlanNode.Window node) {
    return node.calls().stream()
        .allMatch(
            call ->
                switch (call) {
                  case WindowCall.Aggregated aggregated ->
                      FrameAggregator.mergesStates(aggregated.call());
                  case WindowCall.Builtin builtin ->
                      switch (builtin.function()) {
                        case ROW_NUMBER, NTILE, RANK, PERCENT_RANK, CUME_DIST, LAG, LEAD -> true;
                        case DENSE_RANK,
                            LAG_IGNORE_NULLS,
                            LEAD_IGNORE_NULLS,
                            FIRST_VALUE,
                            LAST_VALUE,
                            NTH_VALUE,
                            FIRST_VALUE_IGNORE_NULLS,
                            LAST_VALUE_IGNORE_NULLS,
                            NTH_VALUE_IGNORE_NULLS ->
                            false;
                      };
                });
  }

  /**
   * Evaluates blocks from {@code startBlock} until {@code endBlock}, or until one needs a margin of
   * more than {@code maxMargin} blocks. Unless the window {@link #isDivisible}, {@code startBlock}
   * is 0. Threads may call it concurrently. Throws 53200 if a margin exceeds the memory.
   *
   * @return the first block that was not evaluated, or {@link #STOPPED}
   */
  int evaluate(int startBlock, int endBlock, int maxMargin, ChunkEmitter emitter, BatchSink sink) {
    int blockCount = partition.getBlockCount();
    BatchBuilder rows = new BatchBuilder(Expressions.getTypes(node.input().outputs()));
    int margin = 1;
    long lastPeerIndex = 0;
    int target = startBlock;
    while (target < endBlock && margin <= maxMargin) {
      int targetEnd = Math.min(endBlock, target + Math.max(MIN_TARGET_BLOCK_COUNT, 2 * margin));
      int first = Math.max(0, target - margin);
      int last = Math.min(blockCount, targetEnd + margin);
      WindowChunk chunk = new WindowChunk(readBlocks(first, last, rows, emitter.rowLease), node);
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
      int rowCount = chunk.rows.rowCount();
      // The chunk's first and last peer groups may continue outside it. Their rows are emitted
      // separately.
      int firstGroupEnd = readsWholePeerGroups && first > 0 ? chunk.peers.getEnd(0) : 0;
      int lastGroupStart =
          readsWholePeerGroups && last < blockCount ? chunk.peers.getStart(rowCount - 1) : rowCount;
      for (int row = start; row < end; ) {
        OuterPeers preceding = row < firstGroupEnd ? getOuterPeers(false) : null;
        OuterPeers following = row >= lastGroupStart ? getOuterPeers(true) : null;
        int rangeEnd =
            Math.min(
                end, preceding != null ? firstGroupEnd : following != null ? end : lastGroupStart);
        chunk.setExterior(
            new WindowChunk.Exterior(
                (long) first * Batch.MAX_ROWS,
                precedingPeerCount,
                preceding == null ? 0 : preceding.getRowCount(first),
                following == null ? 0 : following.getRowCount(blockCount - last),
                partition.getRowCount(),
                firstBlock,
                call -> collectStates(call, first, blockCount - last, preceding, following)));
        if (!emitter.emitChunk(chunk, row, rangeEnd, sink)) {
          return STOPPED;
        }
        row = rangeEnd;
      }
      lastPeerIndex = precedingPeerCount + peerOfRow[end - 1];
      target = targetEnd;
    }
    emitter.releaseMemory();
    return target;
  }

  /** Without an ordering, all rows are peers of the current row. */
  private boolean reachesEnd(
      WindowCall.Frame frame, WindowCall.Bound bound, WindowCall.BoundKind unboundedKind) {
    return bound.kind() == unboundedKind
        || (isPeerBound(frame, bound) && node.ordering().isEmpty());
  }

  private Batch readBlocks(int first, int last, BatchBuilder rows, MemoryBudget.Lease lease) {
    rows.reset();
    for (int index = first; index < last; index++) {
      rows.append(partition.readBlock(index));
      lease.resize(WindowChunk.estimateBytes(rows, node));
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
        case ROW_NUMBER, DENSE_RANK, NTILE, RANK, PERCENT_RANK, CUME_DIST -> _ -> true;
        case LAG, LEAD, LAG_IGNORE_NULLS, LEAD_IGNORE_NULLS -> {
          IntToLongFunction neighbors = BuiltinEvaluator.findNeighbors(chunk, builtin);
          yield row ->
              isExact.test(Math.clamp(neighbors.applyAsLong(row), 0, chunk.rows.rowCount()));
        }
        case LAST_VALUE_IGNORE_NULLS -> {
          // A frame's start is irrelevant once a value lies between it and the frame's end.
          WindowChunk.Frames frames = chunk.getFrames(call.frame());
          CountedRows values = CountedRows.of(chunk, builtin);
          yield createFrameCheck(chunk, call, isExact)
              .or(
                  row ->
                      frames.exclusion() == WindowCall.Exclusion.NO_OTHERS
                          && isExact.test(frames.ends()[row])
                          && values.countBefore(frames.ends()[row])
                              > values.countBefore(frames.starts()[row]));
        }
        case FIRST_VALUE, LAST_VALUE, NTH_VALUE, FIRST_VALUE_IGNORE_NULLS, NTH_VALUE_IGNORE_NULLS ->
            createFrameCheck(chunk, call, isExact);
      };
    }
    return createFrameCheck(chunk, call, isExact);
  }

  private IntPredicate createFrameCheck(WindowChunk chunk, WindowCall call, IntPredicate isExact) {
    WindowChunk.Frames frames = chunk.getFrames(call.frame());
    boolean hasPrefix =
        call instanceof WindowCall.Aggregated aggregated
            && (prefixStates.containsKey(aggregated.call())
                || peerStartCalls.contains(aggregated.call()));
    boolean hasSuffix =
        call instanceof WindowCall.Aggregated aggregated
            && (suffixStates.containsKey(aggregated.call())
                || peerEndCalls.contains(aggregated.call()));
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

  /**
   * A summary of peers is null unless the emitted rows are in the chunk's peer group on its side.
   */
  private Batch collectStates(
      AggregateCall call,
      int precedingCount,
      int followingCount,
      @Nullable OuterPeers precedingPeers,
      @Nullable OuterPeers followingPeers) {
    ColumnBuilder states = new ColumnBuilder(Accumulators.getStateType(call));
    ColumnBuilder prefixes = prefixStates.get(call);
    if (prefixes != null) {
      states.appendRow(prefixes.getView(), precedingCount);
    }
    ColumnBuilder suffixes = suffixStates.get(call);
    if (suffixes != null) {
      states.appendRow(suffixes.getView(), followingCount);
    }
    if (precedingPeers != null) {
      precedingPeers.appendState(call, precedingCount, states);
    }
    if (followingPeers != null) {
      followingPeers.appendState(call, followingCount, states);
    }
    return new Batch(states.getRowCount(), states.getView());
  }
}
