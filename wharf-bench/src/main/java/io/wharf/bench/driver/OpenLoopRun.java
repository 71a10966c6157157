package io.wharf.bench.driver;

import io.wharf.bench.workload.Dataset.Corrections;
import io.wharf.bench.workload.MergeOverlap;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.StatementGenerator;
import io.wharf.bench.workload.Write;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * One run of the mixed workload. Arrivals never wait for answers, and latency counts from the
 * scheduled arrival, so a stall is charged to every statement that it delays.
 */
public final class OpenLoopRun {
  private static final long SECOND = RunSamples.SECOND;
  private static final long SLOW_PERIOD = 30 * SECOND;
  private static final long PROGRESS_PERIOD = 5 * SECOND;
  private static final int MAX_BACKLOG_SECONDS = 10;
  private static final Write.Merge MERGE = new Write.Merge(Corrections.RECENT);

  /** How long after the planned end the load continues for a MERGE that is still running. */
  private static final Duration MERGE_TIMEOUT = Duration.ofMinutes(10);

  /** The gap of an arrival that does not repeat. Adding it to a time does not overflow. */
  private static final long INFINITE_GAP = Long.MAX_VALUE / 2;

  /** Writes kept their rate if this fraction committed by the end of the run plus a second. */
  private static final double MIN_COMMITTED_FRACTION = 0.95;

  private final Client client;
  private final StatementGenerator generator;
  private final SessionPool readers;
  private final SessionPool writers;
  private final SessionPool mergers;
  private final EndpointSamples endpointSamples = new EndpointSamples();
  private final LoadProfile profile;
  private final RunSamples samples;
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private final PriorityQueue<Arrival> arrivals =
      new PriorityQueue<>(Comparator.comparingLong(Arrival::nanos));
  private final LongAdder failedReadCount = new LongAdder();
  private final LongAdder failedWriteCount = new LongAdder();
  private final Queue<String> unexpectedRefusals = new ConcurrentLinkedQueue<>();
  private long offeredWriteCount;
  private long startNanos;
  private long startEpochMillis;
  private volatile boolean isMergeRunning;
  private volatile boolean isOverloaded;

  private record Arrival(long nanos, LongUnaryOperator gap, LongConsumer action) {}

  /** The measurements, and the reasons, if any, why they do not count. */
  public record Result(
      double dashboardP99Millis, Map<String, Object> metrics, List<String> violations) {}

  public OpenLoopRun(
      Client client,
      StatementGenerator generator,
      SessionPool readers,
      SessionPool writers,
      SessionPool mergers,
      LoadProfile profile) {
    this.profile = profile;
    this.client = client;
    this.generator = generator;
    this.readers = readers;
    this.writers = writers;
    this.mergers = mergers;
    samples = new RunSamples(profile);
  }

  public Result run() {
    long originNanos = System.nanoTime();
    startNanos = originNanos + profile.warmUp().toNanos();
    startEpochMillis = Instant.now().plus(profile.warmUp()).toEpochMilli();
    System.out.println("second 0 is at " + Instant.ofEpochMilli(startEpochMillis));
    arrivals.add(
        new Arrival(
            originNanos,
            nanos -> generator.drawArrivalGapNanos(profile.getReadRate(getSecond(nanos))),
            nanos -> submitRead(generator.drawDashboardQuery(), nanos)));
    arrivals.add(
        new Arrival(
            startNanos,
            _ -> 2 * SLOW_PERIOD,
            nanos -> submitRead(generator.drawQuery(Kind.A1), nanos)));
    arrivals.add(
        new Arrival(
            startNanos + SLOW_PERIOD,
            _ -> 2 * SLOW_PERIOD,
            nanos -> submitRead(generator.drawQuery(Kind.A2), nanos)));
    if (profile.writeMultiplier() > 0) {
      scheduleAllWrites(originNanos);
    }
    arrivals.add(
        new Arrival(originNanos + PROGRESS_PERIOD, _ -> PROGRESS_PERIOD, this::printProgress));

    // A burst may exceed the capacity: the run goes on, to show how its backlog drains.
    double maxBacklogSize =
        profile.bursts().isEmpty() ? MAX_BACKLOG_SECONDS * profile.readRate() : Double.MAX_VALUE;
    while (arrivals.element().nanos() < getEndNanos() && !isOverloaded) {
      Arrival arrival = arrivals.remove();
      while (System.nanoTime() < arrival.nanos()) {
        LockSupport.parkNanos(arrival.nanos() - System.nanoTime());
      }
      arrival.action().accept(arrival.nanos());
      arrivals.add(
          new Arrival(
              arrival.nanos() + arrival.gap().applyAsLong(arrival.nanos()),
              arrival.gap(),
              arrival.action()));
      isOverloaded = readers.getBacklogSize() > maxBacklogSize;
    }
    isOverloaded |= readers.getBacklogSize() > MAX_BACKLOG_SECONDS * profile.getPeakReadRate();
    long durationNanos = (isOverloaded ? System.nanoTime() : getEndNanos()) - startNanos;
    tasks.forEach(CompletableFuture::join);
    return summarize(durationNanos);
  }

