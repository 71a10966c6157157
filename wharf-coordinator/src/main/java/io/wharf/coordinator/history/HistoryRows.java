package io.wharf.coordinator.history;

import io.wharf.coordinator.progress.StatementProgress;
import io.wharf.error.SqlState;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.protocol.admin.StageStatus;
import io.wharf.rpc.NodeAddress;
import io.wharf.table.model.LogTime;
import io.wharf.table.model.Role;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Converts events to rows of the {@link HistoryTables}.
 *
 * <p>Invariant: no row holds a literal, a parameter, an expression of a plan or an error message.
 */
final class HistoryRows {
  private static final int MAX_APPLICATION_NAME_LENGTH = 256;
  private static final int MAX_PLAN_LENGTH = 32_768;
  private static final long MAX_LAG_MILLIS = TimeUnit.DAYS.toMillis(1);

  private final String coordinator;

  /** The log's time, by which rows expire. */
  private final long trustedMillis;

  /** Dashboards repeat a few texts. */
  private final Map<String, Value> textsByBoundText = new HashMap<>();

  HistoryRows(NodeAddress coordinator, LogTime logTime) {
    trustedMillis = logTime.getTrustedMillis();
    this.coordinator = coordinator.toString();
  }

  List<Value> createRow(AuditEvent event) {
    List<Value> row =
        startRow(
            event.timeMillis(), event.actor(), event.statementId(), event.text(), event.failure());
    Collections.addAll(
        row, formatName(event.category()), Value.of(event.action()), formatName(event.outcome()));
    return row;
  }

  /** {@code cpuNanos} is null in a provisional row. */
  List<Value> createRow(EndedStatement statement, @Nullable Long cpuNanos) {
    QueryStatus status = statement.status();
    StatementProgress progress = statement.progress();
    SqlState failure = status.failure() == null ? null : status.failure().sqlState();
    List<Value> row =
        startRow(
            status.getEndMillis(),
            statement.actor(),
            status.statementId(),
            statement.text(),
            failure);
    Collections.addAll(
        row,
        Value.of(status.id()),
        toTimestamp(status.startMillis()),
        Value.of(status.command().name()),
        progress.getChangeState() == StatementProgress.ChangeState.FINAL
            ? Value.of(status.getState())
            : formatName(progress.getChangeState()),
        failure == null ? Value.NULL : formatName(failure),
        toMillis(status.elapsedNanos()),
        toMillis(progress.getQueuedNanos()),
        toMillis(progress.getBlockedNanos()),
        toText(status.findOpposingId()),
        cpuNanos == null ? Value.NULL : toMillis(cpuNanos),
        Value.of(Math.max(progress.getScannedRowCount(), status.countScannedRows())),
        Value.of(progress.getStoreBytes()),
        status.isSlow() && !status.stages().isEmpty() ? Value.of(formatPlan(status)) : Value.NULL,
        Value.of(status.hidesStages()));
    return row;
  }

  private List<Value> startRow(
      long timeMillis,
      Actor actor,
      @Nullable UUID statementId,
      @Nullable RecordedText text,
      @Nullable SqlState failure) {
    Role login = actor.login();
    String applicationName = actor.applicationName();
    return new ArrayList<>(
        List.of(
            login == null ? Value.NULL : Value.of(login.id()),
            // Under a clock that is far behind, the row would expire early.
            toTimestamp(trustedMillis - timeMillis > MAX_LAG_MILLIS ? trustedMillis : timeMillis),
            toText(login == null ? null : login.name()),
            toText(actor.roleName()),
            toText(actor.clientAddress()),
            toText(
                applicationName == null
                    ? null
                    : truncate(applicationName, MAX_APPLICATION_NAME_LENGTH)),
            Value.of(coordinator),
            actor.processId() == null ? Value.NULL : Value.of(actor.processId()),
            toText(statementId),
            text == null ? Value.NULL : removeValues(text),
            toText(text == null ? null : text.formatTableNames()),
            toText(failure == null ? null : failure.getCode())));
  }

  private Value removeValues(RecordedText text) {
    return text.isBound()
        ? textsByBoundText.computeIfAbsent(text.text(), _ -> Value.of(text.removeValues()))
        : Value.of(text.removeValues());
  }

  private static String formatPlan(QueryStatus status) {
    StringBuilder plan = new StringBuilder();
    for (StageStatus stage : status.stages()) {
      plan.append(
          String.format(
              Locale.ROOT,
              "Plan %d, stage %d: %s (tasks: %d of %d, scanned rows: %d, slowest task: %.0f ms%s)\n%s",
              stage.planNumber(),
              stage.stageId(),
              stage.description(),
              stage.finishedTaskCount(),
              stage.taskCount(),
              stage.scannedRowCount(),
              stage.slowestNanos() / 1e6,
              stage.slowestNode() == null ? "" : " on " + stage.slowestNode(),
              stage.plan().indent(2)));
    }
    return truncate(plan.toString(), MAX_PLAN_LENGTH);
  }

  private static String truncate(String text, int maxLength) {
    return text.substring(0, Math.min(text.length(), maxLength));
  }

  private static Value formatName(Enum<?> constant) {
    return Value.of(constant.name().toLowerCase(Locale.ROOT));
  }

  private static Value toText(@Nullable Object value) {
    return value == null ? Value.NULL : Value.of(value.toString());
  }

  private static Value toTimestamp(long epochMillis) {
    return Value.of(TimeUnit.MILLISECONDS.toMicros(epochMillis));
  }

  /** Rounds to microseconds. */
  private static Value toMillis(long nanos) {
    return new Value.DoubleValue(TimeUnit.NANOSECONDS.toMicros(nanos) / 1e3);
  }
}
