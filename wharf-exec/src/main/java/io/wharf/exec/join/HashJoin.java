package io.wharf.exec.join;

import io.wharf.exec.pipeline.MorselSource;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.Partitioning;
import io.wharf.exec.spill.SpilledPartitions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Executes a Join node.
 *
 * <p>Partitioning cannot divide the build rows of one key, or those of a join without keys. If they
 * exceed memory, they are joined in slices, each with all of the probe rows. A kind that depends on
 * whether a probe row has any match cannot be sliced, and fails with 53200 instead.
 */
public final class HashJoin implements Producer {
  /** A generous estimate of the memory that one spilled batch takes in a table. */
  private static final long BYTES_PER_SPILLED_BATCH = 1 << 20;

  private final TaskRuntime runtime;
  private final PlanNode.Join node;
  private final JoinLayout layout;
  private final Producer left;
  private final Producer right;

  public HashJoin(TaskRuntime runtime, PlanNode.Join node, Producer left, Producer right) {
    this.runtime = runtime;
    this.node = node;
    this.layout = new JoinLayout(node);
    this.left = left;
    this.right = right;
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    CachedBuild cachedBuild = CachedBuild.tryCreate(runtime, node, layout);
    JoinTable cachedTable = cachedBuild == null ? null : cachedBuild.findTable();
    if (cachedTable != null) {
      return probeTable(left, cachedTable, sinks);
    }
    Producer build = buildSinks -> right.produce(() -> selectBuildColumns(buildSinks.get()));
    return join(
        left,
        build,
        0,
        !layout.keyTypes.isEmpty() || !layout.tracksProbeMatches(),
        cachedBuild,
        sinks);
  }

  private BatchSink selectBuildColumns(BatchSink sink) {
    return new StreamingSink(sink) {
      @Override
      public boolean accept(Batch batch) {
        return downstream.accept(batch.selectColumns(layout.buildInputIndexes));
      }
    };
  }

  /** Joins two inputs. {@code cachedBuild} is null unless the table may be cached. */
  private CompletableFuture<Void> join(
      Producer probe,
      Producer build,
      int level,
      boolean spillable,
      @Nullable CachedBuild cachedBuild,
      Supplier<BatchSink> sinks) {
    BuildCollector collector = new BuildCollector(runtime, layout, level, spillable);
    return build
        .produce(collector::createSink)
        .thenCompose(
            _ ->
                collector.hasSpilled()
                    ? joinPartitions(probe, collector.takePartitions(), level, sinks)
                    : JoinTable.build(runtime, layout, collector.takePages())
                        .thenCompose(
                            table -> {
                              if (cachedBuild != null) {
                                cachedBuild.offerTable(table);
                              }
                              return probeTable(probe, table, sinks);
                            }))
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
      Producer probeRows =
          probeSinks -> runtime.run(probePartitions.openPartition(partition), probeSinks);
      BatchSource buildRows = buildPartitions.openPartition(partition);
      for (BatchSource slice :
          divisible || layout.tracksProbeMatches()
              ? List.of(buildRows)
              : sliceBuildRows(buildRows)) {
        joins.add(
            outputs ->
                join(
                    probeRows,
                    buildSinks -> runtime.run(slice, buildSinks),
                    level + 1,
                    divisible,
                    null,
                    outputs));
      }
    }
    return probe
        .produce(
            () ->
                new PartitioningSink(
                    layout, layout.probeColumns, layout.probeKeyIndexes, level, probePartitions))
        .thenCompose(_ -> Producer.concatenate(joins).produce(sinks))
        .thenRun(probePartitions::close);
  }

  private List<BatchSource> sliceBuildRows(BatchSource rows) {
    long limitBytes = runtime.getContext().getMemoryPool().getLimitBytes();
    int sliceLength = Math.clamp(limitBytes / BYTES_PER_SPILLED_BATCH, 1, 1 << 16);
    List<BatchSource> slices = new ArrayList<>();
    for (int start = 0; start < rows.getMorselCount(); start += sliceLength) {
      int firstMorsel = start;
      Supplier<BatchSource.Reader> readers =
          () -> {
            BatchSource.Reader reader = rows.openReader();
            return (morsel, sink) -> reader.read(firstMorsel + morsel, sink);
          };
      slices.add(new MorselSource(Math.min(sliceLength, rows.getMorselCount() - start), readers));
    }
    return slices;
  }
}