  private void scheduleAllWrites(long originNanos) {
    long durationNanos = profile.duration().toNanos();
    LongUnaryOperator pointGap = _ -> generator.drawArrivalGapNanos(2 * profile.writeMultiplier());
    scheduleWrites("w1", originNanos, pointGap, generator::drawDelete);
    scheduleWrites("w2", originNanos, pointGap, generator::drawUpdate);
    long rangeGap = (long) (SLOW_PERIOD / profile.writeMultiplier());
    scheduleWrites(
        "w3",
        startNanos + Math.min(rangeGap, durationNanos) / 4,
        _ -> rangeGap,
        generator::drawRangeUpdate);
    scheduleWrites(
        "w5",
        originNanos,
        _ -> generator.drawArrivalGapNanos(profile.ingestRate()),
        generator::drawIngest);
    profile
        .mergeOffset()
        .ifPresent(
            offset ->
                arrivals.add(
                    new Arrival(
                        startNanos + offset.toNanos(), _ -> INFINITE_GAP, this::submitMerge)));
  }

  private long getSecond(long nanos) {
    return Math.floorDiv(nanos - startNanos, SECOND);
  }

  /** The run lasts until {@code afterMerge} has passed since the MERGE's acknowledgement. */
  private long getEndNanos() {
    long plannedNanos = startNanos + profile.duration().toNanos();
    if (isMergeRunning) {
      return plannedNanos + MERGE_TIMEOUT.toNanos();
    }
    return samples.mergeEndNanos == RunSamples.NEVER
        ? plannedNanos
        : Math.max(
            plannedNanos, startNanos + samples.mergeEndNanos + profile.afterMerge().toNanos());
  }

  private Result summarize(long durationNanos) {
    List<String> violations = new ArrayList<>();
    Map<String, Object> metrics =
        samples.summarize(
            profile.mergeOffset().isPresent()
                ? new MergeOverlap(generator.getDataset(), MERGE.corrections())::sharesRow
                : _ -> false);
    long timelyCommitCount = samples.countCommitsUntil(durationNanos + SECOND);
    metrics.put("commits_per_second", (double) timelyCommitCount * SECOND / (double) durationNanos);
    metrics.put("failed_reads", failedReadCount.sum());
    metrics.put("failed_writes", failedWriteCount.sum());
    metrics.put("endpoint_timeline", endpointSamples.summarize());
    metrics.put("start_epoch_ms", startEpochMillis);
    metrics.put("run_seconds", (double) durationNanos / SECOND);
    if (isOverloaded) {
      violations.add("reads fell more than " + MAX_BACKLOG_SECONDS + " s behind their arrivals");
    }
    if (!unexpectedRefusals.isEmpty()) {
      violations.add(
          "%d reads failed with SQLSTATE 53000, the first with %s"
              .formatted(unexpectedRefusals.size(), unexpectedRefusals.peek()));
    }
    if (timelyCommitCount < (long) (MIN_COMMITTED_FRACTION * (double) offeredWriteCount)) {
      violations.add(
          "writes did not keep their rate: %d of %d committed in time"
              .formatted(timelyCommitCount, offeredWriteCount));
    }
    if (samples.mergeEndNanos != RunSamples.NEVER) {
      metrics.put("merge_start_second", samples.mergeStartNanos / SECOND);
      metrics.put(
          "merge_seconds", (double) (samples.mergeEndNanos - samples.mergeStartNanos) / SECOND);
    }
    if (profile.mergeOffset().isPresent() && samples.mergeEndNanos > durationNanos) {
      violations.add("the MERGE did not commit while the other writes were running");
    }
    return new Result(RunSamples.getDashboardP99(samples.totals), metrics, violations);
  }

