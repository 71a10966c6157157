package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.aggregate.GroupedAggregator;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.result.GroupStates;
import io.wharf.exec.write.PartitionSplitter;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.optimizer.DomainExtractor;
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
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Computes the states of one view, from files or from changed rows. */
final class StateRunner {
  private final View view;
  private final TrackedTable table;
  private final Snapshot snapshot;
  private final PlanRunner runner;
  private final StateMemory memory;

  /**
   * The joined tables are those of {@code snapshot}. The results stay reserved in {@code memory}.
   */
  StateRunner(
      View view,
      TrackedTable table,
      Snapshot snapshot,
      ViewRuntime runtime,
      Priority priority,
      Duration timeout,
      StateMemory memory) {
    this.memory = memory;
    this.view = view;
    this.table = table;
    this.snapshot = snapshot;
    this.runner =
        runtime.workers().createRunner(view.getEvaluationContext(), priority, timeout, view);
  }

  /** Returns the files of the snapshot that may have rows of the view in {@code partitions}. */
  List<FileVersion> listFiles(Set<List<Value>> partitions) {
    return requireNonNull(snapshot.findTable(table.definition.id())).getFiles().stream()
        .filter(version -> partitions.contains(table.partitioning.getValues(version.file())))
        .toList();
  }

  /**
   * Returns the states of {@code files} by partition, or throws 54000 if they exceed {@code
   * maxBytes}.
   */
  Map<List<Value>, GroupStates> scanFiles(
      List<FileVersion> files, ScanVersion version, long maxBytes) {
    if (files.isEmpty()) {
      return Map.of();
    }
    ShapePlanner.Tagged tagged = ShapePlanner.planPartitions(view.shape, table, version);
    Map<List<Value>, GroupStates> states =
        collectStates(
            tagged,
            planScan(tagged.root()),
            PlanInputs.ofFiles(
                (scan, _) -> scan.replicated() ? listJoinedFiles(scan) : files,
                LocalInputs.NONE,
                null),
            maxBytes);
    // The metadata of an imported table may misstate the partition of a file.
    if (!new HashSet<>(Lists.mapAll(files, file -> table.partitioning.getValues(file.file())))
        .containsAll(states.keySet())) {
      throw new WharfException(SqlState.DATA_CORRUPTED, "a file has rows of another partition");
    }
    return states;
  }

  /** Returns the delta of each of {@code changes}. */
  List<StateDelta> aggregateChanges(List<ChangeScanner.Rows> changes, long maxBytes) {
    ShapePlanner.Tagged tagged = ShapePlanner.planChanges(view.shape);
    BatchSource rows = new MorselSource(1, () -> (_, sink) -> emitRows(changes, sink));
    Map<List<Value>, GroupStates> states =
        collectStates(
            tagged,
            List.of(createLocalFragment(0, tagged.root())),
            PlanInputs.ofFiles((scan, _) -> listJoinedFiles(scan), (_, _) -> rows, null),
            maxBytes);
    return IntStream.range(0, changes.size())
        .mapToObj(
            index ->
                new StateDelta(
                    states.getOrDefault(List.of(Value.of(2L * index)), GroupStates.EMPTY),
                    states.getOrDefault(List.of(Value.of(2L * index + 1)), GroupStates.EMPTY)))
        .toList();
  }

  static Fragment createLocalFragment(int id, PlanNode root) {
    return new Fragment(id, root, Fragment.Distribution.SINGLE, new Fragment.ToClient());
  }

  private List<FileVersion> listJoinedFiles(PlanNode.Scan scan) {
    return requireNonNull(snapshot.findTable(scan.tableId())).prune(DomainExtractor.extract(scan));
  }

  /** Large outputs take one more stage, to spare the coordinator. */
  private static List<Fragment> planScan(PlanNode.Aggregate partial) {
    List<Fragment> fragments = new ArrayList<>();
    PlanNode states =
        PlanRunner.addProducer(fragments, partial, Fragment.Distribution.SOURCE, partial.keys());
    if (!partial.keys().isEmpty()) {
      states =
          PlanRunner.addProducer(
              fragments, partial.toIntermediate(states), Fragment.Distribution.EXCHANGE, List.of());
    }
    fragments.add(createLocalFragment(fragments.size(), states));
    return fragments;
  }

  private boolean emitRows(List<ChangeScanner.Rows> changes, BatchSink sink) {
    TaggedRowWriter writer = new TaggedRowWriter(view.shape.table().fields(), sink);
    for (int index = 0; index < changes.size(); index++) {
      ChangeScanner.Rows rows = changes.get(index);
      writer.writeRows(rows, rows.removedRows(), 2L * index);
      writer.writeRows(rows, rows.addedRows(), 2L * index + 1);
    }
    writer.flush();
    return true;
  }

  /** Runs {@code fragments}, and returns their states by tags. */
  private Map<List<Value>, GroupStates> collectStates(
      ShapePlanner.Tagged tagged, List<Fragment> fragments, PlanInputs inputs, long maxBytes) {
    List<Variable> columns = tagged.root().outputs();
    int[] stateColumns = Batches.findIndexes(view.states.outputs(), columns);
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
                    groups.computeIfAbsent(tags, _ -> new GroupedAggregator(view.states));
                retainedBytes.addAndGet(
                    memory.addStates(
                        aggregator, Gatherer.gatherBatch(gatherers, states, rows, offset, count)));
              });
          return retainedBytes.get() <= maxBytes;
        });
    if (retainedBytes.get() > maxBytes) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the states of one scan exceed %d bytes", maxBytes);
    }
    Map<List<Value>, GroupStates> states = new HashMap<>();
    groups.forEach((values, aggregator) -> states.put(values, GroupStates.copyOf(aggregator)));
    return states;
  }
}
