package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.WorkerState;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the slow attempts whose shares also start on other workers. Thread-safe.
 *
 * <p>An attempt is slow by the measure of its stage's finished tasks or, in a stage with few tasks,
 * of earlier tasks like it. A hedge that can start warm is made after milliseconds, and one that
 * must read the store or writes files only after seconds.
 */
final class HedgingPolicy {
  private static final int MIN_WIDE_STAGE_TASK_COUNT = 8;
  private static final double WARM_DELAY_FACTOR = 1.5;

  /** In a wide stage, few healthy tasks take this much longer than the 90th percentile. */
  private static final double WIDE_DELAY_FACTOR = 1.25;

  private static final long MIN_WARM_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final int MAX_HISTORY_FACTOR = 4;
  private static final int COLD_DELAY_FACTOR = 4;
  private static final long MIN_COLD_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** While a zone is down, most files have one holder. Another worker reads a few in this time. */
  private static final long MIN_SMALL_READ_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long NON_LOCAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An older attempt has done too much work to be repeated because its worker is slow. */
  private static final long MAX_SLOW_WORKER_ATTEMPT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A longer scan is divided by {@link SplitStealer} instead of being repeated. */
  private static final long MAX_WARM_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An attempt that has run this many times its hedge delay may use all of the budget. */
  private static final int URGENT_FACTOR = 2;

  private static final int MAX_HEDGES_PER_TASK = 2;
  private static final long MAX_WARM_INPUT_BYTES = 8 << 20;
  private static final long MAX_LONE_SCAN_ROW_COUNT = 4_000_000;

  private static final int MAX_TASK_KIND_COUNT = 4096;

  /** Another worker would read each file of a large share from the store, and evict its own. */
  private static final long NANOS_PER_COLD_FILE = TimeUnit.MILLISECONDS.toNanos(5);

  /** Tasks of one kind run the same operators on the same columns of inputs of a similar size. */
  private record TaskKind(int shapeHash, int sizeClass) {}

  private final NodeSelector nodes;
  private final HedgeBudget budget = new HedgeBudget();
  private final LoadingCache<TaskKind, LatencyHistory> histories =
      Caffeine.newBuilder()
          .maximumSize(MAX_TASK_KIND_COUNT)
          .executor(Runnable::run)
          .build(_ -> new LatencyHistory());

  HedgingPolicy(NodeSelector nodes) {
    this.nodes = nodes;
  }

  void recordStart(Stage stage) {
    budget.recordTasks(stage.tasks.size());
  }

  /** Learns from {@code stage}, which has just become complete. */
  void recordEnd(Stage stage) {
    if (stage.initialTaskCount >= MIN_WIDE_STAGE_TASK_COUNT) {
      StageTimes times = requireNonNull(StageTimes.measure(stage));
      for (Task task : stage.tasks) {
        recordTask(
            task.getResult().node(),
            task.getResult().durationNanos()
                > WARM_DELAY_FACTOR * times.estimateMedianNanos(task) + MIN_WARM_DELAY_NANOS);
      }
      return;
    }
    for (Task task : stage.tasks) {
      if (canStartWarm(task)) {
        getHistory(task).recordDuration(task.getResult().durationNanos());
      }
    }
  }

  /** Reports that the hedges of a task have finished before its attempt. */
  void recordWin() {
    budget.recordWin();
  }

  private void recordTask(NodeAddress node, boolean wasLate) {
    WorkerState worker = nodes.findWorker(node);
    if (worker != null) {
      worker.recordTask(wasLate);
    }
  }

