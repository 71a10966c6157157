package io.wharf.bench;

import io.wharf.bench.driver.Dialect;
import io.wharf.bench.driver.EraseDomain;
import io.wharf.bench.driver.Latencies;
import io.wharf.bench.driver.LoadProfile;
import io.wharf.bench.driver.OpenLoopRun.Result;
import io.wharf.bench.driver.Session;
import io.wharf.bench.driver.StreamRun;
import io.wharf.bench.driver.UpsertRun;
import io.wharf.bench.history.HistoryRun;
import io.wharf.bench.oracle.HistoryFile;
import io.wharf.bench.overload.OverloadRun;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Dataset.Corrections;
import io.wharf.bench.workload.ParquetGenerator;
import io.wharf.bench.workload.Query.Kind;
import io.wharf.bench.workload.Table;
import io.wharf.bench.workload.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The scenarios. Each trial within one starts from freshly loaded tables and is verified. */
final class Scenarios {
  private static final int MAX_P99_MILLIS = 1000;
  private static final double CAPACITY_RESOLUTION = 1.15;
  private static final int WARM_UP_SEED = 1;
  private static final int MEASURED_SEED = 2;

  final Report report = new Report();
  private final Options options;
  private final Session adminSession;
  private final Dialect dialect;
  private boolean isFresh;

  Scenarios(Options options, Session adminSession) {
    this.options = options;
    this.adminSession = adminSession;
    dialect = Dialect.fromUrl(options.urls.getFirst());
    isFresh = options.skipsFirstLoad;
  }

  static double getSecondsSince(long startNanos) {
    return (double) (System.nanoTime() - startNanos) / 1e9;
  }

  void runLoad() throws IOException, SQLException {
    startTrial(true).verify(report);
  }

  void runMixed() throws IOException, SQLException {
    Trial trial = startTrial(true);
    measureMixed(trial, options.getWarmUp());
    trial.verify(report);
  }

  /** A run of {@code mixed} without the MERGE first gives the unloaded latency. */
  void runOverload() throws IOException, InterruptedException, SQLException {
    Trial trial = startTrial(true);
    Duration warmUp = options.getWarmUp();
    if (warmUp.isPositive()) {
      Result unloaded =
          trial.runMixed(options.createProfile(options.readRate, warmUp, warmUp, Optional.empty()));
      report.metrics.put("unloaded_dashboard_p99_ms", unloaded.dashboardP99Millis());
    }
    OverloadRun run = new OverloadRun(adminSession, options.urls, options.largeFileDirectory);
    run.start(options.seed, options.largeSessionCount, options.largeRowCount, options.largeKinds);
    try {
      measureMixed(trial, Duration.ZERO);
    } finally {
      OverloadRun.Result result = run.finish(Duration.ofSeconds(options.idleTimeoutSeconds));
      report.metrics.putAll(result.metrics());
      report.errors.addAll(0, result.violations());
    }
    try {
      trial.verify(report);
    } catch (SQLException error) {
      report.errors.add("the final table could not be read: " + error);
    }
  }

  private void measureMixed(Trial trial, Duration warmUp) throws SQLException {
    Duration duration = options.getDuration(300);
    Duration mergeOffset =
        options.mergeSecond.map(Duration::ofSeconds).orElse(duration.dividedBy(2));
    Result result =
        trial.runMixed(
            options.createProfile(options.readRate, warmUp, duration, Optional.of(mergeOffset)));
    report.metrics.putAll(result.metrics());
    report.errors.addAll(result.violations());
  }

  /**
   * A table takes one MERGE, so the search runs without it, and a step three times as long confirms
   * the result with it.
   */
  void runCapacity() throws IOException, SQLException {
    Trial trial = startTrial(true);
    List<Map<String, Object>> steps = new ArrayList<>();
    double passedRate = 0;
    double failedRate = Double.POSITIVE_INFINITY;
    double rate = options.readRate;
    while (rate >= 1 && failedRate > passedRate * CAPACITY_RESOLUTION) {
      if (runCapacityStep(
          trial, rate, steps.isEmpty() ? options.getWarmUp() : Duration.ZERO, false, steps)) {
        passedRate = rate;
      } else {
        failedRate = rate;
      }
      rate = Math.min(2 * rate, (passedRate + failedRate) / 2);
    }
    Duration warmUp = Duration.ZERO;
    while (passedRate >= 1 && !runCapacityStep(trial, passedRate, warmUp, true, steps)) {
      trial.verify(report);
      trial = startTrial(true);
      warmUp = options.getWarmUp();
      passedRate *= 0.8;
    }
    report.metrics.put("max_query_rate", passedRate >= 1 ? passedRate : 0.0);
    report.metrics.put("steps", steps);
    trial.verify(report);
  }

