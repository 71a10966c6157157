package io.wharf.exec.compiler;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.aggregate.GroupTable;
import io.wharf.exec.join.HashJoin;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.LazySink;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Executes a Recursion node, one iteration after another. It holds in memory the rows of one
 * iteration, the inputs that all iterations share, and with DISTINCT all rows.
 */
final class RecursionOperator implements Producer {
  private static final int MAX_ITERATION_COUNT = 100_000;

  /** A held input may also be in a join's table. */
  private static final int BYTES_PER_INPUT_BYTE = 3;

  private final TaskRuntime runtime;
  private final PlanNode.Recursion node;
  private final IdentityHashMap<PlanNode, List<Batch>> invariantRows = new IdentityHashMap<>();
  private final IdentityHashMap<PlanNode, HashJoin.RetainedTable> joinTables =
      new IdentityHashMap<>();

  /** With DISTINCT, appends the comparison key of each column to a row. */
  private final UnaryOperator<BatchSink> keyProjection;

  private final int[] valueIndexes;
  private final int[] keyIndexes;

  @GuardedBy("this")
  private final MemoryBudget.Lease lease;

  /** Null without DISTINCT. */
  @GuardedBy("this")
  private final @Nullable GroupTable seenRows;

  @GuardedBy("this")
  private List<Batch> addedRows = new ArrayList<>();

  @GuardedBy("this")
  private long heldBytes;

  @GuardedBy("this")
  private int iterationCount;

  private volatile List<Batch> workingRows = List.of();
  private volatile boolean needsOutput = true;

  RecursionOperator(TaskRuntime runtime, PlanNode.Recursion node) {
    this.runtime = runtime;
    this.node = node;
    this.lease = runtime.createMemoryBudget("recursion").createLease();
    List<Variable> columns = node.listValueColumns();
    List<Expression> keys =
        node.distinct()
            ? Lists.mapAll(columns, column -> ComparisonKeys.createKey(column, false))
            : List.of();
    this.seenRows = node.distinct() ? new GroupTable(Expressions.getTypes(keys)) : null;
    List<Assignment> assignments = new ArrayList<>();
    for (Expression value : Lists.concatenate(List.<Expression>copyOf(columns), keys)) {
      assignments.add(
          new Assignment(new Variable(assignments.size(), "column", value.type()), value));
    }
    this.keyProjection =
        RowOperators.compile(
            new PlanNode.Project(new PlanNode.WorkingTable(node.rowsId(), columns), assignments),
            runtime.getContext().getEvaluationContext());
    this.valueIndexes = IntStream.range(0, columns.size()).toArray();
    this.keyIndexes = IntStream.range(columns.size(), assignments.size()).toArray();
  }

  @Override
  public CompletableFuture<Void> produce(Supplier<BatchSink> sinks) {
    // One sink for all iterations coalesces their rows, which are often few.
    BatchSink output = new LazySink(sinks);
    CompletableFuture<Void> end = new CompletableFuture<>();
    var _ =
        holdInvariants(node.step())
            .thenCompose(
                _ ->
                    new PlanCompiler(runtime, null)
                        .compile(node.seed())
                        .produce(this::createRowSink))
            .whenComplete((_, failure) -> continueIterations(failure, output, end));
    return end.thenCompose(_ -> runtime.runForEach(1, _ -> output.finish()));
  }

  /** Returns null unless the rows of {@code input}, a part of the step, are in memory. */
  @Nullable Producer findHeldRows(PlanNode input) {
    List<Batch> rows =
        input instanceof PlanNode.WorkingTable ? workingRows : invariantRows.get(input);
    return rows == null ? null : sinks -> runtime.run(createSource(rows), sinks);
  }

  /** The join sees only the columns of its inputs, since their sources have been read already. */
  Producer createJoin(TaskRuntime iteration, PlanNode.Join join, Producer left, Producer right) {
    PlanNode.Join detached =
        (PlanNode.Join)
            PlanNodes.mapChildren(
                join, input -> new PlanNode.WorkingTable(node.rowsId(), input.outputs()));
    HashJoin operator = new HashJoin(iteration, detached, left, right);
    return invariantRows.containsKey(join.right())
        ? operator.retainTableIn(
            joinTables.computeIfAbsent(join, _ -> new HashJoin.RetainedTable()))
        : operator;
  }

