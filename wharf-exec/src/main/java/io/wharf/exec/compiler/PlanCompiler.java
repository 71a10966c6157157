package io.wharf.exec.compiler;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.aggregate.CompleteAggregation;
import io.wharf.exec.aggregate.KeyRangeAggregation;
import io.wharf.exec.aggregate.PartialAggregation;
import io.wharf.exec.aggregate.TopKeysOperator;
import io.wharf.exec.join.HashJoin;
import io.wharf.exec.operator.LimitSink;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.operator.SeriesOperator;
import io.wharf.exec.operator.SeriesThreshold;
import io.wharf.exec.operator.ValuesSource;
import io.wharf.exec.pipeline.OperatorProfiler;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.result.CachedAggregation;
import io.wharf.exec.scan.DeferredRows;
import io.wharf.exec.scan.TableScan;
import io.wharf.exec.sort.ExternalSorter;
import io.wharf.exec.sort.SortColumn;
import io.wharf.exec.window.WindowOperator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Value;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Turns plan nodes into producers. A task's pipelines run one after another, each in parallel. */
final class PlanCompiler {
  private final TaskRuntime runtime;
  private final EvaluationContext evaluationContext;

  /** Null outside the step of a recursion. */
  private final @Nullable RecursionOperator recursion;

  /** Null unless the compiled nodes are the input of a top-N that follows a series' order. */
  private final @Nullable SeriesThreshold seriesThreshold;

  PlanCompiler(TaskRuntime runtime, @Nullable RecursionOperator recursion) {
    this(runtime, recursion, null);
  }

  private PlanCompiler(
      TaskRuntime runtime,
      @Nullable RecursionOperator recursion,
      @Nullable SeriesThreshold seriesThreshold) {
    this.seriesThreshold = seriesThreshold;
    this.recursion = recursion;
    this.runtime = runtime;
    this.evaluationContext = runtime.getContext().getEvaluationContext();
  }

  Producer compile(PlanNode node) {
    Producer heldRows = recursion == null ? null : recursion.findHeldRows(node);
    return heldRows != null
        ? heldRows
        : compileMeasured(node, compiler -> compiler.compileOperator(node));
  }

  private Producer compileMeasured(PlanNode node, Function<PlanCompiler, Producer> compilation) {
    OperatorProfiler profiler = runtime.getContext().getProfiler();
    if (profiler == null) {
      return compilation.apply(this);
    }
    TaskRuntime measured = new TaskRuntime(runtime, source -> profiler.measureSource(node, source));
    return profiler.measureOutput(
        node, compilation.apply(new PlanCompiler(measured, recursion, seriesThreshold)));
  }

