package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.copy.RejectedRow;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.protocol.task.StatementContext;
import io.wharf.protocol.task.TaskOutput;
import io.wharf.rpc.Clock;
import io.wharf.rpc.Transport;
import io.wharf.sql.distribution.SkippableInput;
import io.wharf.sql.explain.PlanPrinter;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.tuning.RoundTripCounter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of a plan: drives its {@link QueryStateMachine}, and then holds its results. Confined to
 * the statement's thread, which receives replies through a queue.
 */
public final class Execution implements AutoCloseable {
  private static final long MIN_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Timeouts are checked at intervals of this fraction of the execution's age. */
  private static final int CHECK_INTERVAL_RATIO = 16;

  private static final long MIN_SLOW_JOIN_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final UUID statementId;
  private final ScanAdmission.Ticket ticket;
  private final List<Stage> stages;
  private final Map<Integer, MergedKeySet> knownKeySets;
  private final KeySetMerger keySetMerger;
  private final QueryStateMachine stateMachine;
  private final ProgressPublisher progress;
  private final Cancellation cancellation;
  private final Clock clock;
  private final Transport transport;
  private final List<Runnable> closeActions = new ArrayList<>();
  private final BlockingQueue<TaskEvent> events = new LinkedBlockingQueue<>();
  private final Set<Integer> skippedFragmentIds = new HashSet<>();

  private final Set<Integer> skippedScanIds = new HashSet<>();

  /** The scans of the probes whose emptiness permitted a skip. */
  private final Set<Integer> emptyScanIds = new HashSet<>();

  /** The key sets of skipped inputs, which were not computed. */
  private final Set<Integer> hiddenFilterIds = new HashSet<>();

  private final long startNanos;
  private long nextCheckNanos;
  private boolean hasPublishedRoundTrips;

  /** Null unless {@link #openSpoolingCursor} has created one. */
  private @Nullable SpoolingCursor spoolingCursor;

  Execution(
      Scheduler scheduler,
      List<Fragment> fragments,
      PlanInputs inputs,
      StatementContext context,
      ScanAdmission.Ticket ticket,
      Cancellation cancellation) {
    this.scheduler = scheduler;
    this.statementId = context.statementId();
    this.ticket = ticket;
    this.clock = scheduler.getClock();
    this.transport = scheduler.getTransport();
    this.stages = Stage.createAll(fragments);
    this.knownKeySets = inputs.knownKeySets();
    this.keySetMerger = new KeySetMerger(scheduler, context, cancellation);
    this.stateMachine =
        new QueryStateMachine(
            stages,
            new TaskFactory(scheduler, inputs, context, keySetMerger, ticket, cancellation),
            scheduler.createDispatcher(inputs.localInputs(), events::add),
            scheduler.getNodes(),
            scheduler.getHedging(),
            clock);
    this.progress = new ProgressPublisher(context.statementId(), stages, clock);
    this.cancellation = cancellation;
    closeActions.add(() -> scheduler.endStatement(context.statementId()));
    this.startNanos = clock.getNanos();
    this.nextCheckNanos = startNanos + MIN_CHECK_INTERVAL_NANOS;
  }

  /** Returns the accepted outputs of the final fragments that have class {@code outputClass}. */
  public <T extends TaskOutput> List<T> getOutputs(Class<T> outputClass) {
    return listFinalResults().stream()
        .map(result -> result.reply().output())
        .filter(outputClass::isInstance)
        .map(outputClass::cast)
        .toList();
  }

  /** Returns the sum of the results of the counting fragments that {@code filter} accepts. */
  public long sumRowCounts(Predicate<Fragment> filter) {
    return stages.stream()
        .filter(
            stage ->
                stage.fragment.destination().equals(Fragment.ToExchanges.ROW_COUNT)
                    && filter.test(stage.fragment))
        .flatMap(stage -> stage.tasks.stream())
        .mapToLong(task -> task.getResult().reply().output().rowCount())
        .sum();
  }

  /** Returns the rows that a COPY from files skipped. */
  public List<RejectedRow> listRejectedRows() {
    return stages.stream()
        .flatMap(stage -> stage.tasks.stream())
        .flatMap(task -> task.rejectedRows.stream())
        .toList();
  }