  private boolean runCapacityStep(
      Trial trial,
      double rate,
      Duration warmUp,
      boolean includesMerge,
      List<Map<String, Object>> steps)
      throws SQLException {
    Duration step = options.getDuration(30);
    Result result =
        trial.runMixed(
            includesMerge
                ? options.createProfile(rate, warmUp, step.multipliedBy(3), Optional.of(step))
                : options.createProfile(rate, warmUp, step, Optional.empty()));
    boolean isPassed =
        result.violations().isEmpty()
            && result.dashboardP99Millis() < MAX_P99_MILLIS
            && trial.client.getFailures().isEmpty();
    System.out.printf(
        "%.0f queries/s%s: p99 %.1f ms, %s%n",
        rate,
        includesMerge ? " with the MERGE" : "",
        result.dashboardP99Millis(),
        isPassed ? "passed" : "failed " + result.violations());
    steps.add(
        Map.of(
            "rate",
            rate,
            "merge",
            includesMerge,
            "passed",
            isPassed,
            "dashboard_p99_ms",
            result.dashboardP99Millis()));
    if (isPassed && includesMerge) {
      report.metrics.putAll(result.metrics());
    }
    return isPassed;
  }

  void runDebris() throws IOException, SQLException {
    measureDebris("debris_ratio", true);
    if (dialect == Dialect.WHARF) {
      measureDebris("debris_ratio_without_compaction", false);
    }
  }

  private void measureDebris(String name, boolean autoCompaction) throws IOException, SQLException {
    Trial trial = startTrial(autoCompaction);
    trial.warmUp();
    trial.runQueries(WARM_UP_SEED, options.repeatCount);
    Latencies before = trial.runQueries(MEASURED_SEED, options.repeatCount);
    AtomicInteger remainingCount = new AtomicInteger(options.debrisCommitCount);
    trial.runWriters(
        trial.generator::drawDisjointWrite, () -> remainingCount.getAndDecrement() > 0);
    trial.runQueries(WARM_UP_SEED, options.repeatCount);
    Latencies after = trial.runQueries(MEASURED_SEED, options.repeatCount);
    double logarithmSum = 0;
    for (String kind : getKindNames()) {
      double ratio = after.getPercentileMillis(kind, 50) / before.getPercentileMillis(kind, 50);
      report.metrics.put(kind + "_" + name, ratio);
      report.metrics.put(kind + "_fresh_ms", before.getPercentileMillis(kind, 50));
      logarithmSum += Math.log(ratio);
    }
    report.metrics.put(name, Math.exp(logarithmSum / Kind.MEASURED.size()));
    trial.verify(report);
  }

  void runWriters() throws IOException, SQLException {
    Trial trial = startTrial(true);
    measureWriters("", trial, trial.generator::drawDisjointWrite);
    report.metrics.put("false_refusals", trial.client.refusalCount.sum());
    measureWriters("hot_", trial, trial.generator::drawHotWrite);
    long refusalCount = trial.client.refusalCount.sum();
    measureWriters("warm_", trial, trial.generator::drawDisjointWrite);
    report.metrics.put("warm_false_refusals", trial.client.refusalCount.sum() - refusalCount);
    trial.verify(report);
  }

  private void measureWriters(String prefix, Trial trial, Supplier<Write> source)
      throws SQLException {
    long startNanos = System.nanoTime();
    long endNanos = startNanos + options.getDuration(30).toNanos();
    Latencies latencies = trial.runWriters(source, () -> System.nanoTime() < endNanos);
    report.metrics.put(
        prefix + "commits_per_second",
        (double) latencies.getCount("commit") / getSecondsSince(startNanos));
    latencies.summarize().forEach((name, value) -> report.metrics.put(prefix + name, value));
  }

  void runMerge() throws IOException, SQLException {
    measureMerge("merge", Corrections.RECENT);
    measureMerge("scattered_merge", Corrections.SCATTERED);
  }

