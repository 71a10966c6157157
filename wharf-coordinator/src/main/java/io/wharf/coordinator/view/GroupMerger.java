package io.wharf.coordinator.view;

import io.wharf.exec.aggregate.Accumulators;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.PhysicalType;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Collects the selected groups of a view as the output of a query's PARTIAL step. Few groups are
 * passed on as they are, because the next step merges them anyway. Not thread-safe.
 */
final class GroupMerger {
  static final int MAX_UNMERGED_GROUP_COUNT = 4096;

  private final PlanNode.Aggregate partial;
  private final GroupSelector selector;
  private final StateMemory memory;

  /**
   * {@code selector} outputs the states of {@link GroupStates#extendAggregate} of {@code partial}.
   */
  GroupMerger(PlanNode.Aggregate partial, GroupSelector selector, StateMemory memory) {
    this.memory = memory;
    this.partial = partial;
    this.selector = selector;
  }

  /**
   * Returns immutable batches with the outputs of the PARTIAL step.
   *
   * @param viewGroups have the view's states
   * @param queryGroups have passed the selector
   */
  List<Batch> mergeGroups(List<GroupStates> viewGroups, List<GroupStates> queryGroups) {
    List<Batch> output = new ArrayList<>();
    if (queryGroups.isEmpty()
        && viewGroups.stream().mapToLong(GroupStates::groupCount).sum()
            <= MAX_UNMERGED_GROUP_COUNT) {
      Set<ColumnVector> immutableColumns = Collections.newSetFromMap(new IdentityHashMap<>());
      BatchSink sink =
          batch -> output.add(memory.retainBatch(convertStates(batch, immutableColumns)));
      for (GroupStates groups : viewGroups) {
        immutableColumns.clear();
        groups.batches().forEach(batch -> immutableColumns.addAll(Arrays.asList(batch.columns())));
        selector.accept(groups, sink);
      }
      return output;
    }
    GroupedAggregator total = new GroupedAggregator(partial);
    BatchSink sink =
        batch -> {
          memory.addStates(total, batch);
          return true;
        };
    viewGroups.forEach(groups -> selector.accept(groups, sink));
    queryGroups.forEach(groups -> groups.batches().forEach(sink::accept));
    total.prepareOutput();
    total.openStates().emitAll(batch -> output.add(Batches.copy(batch)));
    return output;
  }

  /** Drops the row counts, and turns the averages that stand for exact sums back into sums. */
  private Batch convertStates(Batch states, Set<ColumnVector> immutableColumns) {
    int rowCount = states.rowCount();
    List<Variable> outputs = partial.outputs();
    ColumnVector[] columns = new ColumnVector[outputs.size()];
    for (int index = 0; index < columns.length; index++) {
      ColumnVector column = states.getColumn(index);
      if (column instanceof BytesColumn averages
          && outputs.get(index).type().getPhysicalType() == PhysicalType.INT128) {
        columns[index] = Accumulators.extractExactSums(averages, rowCount);
      } else {
        columns[index] =
            immutableColumns.contains(column)
                ? column
                : Batches.copy(new Batch(rowCount, column)).getColumn(0);
      }
    }
    return new Batch(rowCount, columns);
  }
}
