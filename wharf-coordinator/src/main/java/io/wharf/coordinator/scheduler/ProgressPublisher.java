package io.wharf.coordinator.scheduler;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.wharf.coordinator.progress.StageProgress;
import io.wharf.coordinator.progress.StageProgress.TaskTime;
import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.rpc.Clock;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Copies the state of an execution's stages to its statement's {@link StatementProgress}. */
final class ProgressPublisher {
  /** A shorter plan publishes nothing, and so pays nothing. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int MAX_PLAN_LENGTH = 4096;

  private final UUID planId;
  private final List<Stage> stages;
  private final Clock clock;
  private long dueNanos;
  private boolean hasPublished;
  private boolean hasEnded;

  ProgressPublisher(UUID planId, List<Stage> stages, Clock clock) {
    this.clock = clock;
    this.dueNanos = clock.getNanos() + INTERVAL_NANOS;
    this.planId = planId;
    this.stages = stages;
    StatementProgress.publishPlan(planId);
  }

  void publishIfDue() {
    if (clock.getNanos() - dueNanos >= 0) {
      publish();
    }
  }

  /** Replaces the published state, if there is one, by the final one. */
  void publishEnd() {
    if (!hasEnded) {
      hasEnded = true;
      publishScans();
    }
    if (hasPublished) {
      publish();
    }
  }

  private void publishScans() {
    ScanStatistics total = ScanStatistics.ZERO;
    for (Stage stage : stages) {
      for (Task task : stage.tasks) {
        if (task.state instanceof Task.Result result) {
          total = total.add(result.reply().scanStatistics());
        }
      }
    }
    StatementProgress.publishScans(total.scannedRowCount(), total.storeBytes());
  }

  private void publish() {
    long nowNanos = clock.getNanos();
    dueNanos = nowNanos + INTERVAL_NANOS;
    hasPublished = true;
    StatementProgress.publishStages(
        planId, stages.stream().map(stage -> measureStage(stage, nowNanos)).toList());
  }

  private static StageProgress measureStage(Stage stage, long nowNanos) {
    int finishedTaskCount = 0;
    long scannedRowCount = 0;
    List<TaskTime> runningTasks = new ArrayList<>();
    TaskTime slowestTask = null;
    for (Task task : stage.tasks) {
      if (task.state instanceof Task.Result result) {
        finishedTaskCount++;
        scannedRowCount += result.reply().scanStatistics().scannedRowCount();
        if (slowestTask == null || result.durationNanos() > slowestTask.nanos()) {
          slowestTask = new TaskTime(result.node(), result.attemptId(), result.durationNanos());
        }
      } else if (task.state instanceof Task.Running(Attempt attempt)) {
        runningTasks.add(
            new TaskTime(attempt.node, attempt.getId(), nowNanos - attempt.startNanos));
      }
    }
    return new StageProgress(
        stage.fragment.id(),
        describeWork(stage),
        appendOperators(stage.fragment.root(), 0, new StringBuilder()).toString(),
        stage.fragment.distribution() == Fragment.Distribution.SINGLE,
        stage.tasks.size(),
        finishedTaskCount,
        scannedRowCount,
        runningTasks,
        slowestTask);
  }

  /** Names tables and operators only: expressions may hold values that must stay private. */
  private static String describeWork(Stage stage) {
    Set<String> steps = new LinkedHashSet<>();
    collectSteps(stage.fragment.root(), steps);
    switch (stage.fragment.destination()) {
      case Fragment.ToClient _ -> steps.add("return rows");
      case Fragment.ToDataFiles _ -> steps.add("write files");
      case Fragment.ToExport _ -> steps.add("export files");
      case Fragment.ToPositionDeletes _ -> steps.add("mark deleted rows");
      case Fragment.ToUpdates _ -> steps.addAll(List.of("mark deleted rows", "write files"));
      case Fragment.ToExchanges _ -> {}
    }
    return steps.isEmpty() ? "compute" : String.join(", ", steps);
  }

  /**
   * Omits expressions, as {@link #describeWork} does. Names only the columns of stored tables,
   * because {@code read_csv} takes its column names from a line that may be a row.
   */
  @CanIgnoreReturnValue
  private static StringBuilder appendOperators(PlanNode node, int depth, StringBuilder text) {
    if (text.length() < MAX_PLAN_LENGTH) {
      text.repeat("  ", depth).append(node.getClass().getSimpleName());
      if (node instanceof PlanNode.Scan scan) {
        text.append(' ')
            .append(scan.tableName())
            .append(' ')
            .append(scan.outputs().stream().map(Variable::name).distinct().toList());
      } else if (node instanceof PlanNode.Join join) {
        text.append(' ').append(join.kind());
      }
      text.append('\n');
      PlanNodes.getChildren(node).forEach(child -> appendOperators(child, depth + 1, text));
    }
    return text;
  }

  private static void collectSteps(PlanNode node, Set<String> steps) {
    PlanNodes.getChildren(node).forEach(child -> collectSteps(child, steps));
    switch (node) {
      case PlanNode.Scan scan -> steps.add("scan " + scan.tableName());
      case PlanNode.ExternalInput _ -> steps.add("read input");
      case PlanNode.Join _ -> steps.add("join");
      case PlanNode.Aggregate _ -> steps.add("aggregate");
      case PlanNode.Sort _ -> steps.add("sort");
      case PlanNode.Window _ -> steps.add("window");
      case PlanNode.Values _,
          PlanNode.Series _,
          PlanNode.Filter _,
          PlanNode.Barrier _,
          PlanNode.Project _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.Limit _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ -> {}
    }
  }
}
