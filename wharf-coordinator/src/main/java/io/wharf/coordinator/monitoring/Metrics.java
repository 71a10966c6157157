package io.wharf.coordinator.monitoring;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.wharf.coordinator.commit.PhaseTimers.Phase;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.QueryStatus;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** One coordinator's metrics, in Prometheus's text format. Thread-safe. */
public final class Metrics {
  private static final Duration[] DURATION_BUCKETS =
      LongStream.of(1, 2, 5, 10, 20, 50, 100, 200, 500, 1000, 2000, 5000, 10_000, 60_000, 600_000)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<CommandKind, Timer> durations = new EnumMap<>(CommandKind.class);
  private final Map<Phase, Timer> phaseDurations = new EnumMap<>(Phase.class);
  private final Counter commitCounter =
      Counter.builder("wharf.commits")
          .description("Committed transactions of the whole cluster, without maintenance")
          .register(registry);
  private final Counter conflictCounter =
      Counter.builder("wharf.conflicts")
          .description("Statements that failed with 40001")
          .register(registry);
  private final Supplier<List<NodeStatus>> nodes;
  private final Supplier<List<TableStatus>> tables;
  private final MeterRows<NodeStatus> nodeMeters = ResourceMeters.createNodeMeters(registry);
  private final MeterRows<TableStatus> tableMeters = ResourceMeters.createTableMeters(registry);

  Metrics(Supplier<List<NodeStatus>> nodes, Supplier<List<TableStatus>> tables) {
    this.nodes = nodes;
    this.tables = tables;
    for (CommandKind command : CommandKind.values()) {
      durations.put(
          command,
          Timer.builder("wharf.statement.duration")
              .description("From the start of a statement to its last row or its commit")
              .tag("command", command.name().toLowerCase(Locale.ROOT))
              .serviceLevelObjectives(DURATION_BUCKETS)
              .register(registry));
    }
    for (Phase phase : Phase.values()) {
      phaseDurations.put(
          phase,
          Timer.builder("wharf.phase.duration")
              .description("The phases of read barriers and commits")
              .tag("phase", phase.name().toLowerCase(Locale.ROOT))
              .serviceLevelObjectives(DURATION_BUCKETS)
              .register(registry));
    }
  }

  /** Adds a gauge whose {@code value} is read at each scrape. */
  public void addGauge(String name, String description, Supplier<Number> value) {
    Gauge.builder(name, value).description(description).register(registry);
  }

  /** Adds a counter whose {@code value} is read at each scrape. */
  public void addCounter(String name, String description, LongSupplier value) {
    FunctionCounter.builder(name, this, _ -> (double) value.getAsLong())
        .description(description)
        .register(registry);
  }

  /** Returns all metrics, with the current statistics of nodes and tables. */
  public synchronized String scrape() {
    nodeMeters.update(nodes.get());
    tableMeters.update(tables.get());
    return registry.scrape();
  }

  void recordStatement(QueryStatus status) {
    requireNonNull(durations.get(status.command()))
        .record(status.elapsedNanos(), TimeUnit.NANOSECONDS);
    QueryStatus.Failure failure = status.failure();
    if (failure != null) {
      Counter.builder("wharf.statement.errors")
          .description("Failed statements")
          .tag("sqlstate", failure.sqlState().getCode())
          .register(registry)
          .increment();
      if (failure.conflictMessage() != null) {
        conflictCounter.increment();
      }
    }
  }

  void recordPhase(Phase phase, long durationNanos) {
    requireNonNull(phaseDurations.get(phase)).record(durationNanos, TimeUnit.NANOSECONDS);
  }

  void recordCommit() {
    commitCounter.increment();
  }
}
