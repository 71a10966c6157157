package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.cache.CachedFile;
import io.wharf.protocol.task.ReleaseAttempts;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.sql.plan.PlanNode;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Delivers a large result by completed task, so that it survives the loss of workers. A task's rows
 * are copied to a {@link ResultSpool}, a few tasks ahead of the client. Until that is complete, the
 * {@link QueryStateMachine} runs the task again like any other. A scan is first divided into parts
 * with little output, so the first row comes early and an idle cursor holds nothing on a worker.
 * Confined to the statement's thread. See journal/spooled-results.md.
 *
 * <p>Invariant: each part of the final stage's input is in exactly one of {@link #unreadScans}, the
 * stage's tasks and the published spools. Only published spools reach the client, and only the
 * stage's tasks can run again. So no row is sent twice or omitted.
 *
 * <p>A task that exceeds its limit is published incomplete, and its other rows are streamed. The
 * loss of its node then fails the statement.
 */
final class SpoolingCursor implements ResultCursor {
  /** The tasks that run, are copied, or wait for the client, apart from the one that it reads. */
  private static final int READ_AHEAD_TASK_COUNT = 2;

  /** A part grows by at most this factor, and is divided again if it exceeds its size by it. */
  private static final int PART_SIZE_FACTOR = 4;

  /** A scan's statistics include the segments that its threads have only begun. */
  private static final long MAX_UNFINISHED_ROW_COUNT = 32L * CachedFile.MAX_SEGMENT_ROWS;

  /** A draining worker waits for a client that asks for pages more often than this. */
  private static final long MIN_IDLE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The splits of a task that have yet to become parts. */
  private record UnreadScan(Task task, Deque<SplitAssignment.Split> splits) {}

  private final Execution execution;
  private final QueryStateMachine stateMachine;
  private final Scheduler scheduler;
  private final Stage stage;
  private final SpoolOptions options;
  private final Cancellation cancellation;
  private final long maxRetainedBytes;
  private final long partBytes;

  /** Whether other final stages, such as writers, read the same input as this one. */
  private final boolean hasOtherFinalStages;

  /**
   * Whether the rerun of an earlier stage may replace all tasks of the final stages. Then none is
   * published before all are complete.
   */
  private final boolean awaitsAllTasks;

  private final Deque<UnreadScan> unreadScans = new ArrayDeque<>();
  private final Map<Task, ResultSpool> unpublishedSpools = new LinkedHashMap<>();

  /** The client reads the first. */
  private final Deque<ResultSpool> publishedSpools = new ArrayDeque<>();

  /** Null until the file of the first published spool has been read. */
  private @Nullable StreamingCursor remainder;

  private long partRowCount = Long.MAX_VALUE;

  /** Null while the client waits for a page, or a published spool needs its worker. */
  private volatile @Nullable Long idleStartNanos;

  /** The last of {@code stages} has the client's rows. Only final stages need to be complete. */
  SpoolingCursor(
      Execution execution,
      QueryStateMachine stateMachine,
      Scheduler scheduler,
      List<Stage> stages,
      SpoolOptions options,
      Cancellation cancellation) {
    this.execution = execution;
    this.stateMachine = stateMachine;
    this.scheduler = scheduler;
    this.stage = stages.getLast();
    this.options = options;
    this.cancellation = cancellation;
    this.maxRetainedBytes =
        stage.tasks.stream()
            .mapToLong(task -> StreamingCursor.estimateRetainedBytes(task.getResult()))
            .sum();
    this.hasOtherFinalStages =
        stages.stream().filter(other -> other.consumers.isEmpty()).count() > 1;
    this.awaitsAllTasks =
        hasOtherFinalStages
            || stages.subList(0, stages.size() - 1).stream()
                .anyMatch(
                    producer ->
                        producer.hasRetainedOutput()
                            && !Repeatability.isRepeatable(producer.fragment));
    // Each part builds its broadcast joins again.
    this.partBytes =
        Math.max(
            options.partBytes(),
            stage.partitionedScan == null || !stage.hasCompleteInput()
                ? 0
                : PART_SIZE_FACTOR * stage.sumInputBytes(0, 1));
    stage.isDelivering = !awaitsAllTasks;
    List.copyOf(stage.tasks).forEach(this::divideIfLarge);
    recordIdleStart();
  }

  /** Returns whether the rest of the result of the complete {@code stage} needs any worker. */
  static boolean dependsOnWorkers(Stage stage, NodeSelector nodes) {
    return stage.tasks.stream()
        .map(Task::getResult)
        .anyMatch(
            result ->
                result.reply().output().isRetained()
                    && (!result.node().equals(nodes.getCoordinator())
                        || streamsRetainedInput(stage, stage.fragment.root())));
  }