  private static BatchSource createSource(List<Batch> rows) {
    return new MorselSource(rows.size(), () -> (index, sink) -> sink.accept(rows.get(index)));
  }

  private CompletableFuture<Void> holdInvariants(PlanNode input) {
    if (PlanNodes.readsWorkingTable(input, node)) {
      CompletableFuture<Void> end = TaskRuntime.complete();
      for (PlanNode child : PlanNodes.getChildren(input)) {
        end = end.thenCompose(_ -> holdInvariants(child));
      }
      return end;
    }
    List<Batch> rows = new ArrayList<>();
    invariantRows.put(input, rows);
    return new PlanCompiler(runtime, null)
        .compile(input)
        .produce(() -> batch -> holdRows(Batches.copy(batch), rows, BYTES_PER_INPUT_BYTE));
  }

  private synchronized boolean holdRows(Batch copy, List<Batch> rows, int weight) {
    rows.add(copy);
    heldBytes += weight * Batches.getRetainedBytes(copy);
    lease.resize(heldBytes + (seenRows == null ? 0 : seenRows.getRetainedBytes()));
    return true;
  }

  private BatchSink createRowSink() {
    return node.distinct() ? keyProjection.apply(this::addRows) : this::addRows;
  }

  private boolean addRows(Batch batch) {
    Batch copy = node.distinct() ? copyUnseenRows(batch) : Batches.copy(batch);
    return copy.rowCount() == 0 || holdAddedRows(copy);
  }

  private synchronized boolean holdAddedRows(Batch copy) {
    return holdRows(copy, addedRows, 1);
  }

  private synchronized Batch copyUnseenRows(Batch batch) {
    GroupTable seen = requireNonNull(seenRows);
    int previousCount = seen.getGroupCount();
    int[] groupIds = seen.assignGroups(batch.selectColumns(keyIndexes)).getIds();
    int[] firstRows = new int[seen.getGroupCount() - previousCount];
    for (int row = batch.rowCount() - 1; row >= 0; row--) {
      if (groupIds[row] >= previousCount) {
        firstRows[groupIds[row] - previousCount] = row;
      }
    }
    return Batches.copy(
        Batches.gather(batch.selectColumns(valueIndexes), firstRows, 0, firstRows.length));
  }

  /** A loop runs the iterations that complete at once, so that the stack does not grow. */
  private void continueIterations(
      @Nullable Throwable failure, BatchSink output, CompletableFuture<Void> end) {
    if (failure != null) {
      end.completeExceptionally(failure);
      return;
    }
    try {
      while (needsOutput && startIteration()) {
        CompletableFuture<Void> iteration = runIteration(output);
        if (iteration.state() != Future.State.SUCCESS) {
          var _ =
              iteration.whenCompleteAsync(
                  (_, error) -> continueIterations(error, output, end), runtime::schedule);
          return;
        }
        runtime.checkpoint();
      }
      end.complete(null);
    } catch (RuntimeException | Error e) {
      end.completeExceptionally(e);
    }
  }

  private CompletableFuture<Void> runIteration(BatchSink output) {
    TaskRuntime iteration = runtime.createNestedRuntime();
    BatchSink unfinishedOutput =
        batch -> {
          needsOutput = output.accept(appendIterationNumber(batch));
          return needsOutput;
        };
    return runtime
        .runInOrder(createSource(workingRows), () -> unfinishedOutput)
        .thenCompose(
            _ ->
                new PlanCompiler(iteration, this).compile(node.step()).produce(this::createRowSink))
        .whenComplete((_, _) -> iteration.releaseResources());
  }

  private synchronized Batch appendIterationNumber(Batch batch) {
    long[] numbers = new long[batch.rowCount()];
    Arrays.fill(numbers, iterationCount);
    return Batches.appendColumns(batch, LongColumn.ofUnbounded(numbers, null));
  }

  /** Returns false if the last iteration added no row. */
  private synchronized boolean startIteration() {
    heldBytes -= workingRows.stream().mapToLong(Batches::getRetainedBytes).sum();
    workingRows = addedRows;
    addedRows = new ArrayList<>();
    if (!workingRows.isEmpty() && ++iterationCount > MAX_ITERATION_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "recursive query \"%s\" still adds rows after %d iterations",
          node.rowsId().name(),
          MAX_ITERATION_COUNT);
    }
    return !workingRows.isEmpty();
  }
}
