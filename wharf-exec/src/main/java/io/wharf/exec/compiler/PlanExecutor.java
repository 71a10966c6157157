package io.wharf.exec.compiler;

import io.wharf.exec.aggregate.PartialAggregation;
import io.wharf.exec.aggregate.TopKeysOperator;
import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.pipeline.LazySink;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.TaskContext;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs plan fragments on a node's {@link MorselScheduler}. Thread-safe. */
public final class PlanExecutor {
  private final MorselScheduler scheduler;

  public PlanExecutor(MorselScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code root}. A task of a short statement that only merges rows starts on the calling
   * thread, which may block in its sources and sinks, and moves to the pool after one time slice; a
   * small one is complete on return.
   *
   * @param outputs gives one sink for each driver that produces rows: none for no rows, and only
   *     one, which receives the rows in order, for an ordered root. Each sink is finished unless
   *     the task fails. It may be called concurrently.
   * @return completes after all drivers have stopped and the task's memory and spill files are
   *     released. To cancel, make {@link TaskContext#checkCanceled} throw.
   */
  public CompletableFuture<Void> execute(
      PlanNode root, TaskContext context, Supplier<BatchSink> outputs, CpuAccount account) {
    boolean startsOnCaller =
        account.getLevel() == 0 && !PlanNodes.containsMatch(root, PlanExecutor::mayRunLong);
    return run(
        context,
        account,
        startsOnCaller,
        outputs,
        runtime -> new PlanCompiler(runtime, null).compile(root));
  }

  /**
   * Like {@link #execute} of the PARTIAL {@code node}, but on {@code states} that it has output.
   */
  public CompletableFuture<Void> mergeStates(
      PlanNode node,
      BatchSource states,
      TaskContext context,
      Supplier<BatchSink> outputs,
      CpuAccount account) {
    return run(
        context,
        account,
        true,
        outputs,
        runtime -> {
          Producer input = sinks -> runtime.runInOrder(states, sinks);
          return node instanceof PlanNode.TopKeys top
              ? new TopKeysOperator(runtime, top, input, true)
              : PartialAggregation.createMerger(runtime, (PlanNode.Aggregate) node, input);
        });
  }

  /** Like {@link #execute}, for operators that no plan describes. */
  public CompletableFuture<Void> runPipeline(
      Function<TaskRuntime, Producer> compiler,
      TaskContext context,
      Supplier<BatchSink> outputs,
      CpuAccount account) {
    return run(context, account, false, outputs, compiler);
  }

  private CompletableFuture<Void> run(
      TaskContext context,
      CpuAccount account,
      boolean startsOnCaller,
      Supplier<BatchSink> outputs,
      Function<TaskRuntime, Producer> compiler) {
    TaskRuntime runtime = new TaskRuntime(scheduler, account, context);
    Executor firstThread = startsOnCaller ? Runnable::run : runtime::schedule;
    return TaskRuntime.complete()
        .thenComposeAsync(
            _ -> compiler.apply(runtime).produce(() -> new LazySink(outputs)), firstThread)
        .whenComplete((_, _) -> runtime.releaseResources());
  }

  /**
   * Returns whether one morsel can take long in {@code node}. Only the pool can preempt that. On a
   * virtual thread it would occupy a carrier, and a few such tasks would stop all request handlers.
   */
  private static boolean mayRunLong(PlanNode node) {
    return node instanceof PlanNode.Scan
        || node instanceof PlanNode.Join
        || node instanceof PlanNode.Series
        || node instanceof PlanNode.Recursion
        || node instanceof PlanNode.Window;
  }
}