  /** A sort has read all of its input when it returns its first row. */
  private static boolean streamsRetainedInput(Stage stage, PlanNode node) {
    return switch (node) {
      case PlanNode.Sort _ -> false;
      case PlanNode.Project project -> streamsRetainedInput(stage, project.input());
      case PlanNode.Filter filter -> streamsRetainedInput(stage, filter.input());
      case PlanNode.Limit limit -> streamsRetainedInput(stage, limit.input());
      default -> stage.exchangeProducers.values().stream().anyMatch(Stage::hasRetainedOutput);
    };
  }

  @Override
  public long getMaxRetainedBytes() {
    return maxRetainedBytes;
  }

  /** Returns once no loss of a worker can replace the outputs of the other final stages. */
  void awaitFinalOutputs() {
    if (hasOtherFinalStages) {
      boolean _ = awaitSpool();
      recordIdleStart();
    }
  }

  /** Returns whether the client has stopped reading, and any worker may exit. Thread-safe. */
  boolean isIdleAndRecoverable() {
    Long startNanos = idleStartNanos;
    return startNanos != null && scheduler.getClock().getNanos() - startNanos >= MIN_IDLE_NANOS;
  }

  private void recordIdleStart() {
    boolean isRecoverable =
        publishedSpools.stream().allMatch(spool -> spool.getStop().results().finished());
    idleStartNanos = isRecoverable ? scheduler.getClock().getNanos() : null;
  }

  @Override
  public byte @Nullable [] nextPage() {
    idleStartNanos = null;
    byte[] page = awaitPage();
    recordIdleStart();
    return page;
  }

  private byte @Nullable [] awaitPage() {
    while (true) {
      if (publishedSpools.isEmpty() && !awaitSpool()) {
        return null;
      }
      if (execution.hasEvents()) {
        execution.handleEvents(/* mayWait= */ false);
        advanceTasks();
      }
      byte[] page = readPage(publishedSpools.getFirst());
      if (page != null) {
        return page;
      }
      releaseSpool(publishedSpools.removeFirst());
      remainder = null;
      cancellation.throwIfRequested();
      advanceTasks();
    }
  }

  void close() {
    unpublishedSpools.values().forEach(ResultSpool::close);
    unpublishedSpools.clear();
    publishedSpools.forEach(this::releaseSpool);
    publishedSpools.clear();
  }

  private byte @Nullable [] readPage(ResultSpool spool) {
    if (remainder == null) {
      byte[] page = spool.takePage();
      if (page != null) {
        return page;
      }
      remainder =
          new StreamingCursor(
              scheduler.getTransport(), scheduler.getClock(), List.of(), cancellation);
      remainder.startReading(spool.source, spool.getStop().firstPage(), spool.getStop().results());
    }
    return remainder.nextPage();
  }

  /** Returns false if all rows have been delivered. */
  private boolean awaitSpool() {
    advanceTasks();
    while (publishedSpools.isEmpty() && !isExhausted()) {
      execution.handleEvents(/* mayWait= */ true);
      advanceTasks();
    }
    return !publishedSpools.isEmpty();
  }

  private boolean isExhausted() {
    return stage.isDelivering && stage.tasks.isEmpty() && unreadScans.isEmpty();
  }

  private void advanceTasks() {
    if (isExhausted()) {
      return;
    }
    collectSpools();
    startSpools();
    publishSpools();
    while (!unreadScans.isEmpty()
        && stage.tasks.size() + publishedSpools.size() <= READ_AHEAD_TASK_COUNT) {
      stage.tasks.add(takePart());
    }
    boolean _ = stateMachine.advance();
  }

  /** Discards the spools of failed and replaced attempts, and divides the parts that overflow. */
  private void collectSpools() {
    for (ResultSpool spool : List.copyOf(unpublishedSpools.values())) {
      ResultSpool.Outcome outcome = spool.getOutcome();
      boolean isCurrent = spool.source.equals(spool.task.state);
      if (isCurrent && outcome instanceof ResultSpool.Interrupted(TaskEvent event)) {
        stateMachine.revokeResult(spool.task, event);
      } else if (isCurrent
          && outcome instanceof ResultSpool.Stopped stop
          && !stop.results().finished()
          && spool.exceedsLimit()
          && isDivisible(spool.task)) {
        divideTask(spool.task, spool.task.getInputSize() / PART_SIZE_FACTOR / PART_SIZE_FACTOR);
      } else if (isCurrent) {
        continue;
      }
      requireNonNull(unpublishedSpools.remove(spool.task)).close();
    }
  }

  private void startSpools() {
    long busyCount =
        unpublishedSpools.values().stream().filter(spool -> spool.getOutcome() == null).count()
            + publishedSpools.size();
    for (Task task : stage.tasks) {
      if (!task.isFinished() || unpublishedSpools.containsKey(task)) {
        continue;
      }
      Attempt attempt = task.getResult().reply().output().isRetained() ? task.lastAttempt : null;
      if (attempt != null && busyCount++ > READ_AHEAD_TASK_COUNT) {
        continue;
      }
      ResultSpool spool = new ResultSpool(task, computeLimitBytes(task), options.files().get());
      unpublishedSpools.put(task, spool);
      if (attempt != null) {
        scheduler
            .getExecutor()
            .execute(
                () -> {
                  spool.copyPages(attempt, scheduler.getTransport(), scheduler.getClock());
                  execution.addEvent(new TaskEvent.SpoolEnded());
                });
      }
    }
  }

