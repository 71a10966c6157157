package io.wharf.exec.window;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.aggregate.Accumulator;
import io.wharf.exec.aggregate.Accumulators;
import io.wharf.exec.aggregate.CallInput;
import io.wharf.exec.aggregate.GroupIds;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.sort.RowComparator;
import io.wharf.exec.sort.SortColumn;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Summarizes, for each boundary between the blocks of a spilled partition, the rows on one side of
 * it that are peers of the adjacent row on the other side. A chunk that cuts a peer group uses this
 * in place of the group's other rows. Immutable.
 */
final class OuterPeers {
  /** Entry i is for a chunk that has i blocks on this side of it. */
  private final long[] rowCounts;

  private final Map<AggregateCall, ColumnBuilder> statesByCall = new HashMap<>();

  /** Reads every block. The side is the partition's end if {@code fromEnd}, and else its start. */
  OuterPeers(
      PlanNode.Window node, SpilledPartition partition, Set<AggregateCall> calls, boolean fromEnd) {
    List<Variable> columns = node.input().outputs();
    RowComparator comparator = new RowComparator(SortColumn.resolve(node.ordering(), columns));
    int blockCount = partition.getBlockCount();
    rowCounts = new long[blockCount];
    calls.forEach(
        call -> statesByCall.put(call, new ColumnBuilder(Accumulators.getStateType(call))));
    PeerGroup group = new PeerGroup(calls, columns);
    Batch previous = null;
    for (int count = 0; count < blockCount; count++) {
      Batch block = partition.readBlock(fromEnd ? blockCount - 1 - count : count);
      int lastRow = block.rowCount() - 1;
      if (previous != null
          && comparator.compare(
                  previous, fromEnd ? 0 : previous.rowCount() - 1, block, fromEnd ? lastRow : 0)
              != 0) {
        group = new PeerGroup(calls, columns);
      }
      rowCounts[count] = group.rowCount;
      group.appendStates(statesByCall);
      WindowChunk.Runs peers = new WindowChunk(block, node).peers;
      int edgeRow = fromEnd ? 0 : lastRow;
      Batch edgePeers = Batches.slice(block, peers.getStart(edgeRow), peers.getEnd(edgeRow));
      if (edgePeers.rowCount() < block.rowCount()) {
        group = new PeerGroup(calls, columns);
      }
      group.addRows(edgePeers);
      previous = block;
    }
  }

  long getRowCount(int outerBlockCount) {
    return rowCounts[outerBlockCount];
  }

  /** Appends nothing unless {@code call} is among this summary's calls. */
  void appendState(AggregateCall call, int outerBlockCount, ColumnBuilder output) {
    ColumnBuilder states = statesByCall.get(call);
    if (states != null) {
      output.appendRow(states.getView(), outerBlockCount);
    }
  }

  long getRetainedBytes() {
    return statesByCall.values().stream().mapToLong(ColumnBuilder::getRetainedBytes).sum();
  }

  /** The rows of one peer group that have been read so far. */
  private static final class PeerGroup {
    private final List<Variable> columns;
    private final Map<AggregateCall, Accumulator> accumulators = new HashMap<>();
    private long rowCount;

    PeerGroup(Set<AggregateCall> calls, List<Variable> columns) {
      this.columns = columns;
      for (AggregateCall call : calls) {
        Accumulator accumulator = Accumulators.create(call);
        accumulator.reserveGroups(1);
        accumulators.put(call, accumulator);
      }
    }

    void addRows(Batch rows) {
      rowCount += rows.rowCount();
      int[] groupBuffer = new int[rows.rowCount()];
      accumulators.forEach(
          (call, accumulator) ->
              new CallInput(call, columns)
                  .addInput(
                      accumulator,
                      new GroupIds().setConstant(groupBuffer, 0, rows.rowCount(), 1),
                      rows));
    }

    void appendStates(Map<AggregateCall, ColumnBuilder> statesByCall) {
      accumulators.forEach(
          (call, accumulator) -> {
            accumulator.prepareOutput();
            accumulator.appendState(0, requireNonNull(statesByCall.get(call)));
          });
    }
  }
}
