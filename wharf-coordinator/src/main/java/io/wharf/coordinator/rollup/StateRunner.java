package io.wharf.coordinator.rollup;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.exec.write.PartitionSplitter;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.Gatherer;
import io.wharf.worker.LocalInputs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes the states of one {@link RollupPlan} in one snapshot, from files or from changed rows.
 */
final class StateRunner {
  /** Of all aggregators together. Further states are not read, since they could not be cached. */
  static final long MAX_AGGREGATOR_BYTES = 64 << 20;

  /** The changes that lead from an entry's {@code states} to the snapshot. */
  record Update(
      GroupStates states,
      List<PartitionChange.Rows> changes,
      List<StateDelta> deltas,
      boolean isBackward) {}

  private final RollupPlan plan;
  private final PlanRunner runner;
  private final Function<PlanNode.Scan, List<FileVersion>> fileLister;
  private final boolean mergesOnWorkers;

  /** {@code mergesOnWorkers} lets large outputs take one more stage, to spare the coordinator. */
  private StateRunner(
      RollupPlan plan,
      PlanRunner runner,
      Function<PlanNode.Scan, List<FileVersion>> fileLister,
      boolean mergesOnWorkers) {
    this.plan = plan;
    this.runner = runner;
    this.fileLister = fileLister;
    this.mergesOnWorkers = mergesOnWorkers;
  }

  static StateRunner create(RollupPlan plan, RollupStatement statement) {
    return new StateRunner(
        plan,
        statement.runner(),
        scan -> statement.inputs().fileLister().apply(scan, Map.of()),
        false);
  }

  static StateRunner create(
      HotRollup rollup,
      Snapshot snapshot,
      RollupRuntime runtime,
      Priority priority,
      Cancellation cancellation) {
    return new StateRunner(
        rollup.plan,
        runtime.runners().createRunner(rollup.getEvaluationContext(), priority, cancellation),
        scan ->
            requireNonNull(snapshot.findTable(scan.tableId())).prune(DomainExtractor.extract(scan)),
        true);
  }

  RollupPlan getPlan() {
    return plan;
  }

  List<FileVersion> listFiles() {
    return fileLister.apply(plan.scan());
  }

  /** Returns the states of each of {@code partitions}, or null if they cannot be cached. */
  @Nullable List<GroupStates> scanPartitions(List<Partition> partitions) {
    TrackedTable table = partitions.getFirst().table;
    Set<List<Value>> selected = new HashSet<>(Partition.listValues(partitions));
    Map<List<Value>, GroupStates> states =
        scanFiles(
            table,
            listFiles().stream()
                .filter(version -> selected.contains(table.partitioning.getValues(version.file())))
                .toList(),
            PlanNode.Scan.CURRENT_VERSION,
            MAX_AGGREGATOR_BYTES);
    return states == null
        ? null
        : Lists.mapAll(
            partitions, partition -> states.getOrDefault(partition.values, GroupStates.EMPTY));
  }

  /** Returns the states of {@code files} by partition values, or null if they cannot be cached. */
  @Nullable Map<List<Value>, GroupStates> scanFiles(
      TrackedTable table, List<FileVersion> files, ScanVersion version, long maxBytes) {
    if (files.isEmpty()) {
      return Map.of();
    }
    RollupPlan.Tagged tagged = plan.planPartitions(table, version);
    Map<List<Value>, GroupedAggregator> groups =
        collectStates(
            tagged,
            planScan(tagged.root()),
            PlanInputs.ofFiles(
                (scan, _) -> scan.replicated() ? fileLister.apply(scan) : files,
                LocalInputs.NONE,
                null),
            maxBytes);
    // The metadata of an imported table may misstate the partition of a file.
    if (groups == null
        || !new HashSet<>(Lists.mapAll(files, file -> table.partitioning.getValues(file.file())))
            .containsAll(groups.keySet())) {
      return null;
    }
    Map<List<Value>, GroupStates> states = new HashMap<>();
    groups.forEach((values, aggregator) -> states.put(values, GroupStates.copyOf(aggregator)));
    return states;
  }

