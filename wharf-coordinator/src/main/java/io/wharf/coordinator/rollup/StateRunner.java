package io.wharf.coordinator.rollup;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.coordinator.scheduler.ResultCursor;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.exec.write.PartitionSplitter;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.Gatherer;
import io.wharf.worker.LocalInputs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Computes the states of one {@link RollupPlan} for one query, from files or from changed rows. */
final class StateRunner {
  /** Of all aggregators together. Further states are not read, since they could not be cached. */
  private static final long MAX_AGGREGATOR_BYTES = 64 << 20;

  /** The rows that lead from an entry's {@code states} to a query's snapshot. */
  record Update(GroupStates states, List<PartitionChange.Rows> changes, boolean isBackward) {}

  private final RollupPlan plan;
  private final RollupStatement statement;

  StateRunner(RollupPlan plan, RollupStatement statement) {
    this.plan = plan;
    this.statement = statement;
  }

  /** Returns the states of each of {@code partitions}, or null if they cannot be cached. */
  @Nullable List<GroupStates> scanPartitions(List<Partition> partitions) {
    Set<List<Value>> selected =
        new HashSet<>(Lists.mapAll(partitions, partition -> partition.values));
    RollupPlan.Tagged tagged = plan.planPartitions(partitions.getFirst().table.definition);
    List<Variable> columns = tagged.root().outputs();
    Exchange exchange =
        new Exchange(0, Exchange.Kind.BROADCAST, Expression.TRUE, columns, List.of());
    Map<List<Value>, GroupedAggregator> groups =
        collectStates(
            tagged,
            List.of(
                new Fragment(
                    0,
                    tagged.root(),
                    Fragment.Distribution.SOURCE,
                    new Fragment.ToExchanges(List.of(exchange), List.of())),
                createLocalFragment(new PlanNode.ExchangeInput(exchange.id(), columns))),
            PlanInputs.ofFiles(
                (scan, keySets) ->
                    statement.inputs().fileLister().apply(scan, keySets).stream()
                        .filter(
                            version ->
                                scan.replicated()
                                    || selected.contains(version.file().partitionValues()))
                        .toList(),
                LocalInputs.NONE,
                null));
    // The metadata of an imported table may misstate the partition of a file.
    if (groups == null || !selected.containsAll(groups.keySet())) {
      return null;
    }
    return Lists.mapAll(
        partitions,
        partition -> {
          GroupedAggregator aggregator = groups.get(partition.values);
          return aggregator == null ? GroupStates.EMPTY : GroupStates.copyOf(aggregator);
        });
  }

  /** Returns the result of each of {@code updates}, or an empty value where it would be inexact. */
  List<Optional<GroupStates>> applyUpdates(List<Update> updates) {
    RollupPlan.Tagged tagged = plan.planChanges();
    BatchSource rows = new MorselSource(1, () -> (_, sink) -> emitRows(updates, sink));
    Map<List<Value>, GroupedAggregator> groups =
        collectStates(
            tagged,
            List.of(createLocalFragment(tagged.root())),
            PlanInputs.ofFiles(statement.inputs().fileLister(), (_, _) -> rows, null));
    List<Optional<GroupStates>> results = new ArrayList<>();
    for (int index = 0; index < updates.size(); index++) {
      results.add(
          groups == null
              ? Optional.empty()
              : Optional.ofNullable(
                  updates
                      .get(index)
                      .states()
                      .applyChanges(
                          groups.get(List.of(Value.of(getTag(index, false)))),
                          groups.get(List.of(Value.of(getTag(index, true)))))));
    }
    return results;
  }

  private static long getTag(int updateIndex, boolean isAdded) {
    return 2L * updateIndex + (isAdded ? 1 : 0);
  }

  private static Fragment createLocalFragment(PlanNode root) {
    return new Fragment(1, root, Fragment.Distribution.SINGLE, new Fragment.ToClient());
  }

  private boolean emitRows(List<Update> updates, BatchSink sink) {
    TaggedRowWriter writer = new TaggedRowWriter(plan.listFields(), sink);
    for (int index = 0; index < updates.size(); index++) {
      Update update = updates.get(index);
      for (PartitionChange.Rows rows : update.changes()) {
        writer.writeRows(rows, rows.removedRows(), getTag(index, update.isBackward()));
        writer.writeRows(rows, rows.addedRows(), getTag(index, !update.isBackward()));
      }
    }
    writer.flush();
    return true;
  }

  /** Runs {@code fragments}, and returns their states by tags, or null if they are too large. */
  private @Nullable Map<List<Value>, GroupedAggregator> collectStates(
      RollupPlan.Tagged tagged, List<Fragment> fragments, PlanInputs inputs) {
    List<Variable> columns = tagged.root().outputs();
    int[] stateColumns = Batches.findIndexes(plan.extended().outputs(), columns);
    PartitionSplitter splitter = new PartitionSplitter(tagged.tags(), columns);
    Gatherer[] gatherers = Gatherer.createArray(stateColumns.length);
    Map<List<Value>, GroupedAggregator> groups = new HashMap<>();
    AtomicLong retainedBytes = new AtomicLong();
    try (Execution execution = statement.executor().apply(fragments, inputs)) {
      ResultCursor cursor = execution.openCursor();
      for (Batch batch = cursor.nextBatch(); batch != null; batch = cursor.nextBatch()) {
        Batch states = batch.selectColumns(stateColumns);
        splitter.split(
            batch,
            (tags, rows, offset, count) -> {
              GroupedAggregator aggregator =
                  groups.computeIfAbsent(tags, _ -> new GroupedAggregator(plan.extended()));
              long previousBytes = aggregator.getRetainedBytes();
              aggregator.addStates(Gatherer.gatherBatch(gatherers, states, rows, offset, count));
              retainedBytes.addAndGet(aggregator.getRetainedBytes() - previousBytes);
            });
        if (retainedBytes.get() > MAX_AGGREGATOR_BYTES) {
          return null;
        }
      }
    }
    return groups;
  }
}
