package io.wharf.exec.join;

import java.util.ArrayList;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.concurrent.CompletableFuture;
import java.util.List;
import io.wharf.exec.pipeline.MorselSource;
import io.wharf.exec.spill.Partitioning;
import io.wharf.sql.plan.PlanNode;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.spill.SpilledPartitions;
import io.wharf.exec.pipeline.StreamingSink;
import java.util.function.Supplier;
import io.wharf.exec.pipeline.TaskRuntime;
/**
 * Executes a Join node. The build rows of one key, or all of them for a join without keys, must fit
 * in the statement's memory.
 */
public final class HashJoin implements Producer {
  private final TaskRuntime runtime;
  private final JoinLayout layout;
  private final Producer left;
  private final Producer right;

  public HashJoin(TaskRuntime runtime, PlanNode.Join node, Producer left, Producer right) {
    this.runtime = runtime;
    this.layout = new JoinLayout(node);
    this.left = left;
    this.right = right;
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    Producer build = buildSinks -> right.produce(() -> selectBuildColumns(buildSinks.get()));
    return join(left, build, 0, !layout.keyTypes.isEmpty(), sinks);
  }

  private BatchSink selectBuildColumns(BatchSink sink) {
    return new StreamingSink(sink) {
      @Override
      public boolean accept(Batch batch) {
        return downstream.accept(batch.selectColumns(layout.buildInputIndexes));
      }
    };
  }

  private CompletableFuture<Void> join(
      Producer probe, Producer build, int level, boolean spillable, Supplier<BatchSink> sinks) {
    BuildCollector collector = new BuildCollector(runtime, layout, level, spillable);
    return build
        .produce(collector::createSink)
        .thenCompose(
            _ ->
                collector.hasSpilled()
                    ? joinPartitions(probe, collector.takePartitions(), level, sinks)
                    : JoinTable.build(runtime, layout, collector.takePages())
                        .thenCompose(table -> probeTable(probe, table, sinks)))
        .thenRun(collector::close);
  }

  private CompletableFuture<Void> probeTable(
      Producer probe, JoinTable table, Supplier<BatchSink> sinks) {
    if (table.pages().getRowCount() == 0 && !layout.emitsUnmatchedProbeRows()) {
      return TaskRuntime.complete();
    }
    boolean[] buildMatched =
        new boolean[layout.tracksBuildMatches() ? table.pages().getIdLimit() : 0];
    Producer probeRows =
        outputs ->
            probe.produce(() -> new ProbeSink(runtime, layout, table, buildMatched, outputs.get()));
    if (buildMatched.length == 0) {
      return probeRows.produce(sinks);
    }
    BatchSource buildRows =
        new MorselSource(table.pages().getPageCount(), () -> openBuildRows(table, buildMatched));
    return Producer.concatenate(List.of(probeRows, outputs -> runtime.run(buildRows, outputs)))
        .produce(sinks);
  }

  /** Returns a reader of the build rows that the join kind selects by whether they matched. */
  private BatchSource.Reader openBuildRows(JoinTable table, boolean[] buildMatched) {
    PairAssembler outputs = new PairAssembler(layout.outputs, layout, table);
    boolean emitsMatched = layout.kind == PlanNode.JoinKind.RIGHT_SEMI;
    int[] ids = new int[Math.min(Batch.MAX_ROWS, buildMatched.length)];
    return (page, sink) -> {
      int firstId = BuildPages.getFirstId(page);
      int endId = firstId + table.pages().getPage(page).rowCount();
      int count = 0;
      for (int id = firstId; id < endId; id++) {
        ids[count] = id;
        count += buildMatched[id] == emitsMatched ? 1 : 0;
      }
      return count == 0 || sink.accept(outputs.assemble(null, null, ids, count));
    };
  }

  private CompletableFuture<Void> joinPartitions(
      Producer probe, SpilledPartitions buildPartitions, int level, Supplier<BatchSink> sinks) {
    SpilledPartitions probePartitions = new SpilledPartitions(runtime.createSpillFile());
    boolean divisible =
        level < Partitioning.MAX_LEVEL && buildPartitions.countNonEmptyPartitions() > 1;
    List<Producer> joins = new ArrayList<>();
    for (int i = 0; i < Partitioning.PARTITION_COUNT; i++) {
      int partition = i;
      joins.add(
          outputs ->
              join(
                  probeSinks -> runtime.run(probePartitions.openPartition(partition), probeSinks),
                  buildSinks -> runtime.run(buildPartitions.openPartition(partition), buildSinks),
                  level + 1,
                  divisible,
                  outputs));
    }
    return probe
        .produce(
            () ->
                new PartitioningSink(
                    layout, layout.probeColumns, layout.probeKeyIndexes, level, probePartitions))
        .thenCompose(_ -> Producer.concatenate(joins).produce(sinks))
        .thenRun(probePartitions::close);
  }
}