  private void submitRead(Query query, long arrivalNanos) {
    tasks.add(
        readers.submit(
            session -> {
              if (isOverloaded) {
                return;
              }
              if (!measure(
                  session,
                  query.kind().isDashboard() ? "dashboard" : "report",
                  arrivalNanos,
                  () ->
                      client.read(session, query, error -> recordIfRefusal(error, arrivalNanos)))) {
                failedReadCount.increment();
                samples.recordFailedRead(arrivalNanos - startNanos, System.nanoTime() - startNanos);
              } else if (arrivalNanos >= startNanos) {
                samples.recordRead(
                    query.kind(), arrivalNanos - startNanos, System.nanoTime() - startNanos);
              }
            }));
  }

  /** Runs {@code statement}, and returns whether it succeeded. */
  private boolean measure(
      Session session, String name, long arrivalNanos, BooleanSupplier statement) {
    int urlIndex = session.getConnectedUrlIndex();
    boolean hasSucceeded = statement.getAsBoolean();
    endpointSamples.recordStatement(
        urlIndex, name, hasSucceeded, arrivalNanos - startNanos, System.nanoTime() - startNanos);
    return hasSucceeded;
  }

  /** A refusal for overload invalidates only this run, because {@code capacity} provokes it. */
  private boolean recordIfRefusal(SQLException error, long arrivalNanos) {
    boolean isRefusal = "53000".equals(error.getSQLState());
    if (isRefusal && !profile.expectsOverload(getSecond(arrivalNanos))) {
      unexpectedRefusals.add(error.toString());
    }
    return isRefusal;
  }

  private void scheduleWrites(
      String name, long firstNanos, LongUnaryOperator gap, Supplier<Write> source) {
    arrivals.add(new Arrival(firstNanos, gap, nanos -> submitWrite(name, source.get(), nanos)));
  }

  private void submitWrite(String name, Write write, long arrivalNanos) {
    offeredWriteCount += arrivalNanos < startNanos ? 0 : 1;
    tasks.add(
        writers.submit(
            session -> {
              if (isPastDrainTimeout()
                  || !measure(
                      session, "commit", arrivalNanos, () -> client.write(session, write))) {
                failedWriteCount.increment();
              } else if (arrivalNanos >= startNanos) {
                samples.recordCommit(
                    name, write, arrivalNanos - startNanos, System.nanoTime() - startNanos);
              }
            }));
  }

  /** Writes still queued then count as failed, or an overloaded run could drain for hours. */
  private boolean isPastDrainTimeout() {
    return System.nanoTime() > getEndNanos() + MAX_BACKLOG_SECONDS * SECOND;
  }

  private void submitMerge(long arrivalNanos) {
    samples.mergeStartNanos = arrivalNanos - startNanos;
    isMergeRunning = true;
    tasks.add(
        mergers
            .submit(
                session -> {
                  if (measure(session, "merge", arrivalNanos, () -> client.write(session, MERGE))) {
                    samples.mergeEndNanos = System.nanoTime() - startNanos;
                  } else {
                    failedWriteCount.increment();
                  }
                })
            .whenComplete((_, _) -> isMergeRunning = false));
  }

  private void printProgress(long nanos) {
    if (nanos <= startNanos) {
      System.out.printf("warming up, %d s left%n", (startNanos - nanos) / SECOND);
      return;
    }
    System.out.printf(
        "%4d s: %d queries, p50 %.1f ms, p99 %.1f ms; %d commits, p99 %.1f ms%s%n",
        (nanos - startNanos) / SECOND,
        samples.totals.getCount("dashboard"),
        samples.totals.getPercentileMillis("dashboard", 50),
        samples.totals.getPercentileMillis("dashboard", 99),
        samples.totals.getCount("commit"),
        samples.totals.getPercentileMillis("commit", 99),
        isMergeRunning ? "; MERGE running" : "");
  }
}
