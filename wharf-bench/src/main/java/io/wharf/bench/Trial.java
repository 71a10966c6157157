package io.wharf.bench;

import io.wharf.bench.driver.Client;
import io.wharf.bench.driver.EraseDomain;
import io.wharf.bench.driver.Latencies;
import io.wharf.bench.driver.LoadProfile;
import io.wharf.bench.driver.OpenLoopRun;
import io.wharf.bench.driver.Session;
import io.wharf.bench.driver.SessionPool;
import io.wharf.bench.oracle.HistoryFile;
import io.wharf.bench.oracle.Oracle;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.StatementGenerator;
import io.wharf.bench.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The statements run on one load of the tables. {@link #verify} checks all of them. */
final class Trial {
  private static final int WARM_UP_SESSION_COUNT = 16;

  final Client client;
  final StatementGenerator generator;
  private final Options options;
  private final Dataset dataset;
  private final EraseDomain domain;

  Trial(Options options) {
    this.options = options;
    dataset = options.getDataset();
    domain = new EraseDomain(options.domainMemberCount);
    client = new Client(dataset, domain);
    generator = new StatementGenerator(dataset, options.hasKeys(), options.dashboardKinds);
  }

  OpenLoopRun.Result runMixed(LoadProfile profile) throws SQLException {
    if (profile.warmUp().isPositive()) {
      warmUp();
    }
    try (SessionPool readers = new SessionPool(options.getEndpoints(), options.connectionCount);
        SessionPool writers = new SessionPool(options.getEndpoints(), options.writerCount);
        // The MERGE uses the first URL, so that a benchmark of faults can spare its coordinator.
        SessionPool mergers = new SessionPool(options.getEndpoints(), 1)) {
      return new OpenLoopRun(client, generator, readers, writers, mergers, profile).run();
    }
  }

  /**
   * Runs dashboard queries back to back for the warm-up time, so that caches and just-in-time
   * compilers reach their steady state. Its answers are neither timed nor checked.
   */
  void warmUp() throws SQLException {
    StatementGenerator parameters =
        new StatementGenerator(
            Dataset.ofDefaultCorrections(~dataset.seed(), dataset.rowCount(), dataset.fileCount()),
            false,
            options.dashboardKinds);
    LongAdder queryCount = new LongAdder();
    long endNanos = System.nanoTime() + options.getWarmUp().toNanos();
    try (SessionPool readers = new SessionPool(options.getEndpoints(), WARM_UP_SESSION_COUNT)) {
      startClosedLoops(
              readers,
              WARM_UP_SESSION_COUNT,
              () -> System.nanoTime() < endNanos,
              session -> {
                if (new Client(dataset).read(session, parameters.drawDashboardQuery())) {
                  queryCount.increment();
                }
              })
          .join();
    }
    System.out.printf(
        "warmed up with %d queries in %d s%n", queryCount.sum(), options.warmUpSeconds);
  }

  private static CompletableFuture<?> startClosedLoops(
      SessionPool pool, int loopCount, BooleanSupplier shouldContinue, Consumer<Session> action) {
    return CompletableFuture.allOf(
        Stream.generate(
                () ->
                    pool.submit(
                        session -> {
                          while (shouldContinue.getAsBoolean()) {
                            action.accept(session);
                          }
                        }))
            .limit(loopCount)
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Runs closed-loop writers, and records their latencies under "commit". */
  Latencies runWriters(Supplier<Write> source, BooleanSupplier shouldContinue) throws SQLException {
    Latencies latencies = new Latencies();
    try (SessionPool writers = new SessionPool(options.getEndpoints(), options.writerCount)) {
      CompletableFuture<?> all =
          startClosedLoops(
              writers,
              options.writerCount,
              shouldContinue,
              session -> {
                Write write = source.get();
                long startNanos = System.nanoTime();
                if (client.write(session, write)) {
                  latencies.record("commit", System.nanoTime() - startNanos);
                }
              });
      while (!all.thenApply(_ -> true).completeOnTimeout(false, 5, TimeUnit.SECONDS).join()) {
        System.out.printf(
            "%d commits, %d refusals%n", latencies.getCount("commit"), client.refusalCount.sum());
      }
    }
    return latencies;
  }

  /** Runs A1, which scans every row, back to back on each connection, and returns their count. */
  long runScans(Duration duration) throws SQLException {
    LongAdder queryCount = new LongAdder();
    long endNanos = System.nanoTime() + duration.toNanos();
    try (SessionPool readers = new SessionPool(options.getEndpoints(), options.connectionCount)) {
      startClosedLoops(
              readers,
              options.connectionCount,
              () -> System.nanoTime() < endNanos,
              session -> {
                if (client.read(session, generator.drawQuery(Kind.A1))) {
                  queryCount.increment();
                }
              })
          .join();
    }
    return queryCount.sum();
  }

  /** Runs each query kind {@code repeatCount} times. Equal seeds give equal parameters. */
  Latencies runQueries(long parameterSeed, int repeatCount) throws SQLException {
    StatementGenerator parameters =
        new StatementGenerator(
            Dataset.ofDefaultCorrections(
                dataset.seed() + parameterSeed, dataset.rowCount(), dataset.fileCount()));
    Latencies latencies = new Latencies();
    try (Session session = new Session(options.getEndpoints(), 0)) {
      session.getConnection();
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        for (Kind kind : Kind.MEASURED) {
          Query query = parameters.drawQuery(kind);
          long startNanos = System.nanoTime();
          if (client.read(session, query)) {
            latencies.record(kind.name().toLowerCase(Locale.ROOT), System.nanoTime() - startNanos);
          }
        }
      }
    }
    return latencies;
  }

  void verify(Report report) throws IOException, SQLException {
    System.out.println("reading the final table");
    try (SessionPool pool =
        new SessionPool(options.getEndpoints(), options.verificationConnectionCount)) {
      report.addToCounter("resolved_writes", client.getUnknownWriteCount());
      pool.submit(client::resolveUnknownWrites).join();
      List<CompletableFuture<?>> reads = new ArrayList<>();
      Oracle.getFinalQueries(dataset, client.history)
          .forEach(query -> reads.add(pool.submit(session -> client.read(session, query))));
      reads.forEach(CompletableFuture::join);
    }
    try (Session session = new Session(options.getEndpoints(), 0);
        Statement statement = session.getConnection().createStatement()) {
      report.errors.addAll(domain.checkTables(statement, dataset.getCustomerCount()));
    }
    verifyAnswers(report);
  }

  /** Checks the answers so far, without reading the final table. */
  void verifyAnswers(Report report) throws IOException {
    report.addToCounter("refusals", client.refusalCount.sum());
    report.addToCounter("connection_errors", client.connectionErrorCount.sum());
    report.addToCounter("failed_statements", client.getFailures().size());
    report.metrics.put("max_writes_in_flight", client.getMaxInFlightWriteCount());
    report.errors.addAll(client.getFailures());
    HistoryFile record = new HistoryFile(dataset, client.history);
    if (options.recordDirectory.isPresent()) {
      Path file = record.writeInto(options.recordDirectory.get());
      System.out.println("the answers are not checked yet: saved " + file);
      report.addToCounter("unchecked_histories", 1);
    } else {
      checkAnswers(record, report);
    }
  }

  static void checkAnswers(HistoryFile record, Report report) {
    System.out.println("checking answers");
    long startNanos = System.nanoTime();
    Oracle.Verdict verdict = Oracle.check(record.dataset(), record.history());
    System.out.printf(
        "checked %d answers in %.1f s%n",
        verdict.checkedCount(), Scenarios.getSecondsSince(startNanos));
    report.addToCounter("checked_answers", verdict.checkedCount());
    report.addToCounter("wrong_answers", verdict.wrongCount());
    verdict
        .descriptions()
        .forEach(description -> report.errors.add("wrong answer: " + description));
  }
}