  private Producer compileOperator(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan -> sinks -> runtime.run(runtime.openScan(scan), sinks);
      case PlanNode.ExchangeInput input -> sinks -> runtime.run(runtime.openExchange(input), sinks);
      case PlanNode.ExternalInput _ ->
          sinks -> runtime.run(runtime.getContext().openSource(node), sinks);
      case PlanNode.Values values ->
          sinks -> runtime.runInOrder(new ValuesSource(values, evaluationContext), sinks);
      case PlanNode.Series series ->
          new SeriesOperator(runtime, series, compile(series.input()), Set.of(), seriesThreshold);
      case PlanNode.Project project ->
          compileRowOperator(
              project, compileExpansion(project.input(), IndexedLists.findColumns(project)));
      case PlanNode.Filter _, PlanNode.Expand _ ->
          compileRowOperator(node, compile(PlanNodes.getChildren(node).getFirst()));
      case PlanNode.Aggregate aggregate ->
          switch (aggregate.step()) {
            case PARTIAL -> compilePartialAggregation(aggregate);
            case INTERMEDIATE ->
                PartialAggregation.createMerger(runtime, aggregate, compile(aggregate.input()));
            case SINGLE, DISJOINT, FINAL -> compileCompleteAggregation(aggregate);
          };
      case PlanNode.TopKeys top ->
          new TopKeysOperator(
              runtime, top, compile(top.input()), top.step() == PlanNode.Step.FINAL);
      case PlanNode.Join join when recursion != null ->
          recursion.createJoin(runtime, join, compile(join.left()), compile(join.right()));
      case PlanNode.Join join ->
          new HashJoin(runtime, join, compile(join.left()), compile(join.right()));
      case PlanNode.Recursion iterated -> new RecursionOperator(runtime, iterated);
      case PlanNode.WorkingTable _ ->
          throw new IllegalArgumentException("a working table is outside its recursion");
      case PlanNode.Sort sort -> compileSort(sort, 0, Long.MAX_VALUE);
      case PlanNode.Limit limit -> compileLimit(limit);
      case PlanNode.Window window -> new WindowOperator(runtime, window, compile(window.input()));
      case PlanNode.UnionAll union ->
          Producer.concatenate(union.inputs().stream().map(this::compile).toList());
      case PlanNode.Barrier _ ->
          throw new IllegalArgumentException("a barrier was not removed by the optimizer");
      case PlanNode.CteReference reference ->
          throw new IllegalArgumentException(
              "reference to CTE " + reference.cteId() + " was not removed by the optimizer");
    };
  }

  /**
   * Compiles projections of a scan whose rows {@code selector} chooses, or any node if it is null.
   */
  private Producer compileInput(PlanNode node, ThresholdPushdown.@Nullable RowSelector selector) {
    if (selector == null) {
      return compile(node);
    }
    return compileMeasured(
        node,
        compiler ->
            node instanceof PlanNode.Project project
                ? compiler.compileRowOperator(
                    node, compiler.compileInput(project.input(), selector))
                : compiler.compileScan((PlanNode.Scan) node, selector));
  }

  private Producer compileScan(PlanNode.Scan node, ThresholdPushdown.RowSelector selector) {
    return sinks -> {
      BatchSource source = runtime.openScan(node);
      BatchSource selected = source instanceof TableScan scan ? selector.selectRows(scan) : source;
      CompletableFuture<Void> completion = runtime.run(selected, sinks);
      return selected instanceof DeferredRows.Source(var _, DeferredRows deferred)
          ? completion.thenCompose(_ -> runtime.run(deferred.openSurvivors(), sinks))
          : completion;
    };
  }

  /**
   * Compiles filters and projections of a Series that repeats {@code indexedColumns}, or any node
   * if there are none.
   */
  private Producer compileExpansion(PlanNode node, Set<Variable> indexedColumns) {
    if (indexedColumns.isEmpty()) {
      return compile(node);
    }
    PlanNode input = PlanNodes.getChildren(node).getFirst();
    return compileMeasured(
        node,
        compiler ->
            node instanceof PlanNode.Series series
                ? new SeriesOperator(
                    compiler.runtime,
                    series,
                    compiler.compile(input),
                    indexedColumns,
                    seriesThreshold)
                : compiler.compileRowOperator(
                    node, compiler.compileExpansion(input, indexedColumns), indexedColumns));
  }

  private Producer compileRowOperator(PlanNode node, Producer input) {
    return compileRowOperator(node, input, Set.of());
  }

  private Producer compileRowOperator(PlanNode node, Producer input, Set<Variable> indexedColumns) {
    UnaryOperator<BatchSink> operator =
        RowOperators.compile(node, evaluationContext, indexedColumns);
    return sinks -> input.produce(() -> operator.apply(sinks.get()));
  }

  private Producer compileCompleteAggregation(PlanNode.Aggregate node) {
    Producer byKeyRange = KeyRangeAggregation.tryCreate(runtime, node, this::compile);
    return byKeyRange != null
        ? byKeyRange
        : new CompleteAggregation(
            runtime, node, compileInput(node.input(), ThresholdPushdown.findSelector(node)));
  }

  private Producer compilePartialAggregation(PlanNode.Aggregate node) {
    ThresholdPushdown.RowSelector selector = ThresholdPushdown.findSelector(node);
    Supplier<Producer> uncached =
        () -> new PartialAggregation(runtime, node, compileInput(node.input(), selector));
    Producer cached = selector == null ? CachedAggregation.tryCreate(runtime, node) : null;
    if (cached == null && selector == null) {
      cached = CachedAggregation.tryCreateAfterPacking(runtime, node, uncached);
    }
    return cached != null ? cached : uncached.get();
  }

  private Producer compileSort(PlanNode.Sort sort, long rowOffset, long rowLimit) {
    SeriesThreshold threshold =
        recursion == null ? SeriesThreshold.tryCreate(sort, rowLimit) : null;
    Producer input =
        threshold != null
            ? threshold.observeRows(
                new PlanCompiler(runtime, null, threshold).compile(sort.input()))
            : compileInput(sort.input(), ThresholdPushdown.findSelector(sort, rowLimit));
    List<Variable> columns = sort.outputs();
    return new ExternalSorter(
            runtime, Expressions.getTypes(columns), SortColumn.resolve(sort.keys(), columns))
        .sortAll(input, rowOffset, rowLimit);
  }

  private Producer compileLimit(PlanNode.Limit limit) {
    long offset =
        evaluateRowCount(
            limit.offset(), 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
    long count =
        evaluateRowCount(
            limit.count(), Long.MAX_VALUE, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
    if (count == 0) {
      return _ -> TaskRuntime.complete();
    }
    long end = offset + Math.min(count, Long.MAX_VALUE - offset);
    Producer input =
        limit.input() instanceof PlanNode.Sort sort
            ? compileMeasured(sort, compiler -> compiler.compileSort(sort, offset, end))
            : compile(limit.input());
    AtomicLong position = new AtomicLong();
    return sinks -> input.produce(() -> new LimitSink(position, offset, end, sinks.get()));
  }

  private long evaluateRowCount(
      Expression expression, long valueIfNull, String clause, SqlState stateIfNegative) {
    if (!(ValuesSource.evaluateConstant(expression, evaluationContext)
        instanceof Value.LongValue(long value))) {
      return valueIfNull;
    }
    if (value < 0) {
      throw WharfException.format(
          stateIfNegative, "%s must not be negative, but is %d", clause, value);
    }
    return value;
  }
}
