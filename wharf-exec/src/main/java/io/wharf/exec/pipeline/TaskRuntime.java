package io.wharf.exec.pipeline;

import io.wharf.error.CancellationScope;
import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.exec.morsel.PurgeFence;
import io.wharf.exec.spill.MemoryBudget;
import io.wharf.exec.spill.SpillFile;
import io.wharf.memory.HeapGuard;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanningCancellation;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * The drivers, memory and spill files of one running task. Thread-safe.
 *
 * <p>Operators release resources as soon as they can; whatever remains, for example after a
 * failure, is released when the task ends.
 */
public final class TaskRuntime {
  private static final ScopedValue<TaskRuntime> CURRENT = ScopedValue.newInstance();

  private final MorselScheduler scheduler;
  private final CpuAccount account;
  private final TaskContext context;
  private final long startNanos;
  private final Queue<Runnable> releaseActions;
  private final UnaryOperator<BatchSource> sourceDecorator;

  private final Map<Integer, BatchSource> scansById;
  private final Map<Integer, BatchSource> exchangesById;

  public TaskRuntime(MorselScheduler scheduler, CpuAccount account, TaskContext context) {
    this(scheduler, account, context, System.nanoTime());
  }

  private TaskRuntime(
      MorselScheduler scheduler, CpuAccount account, TaskContext context, long startNanos) {
    this.startNanos = startNanos;
    this.scheduler = scheduler;
    this.account = account;
    this.context = context;
    this.releaseActions = new ConcurrentLinkedQueue<>();
    this.scansById = new ConcurrentHashMap<>();
    this.exchangesById = new ConcurrentHashMap<>();
    this.sourceDecorator = UnaryOperator.identity();
  }

  /** Creates a view of {@code runtime} whose pipelines read their sources through a decorator. */
  public TaskRuntime(TaskRuntime runtime, UnaryOperator<BatchSource> sourceDecorator) {
    this.scheduler = runtime.scheduler;
    this.account = runtime.account;
    this.context = runtime.context;
    this.startNanos = runtime.startNanos;
    this.releaseActions = runtime.releaseActions;
    this.scansById = runtime.scansById;
    this.exchangesById = runtime.exchangesById;
    this.sourceDecorator = sourceDecorator;
  }

  /** Returns a runtime of the same task, whose resources the caller releases separately. */
  public TaskRuntime createNestedRuntime() {
    return new TaskRuntime(scheduler, account, context, startNanos);
  }

  public static CompletableFuture<Void> complete() {
    return CompletableFuture.completedFuture(null);
  }

  public TaskContext getContext() {
    return context;
  }

  /** Returns the task's share of {@code scan}, which is opened once. */
  public BatchSource openScan(PlanNode.Scan scan) {
    return scansById.computeIfAbsent(scan.getFileListId(), _ -> context.openSource(scan));
  }

  /** Returns the task's part of an exchange, which is opened once. */
  public BatchSource openExchange(PlanNode.ExchangeInput input) {
    return exchangesById.computeIfAbsent(input.exchangeId(), _ -> context.openSource(input));
  }

  /** Returns the most drivers that a pipeline has. */
  public int getMaxDriverCount() {
    return scheduler.getSlotCount();
  }

  /** Reads the morsels of {@code source} in parallel. */
  public CompletableFuture<Void> run(BatchSource source, Supplier<BatchSink> sinks) {
    return new PipelineRun(this, sourceDecorator.apply(source), sinks, scheduler.getSlotCount())
        .start();
  }

  /** Reads the morsels of {@code source} in order, into one sink. */
  public CompletableFuture<Void> runInOrder(BatchSource source, Supplier<BatchSink> sinks) {
    return new PipelineRun(this, sourceDecorator.apply(source), sinks, 1).start();
  }

  /** Calls {@code action} in parallel with each index below {@code count}. */
  public CompletableFuture<Void> runForEach(int count, IntConsumer action) {
    BatchSource.Reader reader =
        (index, _) -> {
          action.accept(index);
          return true;
        };
    return run(new MorselSource(count, () -> reader), () -> _ -> true);
  }

  /** Throws if the task was canceled, and lets tasks of a higher priority run. */
  public void checkpoint() {
    MorselScheduler.yieldIfPreempted();
    awaitHeapOrCancellation();
  }

  /** A long task waits without its slot, which a failed task needs to release its memory. */
  void awaitHeapOrCancellation() {
    if (HeapGuard.isCollecting() && account.getLevel() > 0) {
      MorselScheduler.callBlocking(
          () -> {
            HeapGuard.awaitCollection(context::checkCanceled);
            return true;
          });
    }
    context.checkCanceled();
  }

  /**
   * Calls {@link #checkpoint} of the task whose driver is the caller. Outside a driver it only
   * yields, and ends the constant folding of a canceled statement.
   */
  public static void checkpointCurrentTask() {
    if (CURRENT.isBound()) {
      CURRENT.get().checkpoint();
    } else {
      PlanningCancellation.pollCancellation();
      MorselScheduler.yieldIfPreempted();
    }
  }

  public MemoryBudget createMemoryBudget(String operatorName) {
    MemoryBudget budget = new MemoryBudget(operatorName, context.getMemoryPool());
    releaseActions.add(budget::close);
    return budget;
  }

  /** Returns a file that is created by its first write. */
  public SpillFile createSpillFile() {
    SpillFile file = new SpillFile(context::getSpillDirectory, context::getSpillQuota);
    releaseActions.add(file::close);
    return file;
  }

  <T> T callAsDriver(Supplier<T> action) {
    return ScopedValue.where(CURRENT, this)
        .call(
            () ->
                CancellationScope.callWithCheck(
                    context::checkCanceled,
                    () ->
                        context
                            .getRoundTrips()
                            .bindAndCall(() -> PurgeFence.callInTask(startNanos, action))));
  }

  void recordSourceRows(int rowCount) {
    account.recordSourceRows(rowCount);
  }

  boolean isSaturated() {
    return scheduler.isSaturated(account) || !scheduler.hasMemoryForMoreJobs();
  }

  public void schedule(Runnable action) {
    scheduler.schedule(account, action);
  }

  boolean shouldReschedule(long startNanos, long nowNanos) {
    return scheduler.shouldReschedule(startNanos, nowNanos);
  }

  public void releaseResources() {
    Runnable action = releaseActions.poll();
    while (action != null) {
      action.run();
      action = releaseActions.poll();
    }
  }
}
