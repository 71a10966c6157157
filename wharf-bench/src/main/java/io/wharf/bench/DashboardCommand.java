package io.wharf.bench;

import io.wharf.bench.dashboard.DashboardRun;
import io.wharf.bench.dashboard.DashboardWorkload;
import io.wharf.bench.dashboard.ReplayChecker;
import io.wharf.bench.dashboard.Request;
import io.wharf.bench.dashboard.ScheduleGenerator;
import io.wharf.bench.driver.Latencies;
import io.wharf.bench.driver.Session;
import io.wharf.bench.driver.Session.Endpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wharf bench-bi} command. Exits with 1 on a wrong answer or a failed statement. */
@Command(
    name = "wharf bench-bi",
    showDefaultValues = true,
    description =
        "Runs the dashboards of a BI tool beside writes and a MERGE, and checks Wharf's answers. Replaces the workload's tables.")
public final class DashboardCommand implements Callable<Integer> {
  private static final int MIN_ROW_COUNT = 10_000;

  @Parameters(
      paramLabel = "WORKLOAD",
      showDefaultValue = CommandLine.Help.Visibility.NEVER,
      description =
          "observability or retail, for tuning; engagement or payments, which are held out.")
  DashboardWorkload.Name workloadName = DashboardWorkload.Name.OBSERVABILITY;

  @Option(
      names = "--url",
      paramLabel = "URL",
      description = "The JDBC URL of DuckDB, or of Wharf: repeat it for each coordinator.")
  List<String> urls = List.of("jdbc:postgresql://127.0.0.1:5433/wharf?user=wharf");

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting of every session.")
  Map<String, String> settings = new LinkedHashMap<>();

  @Option(names = "--rows", paramLabel = "COUNT", description = "The rows of the fact table.")
  long rowCount = 10_000_000;

  @Option(names = "--rate", paramLabel = "RATE", description = "Dashboard queries per second.")
  int queryRate = 40;

  @Option(names = "--warm-up", paramLabel = "SECONDS", description = "The untimed part of the run.")
  int warmUpSeconds = 15;

  @Option(names = "--duration", paramLabel = "SECONDS", description = "The timed part of the run.")
  int durationSeconds = 45;

  @Option(
      names = "--seed",
      paramLabel = "SEED",
      description = "Determines the arrivals and parameters.")
  long seed = 1;

  @Option(names = "--skip-check", description = "Does not check the answers.")
  boolean skipsCheck;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Keeps the generated files.")
  Path dataDirectory = Path.of("target/bench-data");

  @Option(names = "--json", paramLabel = "FILE", description = "Also writes the results to FILE.")
  Optional<Path> jsonFile = Optional.empty();

  @Option(
      names = "--statement-log",
      paramLabel = "FILE",
      description = "Writes each statement's name, arrival, latency and text to FILE.")
  Optional<Path> statementLog = Optional.empty();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean showsHelp;

  public static void main(String[] arguments) {
    System.exit(execute(arguments));
  }

  /** Returns the exit code. */
  public static int execute(String... arguments) {
    return BenchCommand.executeCommand(new DashboardCommand(), arguments);
  }

  @Override
  public Integer call() throws IOException, SQLException {
    requireAtLeast("--rows", rowCount, MIN_ROW_COUNT);
    requireAtLeast("--rate", queryRate, 1);
    requireAtLeast("--warm-up", warmUpSeconds, 0);
    requireAtLeast("--duration", durationSeconds, 1);
    Report report = new Report();
    Endpoints endpoints = new Endpoints(urls, settings);
    DashboardWorkload workload = new DashboardWorkload(workloadName, rowCount, dataDirectory);
    try (Session session = new Session(endpoints, 0)) {
      session.getConnection();
      workload.generateFiles();
      List<Request> requests =
          new ScheduleGenerator(
                  workload,
                  seed,
                  queryRate,
                  Duration.ofSeconds(warmUpSeconds),
                  Duration.ofSeconds(durationSeconds))
              .generateRequests();

      System.out.println("loading the tables");
      long loadStartNanos = System.nanoTime();
      workload.loadTables(session);
      report.metrics.put("load_seconds", (double) (System.nanoTime() - loadStartNanos) / 1e9);

      System.out.printf("sending %d statements%n", requests.size());
      DashboardRun run = new DashboardRun();
      run.sendRequests(endpoints, requests);
      Latencies latencies = run.getStatementLatencies();
      printLatencies(requests, latencies);
      if (statementLog.isPresent()) {
        Files.write(statementLog.get(), run.formatStatementLog());
      }
      report.metrics.putAll(run.summarizeRun());
      report.metrics.put("statements", latencies.summarize());
      report.errors.addAll(run.getFailures());

      report.metrics.put("checked_answers", 0L);
      if (session.dialect.reportsOrder() && !skipsCheck) {
        System.out.println("replaying the run in DuckDB");
        List<String> wrongAnswers = ReplayChecker.findWrongAnswers(workload, run.getResponses());
        report.addToCounter("checked_answers", run.getResponses().size());
        report.addToCounter("wrong_answers", wrongAnswers.size());
        report.errors.addAll(wrongAnswers);
      }
    }
    return report.publishResults(jsonFile);
  }

  private static void requireAtLeast(String option, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(
          "%s must be at least %d, but is %d".formatted(option, minimum, value));
    }
  }

  private static void printLatencies(List<Request> requests, Latencies latencies) {
    System.out.printf(
        "%-28s %7s %10s %10s %10s%n", "statement", "count", "p50 ms", "p99 ms", "max ms");
    requests.stream()
        .sorted(Comparator.comparing(Request::kind).thenComparing(Request::name))
        .map(Request::name)
        .distinct()
        .filter(name -> latencies.getCount(name) > 0)
        .forEach(
            name ->
                System.out.printf(
                    Locale.ROOT,
                    "%-28s %7d %10.1f %10.1f %10.1f%n",
                    name,
                    latencies.getCount(name),
                    latencies.getPercentileMillis(name, 50),
                    latencies.getPercentileMillis(name, 99),
                    latencies.getPercentileMillis(name, 100)));
  }
}
