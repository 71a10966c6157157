package io.wharf.bench;

import io.wharf.bench.driver.LoadProfile;
import io.wharf.bench.driver.Session;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wharf bench} command. Exits with 1 on a wrong answer or a failed statement. */
@Command(
    name = "wharf bench",
    description =
        "Runs the shipments workload over JDBC and checks every answer. Replaces the tables shipments, hubs, customers, corrections and scattered_corrections.")
public final class BenchCommand implements Callable<Integer> {
  enum Scenario {
    GENERATE,
    LOAD,
    MIXED,
    CAPACITY,
    DEBRIS,
    WRITERS,
    MERGE,
    UPSERTS,
    HISTORY,
    OVERLOAD,
    SCAN,
    STREAM,
    CHECK,
    QUERIES
  }

  @Parameters(
      paramLabel = "SCENARIO",
      description =
          "generate, load, mixed, capacity, debris, writers, merge, upserts, history, overload, queries, scan, stream or check.")
  Scenario scenario = Scenario.MIXED;

  @Option(names = "--json", paramLabel = "FILE", description = "Also writes the results to FILE.")
  Optional<Path> jsonFile = Optional.empty();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean showsHelp;

  @Mixin Options options = new Options();

  public static void main(String[] arguments) {
    System.exit(execute(arguments));
  }

  /** Returns the exit code. */
  public static int execute(String... arguments) {
    return executeCommand(new BenchCommand(), arguments);
  }

  static int executeCommand(Callable<Integer> command, String... arguments) {
    return new CommandLine(command)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(LoadProfile.Burst.class, LoadProfile.Burst::parse)
        .setExecutionExceptionHandler(
            (error, _, _) -> {
              System.err.println("error: " + error);
              return 1;
            })
        .execute(arguments);
  }

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    options.validate();
    if (scenario == Scenario.GENERATE) {
      options.shard.generateShard(options.getDataset(), options.dataDirectory);
      return 0;
    }
    try (Session adminSession = new Session(options.getEndpoints(), 0)) {
      // The close of an idle connection fails after its machine has lost power.
      if (scenario != Scenario.CHECK && scenario != Scenario.HISTORY) {
        adminSession.getConnection();
      }
      Scenarios scenarios = new Scenarios(options, adminSession);
      switch (scenario) {
        case GENERATE -> throw new AssertionError("generate needs no connection");
        case LOAD -> scenarios.runLoad();
        case MIXED -> scenarios.runMixed();
        case CAPACITY -> scenarios.runCapacity();
        case DEBRIS -> scenarios.runDebris();
        case WRITERS -> scenarios.runWriters();
        case MERGE -> scenarios.runMerge();
        case UPSERTS -> scenarios.runUpserts();
        case HISTORY -> scenarios.runHistory();
        case OVERLOAD -> scenarios.runOverload();
        case SCAN -> scenarios.runScan();
        case STREAM -> scenarios.runStream();
        case CHECK -> scenarios.checkRecords();
        case QUERIES -> scenarios.runQueries();
      }
      return scenarios.report.publishResults(jsonFile);
    }
  }
}
