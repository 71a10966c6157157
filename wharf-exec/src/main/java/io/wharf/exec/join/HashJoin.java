package io.wharf.exec.join;

import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.Partitioning;
import io.wharf.exec.spill.SpilledPartitions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Executes a Join node.
 *
 * <p>Partitioning cannot divide the build rows of one key, or those of a join without keys. If they
 * exceed memory, they are joined in slices, each with all of the probe rows.
 */
public final class HashJoin implements Producer {
  /** A generous estimate of the memory that one spilled batch takes in a table. */
  private static final long BYTES_PER_SPILLED_BATCH = 1 << 20;

  /** The table of all build rows of a join, unless they spilled. */
  public static final class RetainedTable {
    private volatile @Nullable JoinTable table;
  }

  private final TaskRuntime runtime;
  private final PlanNode.Join node;
  private final JoinLayout layout;
  private final Producer left;
  private final Producer right;

  /** Null unless the join runs repeatedly on the same build rows. */
  private @Nullable RetainedTable retainedTable;

  public HashJoin(TaskRuntime runtime, PlanNode.Join node, Producer left, Producer right) {
    this.runtime = runtime;
    this.node = node;
    this.layout = new JoinLayout(node);
    this.left = left;
    this.right = right;
  }

  /**
   * Makes this join probe the table of an earlier run, and otherwise keep its own for a later one.
   */
  public HashJoin retainTableIn(RetainedTable table) {
    retainedTable = table;
    return this;
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    if (isKnownEmpty(node)) {
      return TaskRuntime.complete();
    }
    if (retainedTable != null) {
      return joinAsPlanned(sinks);
    }
    return JoinSides.shouldSwap(runtime, node)
        .thenCompose(
            swaps ->
                (swaps
                        ? new HashJoin(
                            runtime,
                            JoinSides.swapInputs(node),
                            /* left= */ right,
                            /* right= */ left)
                        : this)
                    .joinAsPlanned(sinks));
  }

  private CompletableFuture<Void> joinAsPlanned(Supplier<BatchSink> sinks) {
    JoinTable earlierTable = retainedTable == null ? null : retainedTable.table;
    if (earlierTable != null) {
      return probeTable(left, earlierTable, null, sinks);
    }
    CachedBuild cachedBuild = CachedBuild.tryCreate(runtime, node, layout);
    JoinTable cachedTable = cachedBuild == null ? null : cachedBuild.findTable();
    if (cachedTable != null) {
      return probeTable(left, cachedTable, null, sinks);
    }
    Producer build = buildSinks -> right.produce(() -> selectBuildColumns(buildSinks.get()));
    if (cachedBuild == null || !cachedBuild.mayBePackable()) {
      return join(left, build, 0, true, cachedBuild, null, sinks);
    }
    AtomicReference<@Nullable JoinTable> packedTable = new AtomicReference<>();
    return runtime
        .runForEach(1, _ -> packedTable.set(cachedBuild.tryPackTable(runtime, layout)))
        .thenCompose(
            _ -> {
              JoinTable table = packedTable.get();
              return table != null
                  ? probeTable(left, table, null, sinks)
                  : join(left, build, 0, true, cachedBuild, null, sinks);
            });
  }

  /**
   * Returns true only if {@code plan} has no rows, because the source that it probes has no morsel.
   */
  private boolean isKnownEmpty(PlanNode plan) {
    if (plan instanceof PlanNode.Scan scan) {
      return runtime.openScan(scan).getMorselCount() == 0;
    }
    if (plan instanceof PlanNode.ExchangeInput input) {
      return runtime.openExchange(input).getMorselCount() == 0;
    }
    boolean needsFirstInput =
        plan instanceof PlanNode.Join join
            ? !join.kind().tracksBuildMatches() || join.kind() == PlanNode.JoinKind.RIGHT_SEMI
            : RowOperators.isRowOperator(plan)
                || (plan instanceof PlanNode.Aggregate aggregate && !aggregate.keys().isEmpty());
    return needsFirstInput && isKnownEmpty(PlanNodes.getChildren(plan).getFirst());
  }

