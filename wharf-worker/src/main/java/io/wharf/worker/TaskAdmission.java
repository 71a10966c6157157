package io.wharf.worker;

import io.wharf.error.Completions;
import io.wharf.exec.morsel.CpuAccount;
import io.wharf.exec.morsel.MorselScheduler;
import io.wharf.protocol.task.ExchangePages;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.StatementContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Future;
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

  /** Dense keys are serialized in one byte each. */
  private static final int KEY_SET_EXPANSION = Long.BYTES;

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

  TaskAdmission(AttemptRegistry attempts, MorselScheduler scheduler, long operatorMemoryBytes) {
    this.attempts = attempts;
    this.scheduler = scheduler;
    long heapBytes = Runtime.getRuntime().maxMemory();
    longStatements =
        new LongStatementSlots(
            Math.clamp(
                heapBytes / HEAP_BYTES_PER_LONG_SLOT, MIN_LONG_SLOT_COUNT, Integer.MAX_VALUE));
    long taskCount = heapBytes / scheduler.getSlotCount() / HEAP_BYTES_PER_TASK_THREAD;
    allTasks = new TaskQueue(Math.clamp(taskCount, MIN_TASK_COUNT, Integer.MAX_VALUE), TASK_LEASE);
    maxTaskMebibytes = Math.clamp((operatorMemoryBytes >> 20) / MIN_BULK_TASK_COUNT, 1, 1 << 20);
    bulkTasks = new TaskQueue(MIN_BULK_TASK_COUNT * maxTaskMebibytes, BULK_LEASE);
  }

  /**
   * Runs {@code action} once {@code task} is admitted, unless it is canceled first.
   *
   * @param action gets a test of whether it may continue, and runs again if it throws {@link
   *     TaskPreemptedException}
   */
  <T> T runTask(RunTask task, CpuAccount account, Function<BooleanSupplier, T> action) {
    StatementContext statement = task.statement();
    // The first moments of a stream of heavy statements would otherwise occupy the short lane.
    if (scheduler.isRunningLongJobs() && longStatements.hasBacklog(statement.userName())) {
      account.demote();
    }
    BooleanSupplier waitsForCpu = () -> account.getLevel() == 0 && scheduler.isSaturated(account);
    try (LongStatementSlots.Ticket ticket =
        longStatements.addTask(statement.userName(), statement.statementId(), account)) {
      while (true) {
        awaitAdmission(ticket.requestSlot(), task);
        try {
          return runWithPermits(
              task, waitsForCpu, () -> action.apply(() -> ticket.requestSlot().isDone()));
        } catch (TaskPreemptedException _) {
          LOGGER.debug("attempt {} waits for a slot to start again", task.getAttemptId());
        }
      }
    }
  }

  private <T> T runWithPermits(RunTask task, BooleanSupplier renewsLease, Supplier<T> action) {
    long inputMebibytes = computeInputBytes(task) >> 20;
    Supplier<T> countedAction = () -> runQueued(allTasks, 1, renewsLease, task, action);
    if (inputMebibytes < MIN_BULK_INPUT_MEBIBYTES) {
      return countedAction.get();
    }
    int weight = (int) Math.min(MEMORY_PER_INPUT_BYTE * inputMebibytes, maxTaskMebibytes);
    return runQueued(bulkTasks, weight, renewsLease, task, countedAction);
  }

  private <T> T runQueued(
      TaskQueue queue, int weight, BooleanSupplier renewsLease, RunTask task, Supplier<T> action) {
    StatementContext statement = task.statement();
    try (TaskQueue.Ticket ticket =
        queue.enqueueTask(statement.userName(), statement.statementId(), weight, renewsLease)) {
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
      bytes += (long) KEY_SET_EXPANSION * keySet.length;
    }
    return bytes;
  }
}
