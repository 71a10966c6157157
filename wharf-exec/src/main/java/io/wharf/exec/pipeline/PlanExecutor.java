package io.wharf.exec.pipeline;

import io.wharf.exec.task.TaskContext;
import io.wharf.sql.plan.PlanNode;
import io.wharf.vector.BatchSink;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs plan fragments on a node's {@link MorselScheduler}. Thread-safe. */
public final class PlanExecutor {
  private final MorselScheduler scheduler;

  public PlanExecutor(MorselScheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code root}. An INTERACTIVE task starts on the calling thread, which may block in its
   * sources and sinks, and moves to the pool after one time slice; a small one is complete on
   * return.
   *
   * @param outputs gives one sink for each driver that produces rows: none for no rows, and only
   *     one, which receives the rows in order, for an ordered root. Each sink is finished unless
   *     the task fails. It may be called concurrently.
   * @return completes after all drivers have stopped and the task's memory and spill files are
   *     released. To cancel, make {@link TaskContext#checkCanceled} throw.
   */
  public CompletableFuture<Void> execute(
      PlanNode root, TaskContext context, Supplier<BatchSink> outputs, Priority priority) {
    TaskRuntime runtime = new TaskRuntime(scheduler, priority, context);
    Executor firstThread = priority == Priority.INTERACTIVE ? Runnable::run : runtime::schedule;
    return TaskRuntime.complete()
        .thenComposeAsync(
            _ -> new PlanCompiler(runtime).compile(root).produce(() -> new LazySink(outputs)),
            firstThread)
        .whenComplete((_, _) -> runtime.releaseResources());
  }
}