  private void measureMerge(String name, Corrections corrections) throws IOException, SQLException {
    Trial trial = startTrial(true);
    Dataset dataset = options.getDataset();
    long sourceRowCount =
        LongStream.rangeClosed(1, 2 * dataset.rowCount())
            .parallel()
            .filter(id -> dataset.getAction(id, corrections) != Dataset.Action.NONE)
            .count();
    System.out.printf("merging %d rows from %s%n", sourceRowCount, corrections.tableName);
    long startNanos = System.nanoTime();
    if (trial.client.write(adminSession, new Write.Merge(corrections))) {
      double seconds = getSecondsSince(startNanos);
      report.metrics.put(name + "_seconds", seconds);
      report.metrics.put(name + "_rows_per_second", (double) sourceRowCount / seconds);
    } else {
      report.errors.add("the MERGE from " + corrections.tableName + " was not acknowledged");
    }
    trial.verify(report);
  }

  /** Times dashboards without and beside upserts, and then upserts alone. No other write runs. */
  void runUpserts() throws IOException, SQLException {
    Trial trial = startTrial(true);
    UpsertRun upserts =
        new UpsertRun(
            options.getEndpoints(),
            options.getDataset(),
            options.upsertConnectionCount,
            options.batchSize,
            options.upsertDayCount);
    Duration duration = options.getDuration(30);
    try (Statement statement = adminSession.getConnection().createStatement()) {
      statement.execute(
          dialect == Dialect.WHARF
              ? "ALTER TABLE shipments SET (unique_key = 'shipment_id')"
              : "CREATE UNIQUE INDEX ON shipments (shipment_id)");
      var _ = upserts.runBatches(createTimer(options.getWarmUp()), false);
      report.metrics.put(
          "unloaded_dashboard_p99_ms", measureDashboards(trial, options.getWarmUp(), duration));
      AtomicBoolean isReading = new AtomicBoolean(true);
      CompletableFuture<Map<String, Object>> concurrent =
          CompletableFuture.supplyAsync(() -> upserts.runBatches(isReading::get, false));
      try {
        report.metrics.put("dashboard_p99_ms", measureDashboards(trial, Duration.ZERO, duration));
      } finally {
        isReading.set(false);
      }
      report.metrics.putAll(concurrent.join());
      trial.verify(report);
      upserts
          .runBatches(createTimer(duration), true)
          .forEach((name, value) -> report.metrics.put("alone_" + name, value));
      upserts.verifyChanges(statement).ifPresent(report.errors::add);
    }
  }

  private static BooleanSupplier createTimer(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    return () -> System.nanoTime() < endNanos;
  }

  /** Returns the dashboard p99 of {@code mixed} without its writes. */
  private double measureDashboards(Trial trial, Duration warmUp, Duration duration)
      throws SQLException {
    Result result =
        trial.runMixed(
            new LoadProfile(
                options.readRate,
                List.of(),
                0,
                0,
                warmUp,
                duration,
                Optional.empty(),
                Duration.ZERO));
    report.errors.addAll(result.violations());
    return result.dashboardP99Millis();
  }

  void runHistory() throws IOException, InterruptedException, SQLException {
    try (HistoryRun run =
        new HistoryRun(
            options.getEndpoints(),
            options.getDataset(),
            options.dataDirectory,
            options.shard::publishFile,
            options.readRate,
            options.storeUri,
            Duration.ofSeconds(options.maxReadGapSeconds))) {
      run.start();
      System.out.println("the clients are running: inject faults now");
      Thread.sleep(options.getDuration(30));
      try {
        HistoryRun.Result result = run.finish();
        report.metrics.putAll(result.metrics());
        result.violations().forEach(violation -> report.errors.add(violation.toString()));
      } finally {
        if (options.callsFile.isPresent()) {
          run.writeCalls(options.callsFile.get());
        }
        if (options.recordDirectory.isPresent()) {
          run.writeMixedRecord(options.recordDirectory.get());
        }
      }
    }
  }

  void runQueries() throws IOException, SQLException {
    Trial trial = startTrial(true);
    Latencies first = trial.runQueries(WARM_UP_SEED, 1);
    trial.warmUp();
    trial.runQueries(WARM_UP_SEED, options.repeatCount);
    Latencies warm = trial.runQueries(MEASURED_SEED, options.repeatCount);
    for (String kind : getKindNames()) {
      report.metrics.put(kind + "_cold_ms", first.getPercentileMillis(kind, 50));
      report.metrics.put(kind + "_p50_ms", warm.getPercentileMillis(kind, 50));
    }
    trial.verify(report);
  }

