package io.wharf.worker;

import io.wharf.error.Completions;
import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.exec.scan.KeySet;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.protocol.task.ExchangePages;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.StatementContext;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.tuning.FastPath;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides when the tasks that a worker receives start. Thread-safe. */
final class TaskAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskAdmission.class);
  private static final long HEAP_BYTES_PER_TASK_THREAD = 50 << 20;
  private static final int MIN_TASK_COUNT = 20;
  private static final Duration TASK_LEASE = Duration.ofMillis(200);
  private static final long HEAP_BYTES_PER_LONG_SLOT = 256 << 20;
  private static final int MIN_LONG_SLOT_COUNT = 4;
  private static final int MIN_BULK_INPUT_MEBIBYTES = 6;
  private static final int MEMORY_PER_INPUT_BYTE = 4;
  private static final int MIN_BULK_TASK_COUNT = 4;
  private static final Duration BULK_LEASE = Duration.ofSeconds(10);

  private static final int MAX_MEMORY_RESTART_COUNT = 2;

  private static final int MIN_WIDE_COLUMN_COUNT = 100;

  /**
   * Each driver holds several batches of all columns. Wide tasks may take a quarter of the heap.
   */
  private static final long HEAP_BYTES_PER_WIDE_COLUMN = 4 * (160 << 10);

  private static final int MIN_WIDE_TASK_COUNT = 2;
  private static final Duration WIDE_LEASE = Duration.ofMillis(200);
  private static final Duration MAX_WIDE_LEASE = Duration.ofSeconds(10);

  private final AttemptRegistry attempts;
  private final MorselScheduler scheduler;
  private final LongStatementSlots longStatements;

  /** A task that waits for the store keeps its threads and buffers, which no pool accounts for. */
  private final TaskQueue allTasks;

  /**
   * Tasks with large exchange inputs or key sets take a permit for each MiB, so that a few run in
   * memory instead of all of them spilling.
   */
  private final TaskQueue bulkTasks;

  private final int maxTaskMebibytes;

  /** Tasks with many columns take a permit for each, because no pool accounts for their batches. */
  private final TaskQueue wideTasks;

  private final int maxWideWeight;

  TaskAdmission(AttemptRegistry attempts, MorselScheduler scheduler, long operatorMemoryBytes) {
    this.attempts = attempts;
    this.scheduler = scheduler;
    long heapBytes = HeapShare.HEAP_BYTES;
    longStatements =
        new LongStatementSlots(
            Math.clamp(
                heapBytes / HEAP_BYTES_PER_LONG_SLOT, MIN_LONG_SLOT_COUNT, Integer.MAX_VALUE));
    long taskCount = heapBytes / scheduler.getSlotCount() / HEAP_BYTES_PER_TASK_THREAD;
    allTasks =
        new TaskQueue(
            Math.clamp(taskCount, MIN_TASK_COUNT, Integer.MAX_VALUE),
            TASK_LEASE,
            HeapGuard::isUnderPressure);
    maxTaskMebibytes = Math.clamp((operatorMemoryBytes >> 20) / MIN_BULK_TASK_COUNT, 1, 1 << 20);
    bulkTasks = new TaskQueue(MIN_BULK_TASK_COUNT * maxTaskMebibytes, BULK_LEASE, () -> false);
    maxWideWeight =
        Math.clamp(heapBytes / HEAP_BYTES_PER_WIDE_COLUMN / MIN_WIDE_TASK_COUNT, 1, 1 << 20);
    wideTasks = new TaskQueue(MIN_WIDE_TASK_COUNT * maxWideWeight, WIDE_LEASE, () -> false);
  }

  /**
   * Runs {@code action} once {@code task} is admitted, unless it is canceled first.
   *
   * @param action gets a test of whether it may continue, and runs again if it throws {@link
   *     TaskPreemptedException}, or as a bulk task if it lacks memory that other statements hold
   */
  <T> T runTask(RunTask task, CpuAccount account, Function<BooleanSupplier, T> action) {
    StatementContext statement = task.statement();
    account.recordStage(task.taskCount());
    // The first moments of a stream of heavy statements would otherwise occupy the short lane.
    if (scheduler.isRunningLongJobs() && longStatements.hasBacklog(statement.userName())) {
      account.demoteUnlessLookup();
    }
    BooleanSupplier waitsForCpu = () -> account.getLevel() == 0 && scheduler.isSaturated(account);
    try (LongStatementSlots.Ticket ticket =
        longStatements.addTask(statement.userName(), statement.statementId(), account)) {
      int memoryRestartCount = 0;
      while (true) {
        awaitAdmission(ticket.requestSlot(), task);
        try {
          return runWithPermits(
              task,
              account,
              memoryRestartCount > 0 ? maxTaskMebibytes : estimateBulkMebibytes(task),
              waitsForCpu,
              () -> action.apply(() -> ticket.requestSlot().isDone()));
        } catch (TaskPreemptedException _) {
          LOGGER.debug("attempt {} waits for a slot to start again", task.getAttemptId());
        } catch (TaskOutOfMemoryException e) {
          if (++memoryRestartCount > MAX_MEMORY_RESTART_COUNT || !hasOtherStatements(statement)) {
            throw e;
          }
          LOGGER.debug("attempt {} waits for memory to start again", task.getAttemptId());
        }
      }
    }
  }

  private boolean hasOtherStatements(StatementContext statement) {
    return attempts.listAttempts().stream()
        .anyMatch(attempt -> !attempt.getStatement().statementId().equals(statement.statementId()));
  }

  /** Returns 0 for a task with small inputs. */
  private int estimateBulkMebibytes(RunTask task) {
    long inputMebibytes = computeInputBytes(task) >> 20;
    return inputMebibytes < MIN_BULK_INPUT_MEBIBYTES
        ? 0
        : (int) Math.min(MEMORY_PER_INPUT_BYTE * inputMebibytes, maxTaskMebibytes);
  }

  private <T> T runWithPermits(
      RunTask task,
      CpuAccount account,
      int bulkMebibytes,
      BooleanSupplier renewsLease,
      Supplier<T> action) {
    Supplier<T> countedAction = () -> runQueued(allTasks, 1, renewsLease, task, account, action);
    int columnCount = countMaxColumns(task.fragment().root());
    Supplier<T> wideAction =
        columnCount < MIN_WIDE_COLUMN_COUNT
            ? countedAction
            : () -> runWideTask(task, account, columnCount, countedAction);
    return bulkMebibytes == 0
        ? wideAction.get()
        : runQueued(bulkTasks, bulkMebibytes, renewsLease, task, account, wideAction);
  }

  /**
   * While jobs queue for the CPU, wide tasks start slowly enough for {@link HeapGuard} to react.
   */
  private <T> T runWideTask(RunTask task, CpuAccount account, int columnCount, Supplier<T> action) {
    AtomicLong renewalCount = new AtomicLong();
    BooleanSupplier renewsLease =
        () ->
            HeapGuard.isUnderPressure()
                || (renewalCount.incrementAndGet() < MAX_WIDE_LEASE.dividedBy(WIDE_LEASE)
                    && !scheduler.hasMemoryForMoreJobs());
    return runQueued(
        wideTasks, Math.min(columnCount, maxWideWeight), renewsLease, task, account, action);
  }

  private static int countMaxColumns(PlanNode node) {
    int columnCount = node.outputs().size();
    for (PlanNode child : PlanNodes.getChildren(node)) {
      columnCount = Math.max(columnCount, countMaxColumns(child));
    }
    return columnCount;
  }

  private <T> T runQueued(
      TaskQueue queue,
      int weight,
      BooleanSupplier renewsLease,
      RunTask task,
      CpuAccount account,
      Supplier<T> action) {
    StatementContext statement = task.statement();
    // Long statements, and the tasks that wait for memory, are served in order of arrival.
    long deadlineNanos =
        queue.equals(allTasks) && !account.isLong() && FastPath.DEADLINE_ORDER.isEnabled()
            ? account.getDeadlineNanos()
            : System.nanoTime();
    try (TaskQueue.Ticket ticket =
        queue.enqueueTask(
            statement.userName(), statement.statementId(), weight, deadlineNanos, renewsLease)) {
      awaitAdmission(ticket.getAdmission(), task);
      return action.get();
    }
  }

  private void awaitAdmission(Future<Boolean> admission, RunTask task) {
    Completions.await(
        admission,
        () -> {
          if (attempts.isCanceledBeforeStart(task.getAttemptId())) {
            throw new CancellationException();
          }
        });
  }

  private static long computeInputBytes(RunTask task) {
    long bytes = 0;
    for (ExchangePages input : task.inputs().values()) {
      bytes += Arrays.stream(input.byteCounts()).sum();
    }
    for (byte[] keySet : task.keySets().values()) {
      bytes += Long.BYTES * KeySet.countInlineKeys(keySet);
    }
    return bytes;
  }
}