  /** Returns the tasks of {@code stage} to hedge now, each with the shares of its hedges. */
  Map<Task, List<SplitAssignment>> planHedges(Stage stage, long nowNanos) {
    Map<Task, List<SplitAssignment>> hedges = new LinkedHashMap<>();
    StageTimes times = StageTimes.measure(stage);
    for (Task task : stage.tasks) {
      Attempt attempt = task.findRunningAttempt();
      if (attempt == null
          || !task.hedges.isEmpty()
          || task.hedgeCount >= MAX_HEDGES_PER_TASK
          || task.exits.count() > 1) {
        continue;
      }
      long elapsedNanos = nowNanos - attempt.startNanos;
      if (stage.slicedFiles != null && !mayHedgeSlices(attempt, stage.slicedFiles, elapsedNanos)) {
        continue;
      }
      List<SplitAssignment> assignments = List.of();
      if (elapsedNanos > NON_LOCAL_TIMEOUT_NANOS && hasBetterHolder(attempt)) {
        if (budget.tryAcquire(true)) {
          assignments = nodes.moveAssignment(stage, task.getAssignment(), Set.of());
        }
      } else if (task.exits.count() > 0) {
        // The task may be fatal, so being slow earns it no further worker.
        continue;
      } else if (elapsedNanos < MAX_SLOW_WORKER_ATTEMPT_NANOS && hasFasterAlternative(attempt)) {
        // Few workers can be slow, and they get no further tasks, so these hedges need no budget.
        assignments = nodes.moveAssignment(stage, task.getAssignment(), listExcludedNodes(attempt));
      } else if (!attempt.node.equals(nodes.getCoordinator())) {
        double delayNanos = computeDelayNanos(task, times);
        if (elapsedNanos > delayNanos
            && (elapsedNanos > MAX_WARM_DELAY_NANOS || hasOtherHolders(attempt))
            && budget.tryAcquire(elapsedNanos > URGENT_FACTOR * delayNanos)) {
          recordTask(attempt.node, true);
          assignments =
              nodes.moveAssignment(stage, task.getAssignment(), listExcludedNodes(attempt));
          task.hedgeCount += assignments.isEmpty() ? 1 : 0;
        }
      }
      if (!assignments.isEmpty()) {
        hedges.put(task, assignments);
      }
    }
    return hedges;
  }

  /** A hedge without a copy fetches its slices, which costs the cluster as much as a shuffle. */
  private boolean mayHedgeSlices(Attempt attempt, SlicedFiles sliced, long elapsedNanos) {
    Task task = attempt.task;
    return !sliced.isLoad()
        && (sliced.hasCopies(task, nodes, listExcludedNodes(attempt))
            || (elapsedNanos > MIN_COLD_DELAY_NANOS
                && task.stage.tasks.stream()
                    .allMatch(other -> other.equals(task) || other.isFinished())));
  }

  /** Returns whether {@code attempt} is a hedge on a slow worker, or has a slow relay. */
  boolean isBlockedBySlowWorker(Attempt attempt, long nowNanos) {
    return nowNanos - attempt.startNanos < MAX_SLOW_WORKER_ATTEMPT_NANOS
        && ((attempt.task.hedgedTask != null && nodes.isSlow(attempt.node))
            || (attempt.relay != null && nodes.isSlow(attempt.relay)));
  }

  /** If a relay has not replied at all, it is the probable cause of its whole group's delay. */
  private Set<NodeAddress> listExcludedNodes(Attempt attempt) {
    Set<NodeAddress> excluded = new HashSet<>(attempt.task.failedNodes);
    boolean awaitsRelay = attempt.relay != null && !attempt.isStraggler;
    excluded.add(awaitsRelay && !nodes.isSlow(attempt.node) ? attempt.relay : attempt.node);
    return excluded;
  }

  /**
   * Returns false if a hedge would read the store, because a file's other holder is down or slow.
   */
  private boolean hasOtherHolders(Attempt attempt) {
    PlanNode.Scan scan = attempt.task.stage.partitionedScan;
    if (scan == null) {
      return true;
    }
    Set<NodeAddress> excluded = listExcludedNodes(attempt);
    return attempt.task.getAssignment().getFiles(scan).stream()
        .map(version -> nodes.getRouter().findHolder(version.file().id(), excluded))
        .allMatch(holder -> holder != null && !holder.isSlow());
  }

  /** Returns whether the attempt only reads, its worker has become slow, and others need not be. */
  private boolean hasFasterAlternative(Attempt attempt) {
    return nodes.isSlow(attempt.node)
        && !attempt.task.stage.fragment.writesTable()
        && hasOtherHolders(attempt);
  }