  void runScan() throws IOException, SQLException {
    Trial trial = startTrial(true);
    trial.runScans(options.getWarmUp());
    long startNanos = System.nanoTime();
    long queryCount = trial.runScans(options.getDuration(30));
    report.metrics.put(
        "scanned_rows_per_second",
        (double) queryCount
            * (double) options.getDataset().rowCount()
            / getSecondsSince(startNanos));
    trial.verifyAnswers(report);
  }

  /** Reads one result twice. A fault belongs into the second pass, which must equal the first. */
  void runStream() throws IOException, SQLException {
    Trial _ = startTrial(true);
    int rowCount = (int) Math.min(options.resultRowCount, options.getDataset().rowCount());
    StreamRun.Pass first =
        StreamRun.readShipments(adminSession.getConnection(), rowCount, () -> {});
    StreamRun.Pass second =
        StreamRun.readShipments(
            adminSession.getConnection(),
            rowCount,
            () -> System.out.println("a quarter of the rows has arrived: inject faults now"));
    report.metrics.put("result_rows", second.rowCount());
    report.metrics.put("first_row_seconds", first.firstRowSeconds());
    report.metrics.put("first_pass_seconds", first.seconds());
    report.metrics.put("second_pass_seconds", second.seconds());
    for (StreamRun.Pass pass : List.of(first, second)) {
      if (pass.rowCount() != rowCount
          || pass.distinctIdCount() != rowCount
          || pass.checksum() != first.checksum()) {
        report.errors.add(
            "expected %d distinct rows with checksum %d, got %s"
                .formatted(rowCount, first.checksum(), pass));
      }
    }
  }

  void checkRecords() throws IOException {
    Path directory =
        options.recordDirectory.orElseThrow(
            () -> new IllegalArgumentException("check needs --record DIRECTORY"));
    for (Path file : HistoryFile.findFiles(directory)) {
      Trial.checkAnswers(HistoryFile.read(file), report);
    }
  }

  private static List<String> getKindNames() {
    return Kind.MEASURED.stream().map(kind -> kind.name().toLowerCase(Locale.ROOT)).toList();
  }

  private Trial startTrial(boolean autoCompaction) throws IOException, SQLException {
    if (!isFresh) {
      loadTables(autoCompaction);
    }
    isFresh = false;
    return new Trial(options);
  }

  private void loadTables(boolean autoCompaction) throws IOException, SQLException {
    List<String> tableOptions = new ArrayList<>(options.listTableOptions());
    if (!autoCompaction) {
      tableOptions.add("auto_compaction = false");
    }
    try (Statement statement = adminSession.getConnection().createStatement()) {
      String directory = prepareFiles();
      if (dialect == Dialect.WHARF) {
        EraseDomain.dropTables(statement);
      }
      long startNanos = System.nanoTime();
      for (Table table : Table.values()) {
        System.out.println("loading " + table.getName());
        if (directory == null) {
          dialect.streamTable(statement, table, options.getDataset(), tableOptions);
        } else {
          dialect.loadTable(statement, table, directory, tableOptions, options.adoptsFiles);
        }
      }
      report.metrics.put("load_seconds", getSecondsSince(startNanos));
      new EraseDomain(options.domainMemberCount).createTables(statement);
      if (options.vacuums && dialect == Dialect.WHARF) {
        statement.execute("VACUUM RETAIN '0 seconds'");
      }
    }
  }

  /** Returns the directory or URI of the dataset's files, or null if its rows are streamed. */
  private @Nullable String prepareFiles() throws IOException {
    if (options.streamsRows) {
      if (options.adoptsFiles || options.dataUri.isPresent()) {
        throw new IllegalArgumentException("--stream-rows excludes --adopt and --data-uri");
      }
      return null;
    }
    System.out.printf(
        "preparing %d rows in %s%n", options.getDataset().rowCount(), options.dataDirectory);
    return options.dataUri.isPresent()
        ? options.dataUri.get() + "/" + ParquetGenerator.getDirectoryName(options.getDataset())
        : ParquetGenerator.generate(options.getDataset(), options.dataDirectory).toString();
  }
}