  private BatchSink selectBuildColumns(BatchSink sink) {
    return new StreamingSink(sink) {
      @Override
      public boolean accept(Batch batch) {
        return downstream.accept(batch.selectColumns(layout.buildInputIndexes));
      }
    };
  }

  /**
   * Joins two inputs. {@code cachedBuild} is null unless the table may be cached, and {@code slice}
   * unless {@code build} is a slice and probe matches count.
   */
  private CompletableFuture<Void> join(
      Producer probe,
      Producer build,
      int level,
      boolean spillable,
      @Nullable CachedBuild cachedBuild,
      @Nullable SliceMatches slice,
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
                              if (retainedTable != null && level == 0 && spillable) {
                                retainedTable.table = table;
                              }
                              return probeTable(probe, table, slice, sinks);
                            }))
        .thenRun(collector::close);
  }

  private CompletableFuture<Void> probeTable(
      Producer probe, JoinTable table, @Nullable SliceMatches slice, Supplier<BatchSink> sinks) {
    if (table.pages().getRowCount() == 0 && !layout.emitsUnmatchedProbeRows()) {
      return TaskRuntime.complete();
    }
    boolean[] buildMatched =
        new boolean[layout.tracksBuildMatches() ? table.pages().getIdLimit() : 0];
    LazyRangeIndex ranges = LazyRangeIndex.tryCreate(runtime, layout, table);
    Producer probeRows =
        outputs ->
            probe
                .produce(
                    () ->
                        new ProbeSink(
                            runtime, layout, table, buildMatched, slice, ranges, outputs.get()))
                .thenRun(
                    () -> {
                      if (ranges != null) {
                        ranges.close();
                      }
                    });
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
    int reportedCount = level == 0 ? 1 : 0;
    runtime.getContext().recordJoinPartitions(reportedCount * Partitioning.PARTITION_COUNT, 0);
    SpilledPartitions probePartitions = new SpilledPartitions(runtime.createSpillFile());
    boolean divisible =
        level < Partitioning.MAX_LEVEL && buildPartitions.countNonEmptyPartitions() > 1;
    List<Producer> joins = new ArrayList<>();
    for (int i = 0; i < Partitioning.PARTITION_COUNT; i++) {
      int partition = i;
      joins.add(
          outputs ->
              joinPartition(
                      probePartitions.openPartition(partition),
                      buildPartitions.openPartition(partition),
                      level + 1,
                      divisible,
                      outputs)
                  .thenRun(() -> runtime.getContext().recordJoinPartitions(0, reportedCount)));
    }
    return probe
        .produce(
            () ->
                new PartitioningSink(
                    layout,
                    layout.probeColumns,
                    layout.probeKeyIndexes,
                    level,
                    probePartitions,
                    runtime.createMemoryBudget("join").createLease()))
        .thenCompose(_ -> Producer.concatenate(joins).produce(sinks))
        .thenRun(probePartitions::close);
  }

  private CompletableFuture<Void> joinPartition(
      BatchSource probeRows,
      BatchSource buildRows,
      int level,
      boolean divisible,
      Supplier<BatchSink> sinks) {
    List<BatchSource> slices =
        divisible || buildRows.getMorselCount() == 0
            ? List.of(buildRows)
            : sliceBuildRows(buildRows);
    boolean carriesMatches = slices.size() > 1 && layout.tracksProbeMatches();
    BatchSource probe = carriesMatches ? SliceMatches.tagBatches(probeRows) : probeRows;
    List<BitSet> flags =
        Stream.generate(BitSet::new).limit(carriesMatches ? probe.getMorselCount() : 0).toList();
    List<Producer> joins = new ArrayList<>();
    for (BatchSource slice : slices) {
      SliceMatches matches =
          carriesMatches ? new SliceMatches(flags, joins.size() == slices.size() - 1) : null;
      joins.add(
          outputs ->
              join(
                  probeSinks -> runtime.run(probe, probeSinks),
                  buildSinks -> runtime.run(slice, buildSinks),
                  level,
                  divisible,
                  null,
                  matches,
                  outputs));
    }
    return Producer.concatenate(joins).produce(sinks);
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