  /**
   * Like {@link #openCursor}, but the rows survive the loss of workers. A result that came whole in
   * the tasks' replies, or that needs no worker any more, is not spooled.
   *
   * <p>In a plan with other final fragments, such a loss can replace their outputs too. The call
   * then returns only once all rows are spooled, and the caller must read those outputs afterward.
   */
  public ResultCursor openSpoolingCursor(Supplier<SpoolOptions> optionsSupplier) {
    Stage stage = stages.getLast();
    if (!(stage.fragment.destination() instanceof Fragment.ToClient)) {
      return openCursor();
    }
    if (!SpoolingCursor.dependsOnWorkers(stage, scheduler.getNodes())) {
      scheduler.setIdleCheck(statementId, () -> true);
      return openCursor();
    }
    SpoolOptions options = optionsSupplier.get();
    if (options.limitBytes() == 0) {
      return openCursor();
    }
    SpoolingCursor cursor =
        new SpoolingCursor(this, stateMachine, scheduler, stages, options, cancellation);
    spoolingCursor = cursor;
    cursor.awaitFinalOutputs();
    scheduler.setIdleCheck(statementId, cursor::isIdleAndRecoverable);
    return cursor;
  }

  /** Returns the rows for the client. They can be read once, until this execution is closed. */
  public ResultCursor openCursor() {
    return new StreamingCursor(
        transport,
        clock,
        listFinalResults().stream()
            .filter(result -> result.reply().output() instanceof TaskOutput.Results)
            .toList(),
        cancellation);
  }

  /**
   * Returns the key set that the scans of this execution were given as {@code filterId}, if any.
   */
  public Optional<MergedKeySet> findKeySet(int filterId) {
    if (hiddenFilterIds.contains(filterId)) {
      return Optional.empty();
    }
    return stages.stream()
        .filter(stage -> stage.findDynamicFilterSource(filterId).isPresent())
        .findFirst()
        .map(stage -> stage.findKeySet(filterId, keySetMerger))
        .orElseGet(() -> Optional.of(requireNonNull(knownKeySets.get(filterId))));
  }

  /**
   * Returns whether an input was skipped because a probe that reads the scan without key sets was
   * empty.
   */
  public boolean dependsOnEmptyScan(int scanId) {
    return emptyScanIds.contains(scanId);
  }

  /** Returns whether no row of the scan can change the result while the empty scans stay empty. */
  public boolean skipsScan(int scanId) {
    return skippedScanIds.contains(scanId) && !dependsOnEmptyScan(scanId);
  }

  /**
   * Summarizes the bytes that each task wrote to an exchange; of none if any is unfinished or
   * skipped.
   */
  public LongSummaryStatistics summarizeExchangeBytes(int exchangeId) {
    return stages.stream()
        .flatMap(stage -> Stream.ofNullable(stage.exchangeProducers.get(exchangeId)))
        .filter(stage -> stage.isComplete() && !skippedFragmentIds.contains(stage.fragment.id()))
        .flatMap(producer -> producer.tasks.stream())
        .map(task -> task.getOutput(exchangeId).byteOffsets())
        .mapToLong(offsets -> offsets[offsets.length - 1])
        .summaryStatistics();
  }

  /** Describes the accepted attempts of {@code fragment}, for EXPLAIN ANALYZE. */
  public PlanPrinter.RuntimeStatistics describeRun(Fragment fragment) {
    return stages.stream()
        .filter(
            stage ->
                stage.fragment.id() == fragment.id() && !skippedFragmentIds.contains(fragment.id()))
        .findFirst()
        .map(StageReport::describe)
        .orElse(PlanPrinter.RuntimeStatistics.NONE);
  }

  /** Has each call of {@link #close} run {@code action}. */
  public void addCloseAction(Runnable action) {
    closeActions.add(action);
  }

  /** Cancels what still runs, and frees the output that nodes hold. */
  @Override
  public void close() {
    if (spoolingCursor != null) {
      spoolingCursor.close();
      releaseAdmission();
    }
    stateMachine.releaseAll();
    closeActions.forEach(Runnable::run);
  }