  /**
   * A scan that moved while its holders were unreachable reads the store, which may be down, when
   * they are back and have the files in their caches.
   */
  private boolean hasBetterHolder(Attempt attempt) {
    Long fileId = attempt.task.findPlacementId();
    if (fileId == null || !attempt.isNonLocal || attempt.task.isStolen) {
      return false;
    }
    WorkerState worker = nodes.getRouter().findWorker(fileId, Set.of());
    return worker != null
        && !worker.getAddress().equals(attempt.node)
        && (nodes.getRouter().isHolder(fileId, worker.getAddress())
            || attempt.node.equals(nodes.getCoordinator()));
  }

  /** {@code times} is null until half of the stage's tasks have finished. */
  private double computeDelayNanos(Task task, @Nullable StageTimes times) {
    double warmNanos = Double.POSITIVE_INFINITY;
    if (task.stage.initialTaskCount < MIN_WIDE_STAGE_TASK_COUNT) {
      if (canStartWarm(task)) {
        warmNanos = WARM_DELAY_FACTOR * estimateNarrowTaskNanos(task, times);
      }
    } else if (times != null && canStartWarm(task)) {
      warmNanos =
          Math.max(
              WARM_DELAY_FACTOR * times.estimateMedianNanos(task),
              WIDE_DELAY_FACTOR * times.estimateSlowNanos(task));
    }
    if (warmNanos <= MAX_WARM_DELAY_NANOS) {
      return Math.max(MIN_WARM_DELAY_NANOS, (long) warmNanos);
    }
    if (times == null && !isSmallLoneRead(task)) {
      return Double.POSITIVE_INFINITY;
    }
    double medianNanos = times == null ? 0 : times.estimateMedianNanos(task);
    long fileCount = task.getAssignment().files().values().stream().mapToLong(List::size).sum();
    long minDelayNanos =
        times != null && isSmallRead(task) ? MIN_SMALL_READ_DELAY_NANOS : MIN_COLD_DELAY_NANOS;
    return Math.max(minDelayNanos, (long) (COLD_DELAY_FACTOR * medianNanos))
        + (double) NANOS_PER_COLD_FILE
            * Math.max(0, fileCount - ScanAdmission.MAX_EXEMPT_FILE_COUNT);
  }

  /** No other task shows how long such a one should take, and repeating it costs little. */
  private static boolean isSmallLoneRead(Task task) {
    return task.stage.initialTaskCount == 1 && isSmallRead(task);
  }

  private static boolean isSmallRead(Task task) {
    Stage stage = task.stage;
    return !stage.fragment.writesTable()
        && stage.partitionedScan != null
        && task.getInputSize() <= MAX_LONE_SCAN_ROW_COUNT;
  }

  /** Earlier tasks had other constants, so a task is not slow if those beside it are too. */
  private double estimateNarrowTaskNanos(Task task, @Nullable StageTimes times) {
    double historyNanos = (double) getHistory(task).getPercentileNanos();
    if (times != null) {
      return Math.clamp(
          times.estimateMedianNanos(task), historyNanos, MAX_HISTORY_FACTOR * historyNanos);
    }
    return task.stage.initialTaskCount > 1 ? MAX_HISTORY_FACTOR * historyNanos : historyNanos;
  }

  /** Returns whether a hedge of {@code task} would neither read the store nor write to it. */
  private boolean canStartWarm(Task task) {
    Stage stage = task.stage;
    WorkerState worker = nodes.findWorker(task.getAssignment().node());
    if (worker == null || stage.fragment.writesTable()) {
      return false;
    }
    return stage.partitionedScan != null
        ? stage.slicedFiles != null || worker.hasWarmReplicas()
        : stage.fragment.distribution() == Fragment.Distribution.EXCHANGE
            && task.getInputSize() <= MAX_WARM_INPUT_BYTES
            && (stage.initialTaskCount < nodes.listWorkers().size()
                || stage.findTwoLevelProducer() != null);
  }

  private LatencyHistory getHistory(Task task) {
    int sizeClass = Long.numberOfLeadingZeros(task.getInputSize()) / 2;
    return histories.get(new TaskKind(task.stage.getShapeHash(), sizeClass));
  }
}
