package io.wharf.coordinator.scheduler;

import io.wharf.sql.plan.PlanNode;
import io.wharf.tuning.Tracing;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs when the tasks of a stage ran, for wharf-bench/scripts/time_report.py. */
final class StageTrace {
  private static final Logger LOGGER = LoggerFactory.getLogger(StageTrace.class);

  /** The unit of the logged times. */
  private static final long TENTH_MILLI_NANOS = 100_000;

  private StageTrace() {}

  /** Logs {@code stage}, which is complete. The columns that {@code stages} scan name the plan. */
  static void logStage(Stage stage, List<Stage> stages, UUID statementId, long nowNanos) {
    if (!Tracing.IS_ENABLED) {
      return;
    }
    LOGGER.info(
        "trace stage {} {} {} {}:{} {} {} {}",
        Integer.toHexString(statementId.hashCode()),
        stages.stream()
            .flatMap(other -> other.scans.stream())
            .map(StageTrace::describeScan)
            .distinct()
            .collect(Collectors.joining("+", "[", "]")),
        System.currentTimeMillis(),
        stage.fragment.id(),
        stage.partitionedScan != null
            ? "scan"
            : stage.fragment.destination().getClass().getSimpleName(),
        (nowNanos - stage.startNanos) / TENTH_MILLI_NANOS,
        stage.attemptCount,
        stage.tasks.stream().map(StageTrace::describeTask).collect(Collectors.joining(" ")));
  }

  private static String describeScan(PlanNode.Scan scan) {
    return scan.columns().stream()
        .map(column -> column.field().name())
        .collect(Collectors.joining(",", scan.tableName() + "(", ")"))
        .replace(' ', '_');
  }

  private static String describeTask(Task task) {
    Task.Result result = task.getResult();
    return result.node()
        + ","
        + result.attemptId().number()
        + ","
        + (task.resultStartNanos - task.stage.startNanos) / TENTH_MILLI_NANOS
        + ","
        + result.durationNanos() / TENTH_MILLI_NANOS;
  }
}