  /** Closes an execution whose statement goes on. */
  void abandon() {
    close();
    progress.publishEnd();
  }

  /** Runs the only stage on {@code files}, and returns the statistics of each bucket's task. */
  List<ScanStatistics> runSliceLoad(SlicedFiles files) {
    Stage stage = stages.getFirst();
    stage.slicedFiles = files;
    run();
    return stage.tasks.stream().map(task -> task.getResult().reply().scanStatistics()).toList();
  }

  /** Returns once every final stage is complete. */
  void run() {
    while (!advance(/* mayWait= */ true)) {}
  }

  /** The tasks of a stage run in parallel, so the one with the most round trips counts. */
  private void publishRoundTrips() {
    if (hasPublishedRoundTrips) {
      return;
    }
    hasPublishedRoundTrips = true;
    for (Stage stage : stages) {
      int maxCount = 0;
      for (Task task : stage.tasks) {
        if (task.state instanceof Task.Result result) {
          maxCount = Math.max(maxCount, result.reply().storeRoundTripCount());
        }
      }
      RoundTripCounter.getCurrent().addRoundTrips(maxCount);
    }
  }

  /** Starts tasks and handles their events, or returns true if every final stage is complete. */
  boolean advance(boolean mayWait) {
    if (stateMachine.advance()) {
      publishRoundTrips();
      progress.publishEnd();
      return true;
    }
    if (handleEvents(mayWait)) {
      progress.publishIfDue();
    }
    return false;
  }

  boolean hasEvents() {
    return !events.isEmpty();
  }

  /** Thread-safe. */
  void addEvent(TaskEvent event) {
    events.add(event);
  }

  /** Ends the admission that stages have acquired by starting again after {@link #run}. */
  void releaseAdmission() {
    ticket.close();
  }

  /** Handles the tasks' events, and returns whether their timeouts were due and checked too. */
  boolean handleEvents(boolean mayWait) {
    for (TaskEvent event =
            mayWait ? clock.poll(events, nextCheckNanos - clock.getNanos()) : events.poll();
        event != null;
        event = events.poll()) {
      stateMachine.handleEvent(event);
    }
    cancellation.throwIfRequested();
    long nowNanos = clock.getNanos();
    if (nowNanos - nextCheckNanos >= 0) {
      nextCheckNanos =
          nowNanos
              + Math.clamp(
                  (nowNanos - startNanos) / CHECK_INTERVAL_RATIO,
                  MIN_CHECK_INTERVAL_NANOS,
                  MAX_CHECK_INTERVAL_NANOS);
      stateMachine.checkTimeouts();
      return true;
    }
    return false;
  }

  long getAgeNanos() {
    return clock.getNanos() - startNanos;
  }

  /** Returns the running joins that have taken longer than repeating all earlier work would. */
  List<Integer> listSlowJoinFragmentIds() {
    long nowNanos = clock.getNanos();
    if (nowNanos - startNanos < MIN_SLOW_JOIN_NANOS) {
      return List.of();
    }
    long minNanos = Math.max(MIN_SLOW_JOIN_NANOS, (nowNanos - startNanos) / 2);
    return stages.stream()
        .filter(
            stage ->
                stage.isRunning()
                    && nowNanos - stage.startNanos >= minNanos
                    && PlanNodes.containsMatch(
                        stage.fragment.root(), PlanNode.Join.class::isInstance))
        .map(stage -> stage.fragment.id())
        .toList();
  }

  /** Records that the fragments of this execution are {@code original} without {@code input}. */
  void recordSkippedInput(SkippableInput input, List<Fragment> original) {
    emptyScanIds.addAll(input.probe().listScanIds());
    skippedScanIds.addAll(input.listSkippedScanIds(original));
    hiddenFilterIds.addAll(input.listSkippedFilterIds(original));
    skippedFragmentIds.addAll(input.emptiedIds());
    skippedFragmentIds.addAll(input.removedIds());
  }

  private List<Task.Result> listFinalResults() {
    return stages.stream()
        .filter(stage -> stage.consumers.isEmpty())
        .flatMap(stage -> stage.tasks.stream())
        .map(Task::getResult)
        .toList();
  }
}