  private long computeLimitBytes(Task task) {
    if (awaitsAllTasks) {
      return options.limitBytes() / stage.tasks.size();
    }
    return isDivisible(task)
        ? Math.min(options.limitBytes(), PART_SIZE_FACTOR * partBytes)
        : options.limitBytes();
  }

  private void publishSpools() {
    List<ResultSpool> stopped =
        unpublishedSpools.values().stream().filter(this::isPublishable).toList();
    if (stopped.isEmpty()
        || (awaitsAllTasks && stopped.size() < stage.tasks.size())
        || (hasOtherFinalStages && !stateMachine.advance())) {
      return;
    }
    stage.isDelivering = true;
    for (ResultSpool spool : stopped) {
      unpublishedSpools.remove(spool.task);
      stage.tasks.remove(spool.task);
      publishedSpools.add(spool);
      if (spool.task.isResultPart) {
        double factor = Math.min(PART_SIZE_FACTOR, partBytes / (1.0 + spool.getByteCount()));
        // The last part of a scan may be small for lack of rows.
        long rowCount = (long) (factor * spool.task.getInputSize());
        partRowCount = Math.max(1, factor >= 1 ? Math.max(partRowCount, rowCount) : rowCount);
      }
    }
    execution.releaseAdmission();
  }

  private boolean isPublishable(ResultSpool spool) {
    return spool.source.equals(spool.task.state)
        && spool.getOutcome() instanceof ResultSpool.Stopped stop
        && (stop.results().finished() || !spool.exceedsLimit() || !isDivisible(spool.task));
  }

  private void releaseSpool(ResultSpool spool) {
    spool.close();
    if (spool.source.reply().output().isRetained()) {
      scheduler
          .getTransport()
          .notify(spool.source.node(), new ReleaseAttempts(List.of(spool.source.attemptId())));
    }
  }

  /** The rows of a bucket must stay in one task. */
  private boolean isDivisible(Task task) {
    return !awaitsAllTasks
        && stage.partitionedScan != null
        && stage.bucketedScans.isEmpty()
        && (task.getInputSize() > CachedFile.MAX_SEGMENT_ROWS
            || task.getAssignment().getFiles(stage.partitionedScan).size() > 1);
  }

  /** The first reply shows how many bytes a scanned row gives. */
  private void divideIfLarge(Task task) {
    TaskOutput.Results first = (TaskOutput.Results) task.getResult().reply().output();
    if (first.finished() || !isDivisible(task)) {
      return;
    }
    long scannedRowCount =
        Math.max(
            first.rowCount(),
            task.getResult().reply().scanStatistics().scannedRowCount() - MAX_UNFINISHED_ROW_COUNT);
    double rowsPerPart = (double) partBytes * scannedRowCount / (1 + ResultSpool.countBytes(first));
    if (task.getInputSize() > 2 * rowsPerPart) {
      divideTask(task, (long) (rowsPerPart / PART_SIZE_FACTOR));
    }
  }

  private void divideTask(Task task, long maxRowCount) {
    stateMachine.removeTask(task);
    partRowCount = Math.clamp(maxRowCount, 1, partRowCount);
    SplitAssignment assignment = task.getAssignment();
    Deque<SplitAssignment.Split> splits = new ArrayDeque<>();
    assignment
        .getFiles(requireNonNull(stage.partitionedScan))
        .forEach(version -> splits.add(assignment.getSplit(version)));
    // No part spans both halves, so repeated divisions end, whatever the size of the parts is.
    Deque<SplitAssignment.Split> firstHalf = new ArrayDeque<>();
    if (splits.size() == 1) {
      firstHalf.addAll(SplitAssignment.takeRows(splits, task.getInputSize() / 2));
    }
    while (firstHalf.size() < splits.size()) {
      firstHalf.add(splits.removeFirst());
    }
    unreadScans.add(new UnreadScan(task, firstHalf));
    unreadScans.add(new UnreadScan(task, splits));
  }

  /** Takes the scans in turn, so that the parts ahead of the client run on different workers. */
  private Task takePart() {
    UnreadScan scan = unreadScans.removeFirst();
    List<SplitAssignment.Split> splits = SplitAssignment.takeRows(scan.splits(), partRowCount);
    if (!scan.splits().isEmpty()) {
      unreadScans.add(scan);
    }
    Task part =
        scan.task()
            .createSubtask(
                scan.task()
                    .getAssignment()
                    .withSplits(requireNonNull(stage.partitionedScan), splits));
    part.isResultPart = true;
    part.attemptCount = 0;
    return part;
  }
}