  /** Returns the result of each of {@code updates}, or an empty value where it would be inexact. */
  List<Optional<GroupStates>> applyUpdates(List<Update> updates) {
    Map<List<Value>, GroupedAggregator> groups = aggregateChangedRows(updates);
    if (groups == null) {
      return Collections.nCopies(updates.size(), Optional.empty());
    }
    List<Optional<GroupStates>> results = new ArrayList<>();
    for (Update update : updates) {
      GroupedAggregator removed = groups.get(List.of(Value.of(getTag(results.size(), false))));
      GroupedAggregator added = groups.get(List.of(Value.of(getTag(results.size(), true))));
      for (StateDelta delta : update.deltas()) {
        removed = addStates(removed, update.isBackward() ? delta.added() : delta.removed());
        added = addStates(added, update.isBackward() ? delta.removed() : delta.added());
      }
      results.add(Optional.ofNullable(update.states().applyChanges(removed, added)));
    }
    return results;
  }

  private @Nullable Map<List<Value>, GroupedAggregator> aggregateChangedRows(List<Update> updates) {
    if (updates.stream().allMatch(update -> update.changes().isEmpty())) {
      return Map.of();
    }
    RollupPlan.Tagged tagged = plan.planChanges();
    BatchSource rows = new MorselSource(1, () -> (_, sink) -> emitRows(updates, sink));
    return collectStates(
        tagged,
        List.of(createLocalFragment(0, tagged.root())),
        PlanInputs.ofFiles((scan, _) -> fileLister.apply(scan), (_, _) -> rows, null),
        MAX_AGGREGATOR_BYTES);
  }

  /** Null stands for no rows. */
  private @Nullable GroupedAggregator addStates(
      @Nullable GroupedAggregator aggregator, GroupStates states) {
    if (states.groupCount() == 0) {
      return aggregator;
    }
    GroupedAggregator total =
        aggregator != null ? aggregator : new GroupedAggregator(plan.extended());
    states.batches().forEach(total::addStates);
    return total;
  }

  private List<Fragment> planScan(PlanNode.Aggregate partial) {
    List<Fragment> fragments = new ArrayList<>();
    boolean merges = mergesOnWorkers && !partial.keys().isEmpty();
    PlanNode states =
        addProducer(
            fragments, partial, Fragment.Distribution.SOURCE, merges ? partial.keys() : List.of());
    if (merges) {
      PlanNode merged = partial.toIntermediate(states);
      states = addProducer(fragments, merged, Fragment.Distribution.EXCHANGE, List.of());
    }
    fragments.add(createLocalFragment(fragments.size(), states));
    return fragments;
  }

  /** Returns the input that reads {@code root}, partitioned by {@code keys} if there are any. */
  private static PlanNode addProducer(
      List<Fragment> fragments,
      PlanNode root,
      Fragment.Distribution distribution,
      List<Variable> keys) {
    int id = fragments.size();
    Exchange.Kind kind = keys.isEmpty() ? Exchange.Kind.BROADCAST : Exchange.Kind.HASH;
    Exchange exchange = new Exchange(id, kind, Expression.TRUE, root.outputs(), keys);
    fragments.add(
        new Fragment(
            id, root, distribution, new Fragment.ToExchanges(List.of(exchange), List.of())));
    return new PlanNode.ExchangeInput(id, root.outputs());
  }

  private static long getTag(int updateIndex, boolean isAdded) {
    return 2L * updateIndex + (isAdded ? 1 : 0);
  }

  private static Fragment createLocalFragment(int id, PlanNode root) {
    return new Fragment(id, root, Fragment.Distribution.SINGLE, new Fragment.ToClient());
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
      RollupPlan.Tagged tagged, List<Fragment> fragments, PlanInputs inputs, long maxBytes) {
    List<Variable> columns = tagged.root().outputs();
    int[] stateColumns = Batches.findIndexes(plan.extended().outputs(), columns);
    PartitionSplitter splitter = new PartitionSplitter(tagged.tags(), columns);
    Gatherer[] gatherers = Gatherer.createArray(stateColumns.length);
    Map<List<Value>, GroupedAggregator> groups = new HashMap<>();
    AtomicLong retainedBytes = new AtomicLong();
    runner.runPlan(
        fragments,
        inputs,
        batch -> {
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
          return retainedBytes.get() <= maxBytes;
        });
    return retainedBytes.get() <= maxBytes ? groups : null;
  }
}
