package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.PlanNode;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.Ordering;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The states of the rows that were removed from a partition, and of those that were added. One
 * signed state would not do, because a sum's state is NULL at a count of zero.
 */
record StateDelta(GroupStates removed, GroupStates added) {
  static StateDelta ofBase(GroupStates states) {
    return new StateDelta(GroupStates.EMPTY, states);
  }

  long getRetainedBytes() {
    return removed.retainedBytes() + added.retainedBytes();
  }

  int getGroupCount() {
    return removed.groupCount() + added.groupCount();
  }

  /**
   * Returns one delta with the effect of all {@code deltas}, whose states {@code node} describes.
   */
  static StateDelta combine(PlanNode.Aggregate node, List<StateDelta> deltas) {
    return deltas.size() == 1
        ? deltas.getFirst()
        : new StateDelta(
            requireNonNull(sum(node, Lists.mapAll(deltas, delta -> ofBase(delta.removed)))),
            requireNonNull(sum(node, Lists.mapAll(deltas, delta -> ofBase(delta.added)))));
  }

  static @Nullable GroupStates sum(PlanNode.Aggregate node, List<StateDelta> parts) {
    return parts.size() == 1 && parts.getFirst().removed.groupCount() == 0
        ? parts.getFirst().added
        : sum(
            node,
            parts,
            (states, sink) -> states.batches().forEach(sink::accept),
            GroupedAggregator::addStates);
  }

  /**
   * Returns the states of the rows that {@code parts} add and do not remove, or null if those
   * cannot be told without the rows. Each removed row must be among the added ones.
   *
   * @param selector converts the states of a part to those of {@code node}. All calls pass one
   *     sink.
   * @param merger adds states to the total, and may reserve their memory
   */
  static @Nullable GroupStates sum(
      PlanNode.Aggregate node,
      List<StateDelta> parts,
      BiConsumer<GroupStates, BatchSink> selector,
      BiConsumer<GroupedAggregator, Batch> merger) {
    GroupedAggregator total = new GroupedAggregator(node);
    BatchSink sink =
        batch -> {
          merger.accept(total, batch);
          return true;
        };
    parts.forEach(part -> selector.accept(part.removed, sink));
    List<Batch> removed = List.of();
    if (total.getGroupCount() > 0) {
      if (!total.isInvertible()) {
        if (!isInvertibleWithoutExtremes(node)) {
          return null;
        }
        removed = copyStates(total);
      }
      total.negateStates();
    }
    parts.forEach(part -> selector.accept(part.added, sink));
    return removed.isEmpty() || keepsExtremes(node, removed, copyStates(total))
        ? GroupStates.copyOf(total)
        : null;
  }

  private static boolean isExtreme(AggregateCall call) {
    return call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX;
  }

  private static boolean isInvertibleWithoutExtremes(PlanNode.Aggregate node) {
    List<AggregateCall> others = node.calls().stream().filter(call -> !isExtreme(call)).toList();
    return new GroupedAggregator(
            new PlanNode.Aggregate(node.input(), node.keys(), others, node.step()))
        .isInvertible();
  }

  /** Returns all groups, even empty ones, in the order in which they were first added. */
  private static List<Batch> copyStates(GroupedAggregator aggregator) {
    List<Batch> batches = new ArrayList<>();
    aggregator.prepareOutput();
    aggregator.openStates().emitAll(batch -> batches.add(Batches.copy(batch)));
    return batches;
  }

  /**
   * Returns whether no removed row had the minimum or maximum of a group that still has rows. The
   * groups of {@code removed} are the first of {@code total}.
   */
  private static boolean keepsExtremes(
      PlanNode.Aggregate node, List<Batch> removed, List<Batch> total) {
    int rowCountIndex = node.outputs().size() - 1;
    for (int index = 0; index < removed.size(); index++) {
      for (AggregateCall call : node.calls().stream().filter(StateDelta::isExtreme).toList()) {
        int column = node.outputs().indexOf(call.output());
        for (int row = 0; row < removed.get(index).rowCount(); row++) {
          Value extreme = removed.get(index).getColumn(column).getValue(row);
          if (!extreme.isNull()
              && !total.get(index).getColumn(rowCountIndex).getValue(row).equals(Value.of(0L))
              && Ordering.compare(
                      call.output().type(),
                      extreme,
                      total.get(index).getColumn(column).getValue(row))
                  == 0) {
            return false;
          }
        }
      }
    }
    return true;
  }
}
