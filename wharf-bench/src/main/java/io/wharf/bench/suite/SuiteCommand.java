package io.wharf.bench.suite;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wharf bench-sql} command. */
@Command(
    name = "wharf bench-sql",
    description =
        "Times the statements of a SQL suite, one at a time. Replaces the suite's tables.")
public final class SuiteCommand implements Callable<Integer> {
  /** The resolution of a process's CPU time, which is the least figure in a mean of CPU times. */
  private static final double CPU_TICK_MILLIS = 10;

  enum SuiteName {
    TPCH,
    TELEMETRY,
    SOCIAL,
    WEBLOG,
    EVOLUTION,
    ANALYST,
    NESTED
  }

  @Parameters(
      paramLabel = "SUITE",
      description = "tpch, telemetry, social, evolution, weblog, analyst or nested.")
  SuiteName suiteName = SuiteName.TPCH;

  @Option(names = "--url", description = "The JDBC URL of Wharf, DuckDB or Trino.")
  String url = "jdbc:postgresql://127.0.0.1:5433/wharf?user=wharf";

  @Option(
      names = "--peer-url",
      description =
          "The JDBC URL of a second engine, which runs each statement in turn. Different answers are an error.")
  @Nullable String peerUrl;

  @Option(
      names = "--cluster-directory",
      description =
          "The directory of the local cluster at --url, to report the CPU time of its nodes.")
  @Nullable Path clusterDirectory;

  @Option(names = "--scale-factor", description = "Default: ${DEFAULT-VALUE}.")
  double scaleFactor = 1;

  @Option(
      names = "--data-directory",
      description = "Keeps the generated files. Default: ${DEFAULT-VALUE}.")
  Path dataDirectory = Path.of("target/bench-data");

  @Option(names = "--skip-load", description = "Uses the tables of an earlier run.")
  boolean skipsLoad;

  @Option(
      names = "--only",
      description = "A regular expression for the names of the statements to run.")
  Pattern selectedNames = Pattern.compile(".*");

  @Option(
      names = "--warm-up-runs",
      description = "Untimed passes over the statements. Default: ${DEFAULT-VALUE}.")
  int warmUpRunCount = 1;

  @Option(
      names = "--runs",
      description = "Timed passes over the statements. Default: ${DEFAULT-VALUE}.")
  int runCount = 3;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean showsHelp;

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SuiteCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, SQLException {
    if (runCount < 1) {
      throw new IllegalArgumentException("--runs must be at least 1, but is " + runCount);
    }
    String name = suiteName.name().toLowerCase(Locale.ROOT);
    Suite suite = suiteName == SuiteName.TPCH ? new TpchSuite() : new ScriptSuite(name + ".sql");
    SuiteFiles files =
        SuiteFiles.generateIfAbsent(
            suite, scaleFactor, dataDirectory.resolve(name + "-" + scaleFactor));

    List<String> names =
        suite.getStatements().keySet().stream().filter(selectedNames.asMatchPredicate()).toList();
    try (SuiteSession session = new SuiteSession(url, suite, findNodeProcesses());
        SuiteSession peer = peerUrl == null ? null : new SuiteSession(peerUrl, suite, List.of())) {
      List<SuiteSession> sessions = peer == null ? List.of(session) : List.of(session, peer);
      if (!skipsLoad) {
        for (SuiteSession loaded : sessions) {
          long startNanos = System.nanoTime();
          loaded.loadTables(files);
          System.out.printf(Locale.ROOT, "load: %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
        }
      }
      boolean answersMatch = peer == null || compareAnswers(session, peer, names);
      runPasses(sessions, names, warmUpRunCount);
      sessions.forEach(SuiteSession::clearTimings);
      runPasses(sessions, names, runCount);
      printTimings(sessions, names);
      return answersMatch ? 0 : 1;
    }
  }

  private List<ProcessHandle> findNodeProcesses() throws IOException {
    List<ProcessHandle> processes = new ArrayList<>();
    if (clusterDirectory != null) {
      try (Stream<Path> nodes = Files.list(clusterDirectory.resolve("nodes"))) {
        for (Path node : nodes.toList()) {
          if (!Files.exists(node.resolve("pid"))) {
            throw new IOException("node " + node + " is stopped");
          }
          long pid = Long.parseLong(Files.readString(node.resolve("pid")).strip());
          processes.add(
              ProcessHandle.of(pid)
                  .orElseThrow(() -> new IOException("node " + node + " is not running")));
        }
      }
    }
    return processes;
  }

  /** Prints the first difference of each statement, and returns whether there was none. */
  private static boolean compareAnswers(SuiteSession session, SuiteSession peer, List<String> names)
      throws SQLException {
    boolean answersMatch = true;
    for (String name : names) {
      Optional<String> difference =
          Rows.findDifference(peer.readAnswer(name), session.readAnswer(name));
      difference.ifPresent(text -> System.err.printf("%s differs from the peer: %s%n", name, text));
      answersMatch &= difference.isEmpty();
    }
    return answersMatch;
  }

  private static void runPasses(List<SuiteSession> sessions, List<String> names, int passCount)
      throws SQLException {
    for (int pass = 0; pass < passCount; pass++) {
      for (String name : names) {
        for (SuiteSession session : sessions) {
          session.timeStatement(name);
        }
      }
    }
  }

  private void printTimings(List<SuiteSession> sessions, List<String> names) {
    System.out.printf(
        "%-24s%s%n",
        "statement", " |  median ms   worst ms     CPU ms       rows".repeat(sessions.size()));
    double[] elapsedLogarithms = new double[sessions.size()];
    double[] cpuLogarithms = new double[sessions.size()];
    for (String name : names) {
      System.out.printf("%-24s", name);
      for (int i = 0; i < sessions.size(); i++) {
        SuiteSession session = sessions.get(i);
        double[] millis = session.getSortedFigures(name, SuiteSession.Timing::elapsedMillis);
        double cpuMillis =
            session.getSortedFigures(name, SuiteSession.Timing::cpuMillis)[runCount / 2];
        elapsedLogarithms[i] += Math.log(millis[runCount / 2]);
        cpuLogarithms[i] += Math.log(Math.max(cpuMillis, CPU_TICK_MILLIS));
        System.out.printf(
            Locale.ROOT,
            " | %10.1f %10.1f %10.0f %10.0f",
            millis[runCount / 2],
            millis[runCount - 1],
            cpuMillis,
            session.getSortedFigures(name, SuiteSession.Timing::rowCount)[0]);
      }
      System.out.println();
    }
    System.out.printf("%-24s", "geometric_mean");
    for (int i = 0; i < sessions.size(); i++) {
      System.out.printf(
          Locale.ROOT,
          " | %10.1f %21.0f %10s",
          Math.exp(elapsedLogarithms[i] / names.size()),
          Math.exp(cpuLogarithms[i] / names.size()),
          "");
    }
    System.out.println();
  }
}
