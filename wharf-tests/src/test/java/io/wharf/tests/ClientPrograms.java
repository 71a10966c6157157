package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.testports.TestPorts;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Runs the programs that {@code bin/test} installs, as clients of a cluster's first coordinator.
 */
final class ClientPrograms {
  private static final Path ROOT = Path.of(System.getProperty("wharf.root"));
  static final Path TOOLS = ROOT.resolve(System.getenv().getOrDefault("WHARF_TOOLS", ".tools"));
  static final Path SCRIPTS = ROOT.resolve("wharf-tests/src/test/clients");

  private ClientPrograms() {}

  static List<String> runPsql(TestCluster cluster, String... commands) throws Exception {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--no-psqlrc", "--quiet", "--tuples-only", "--no-align", "--set=ON_ERROR_STOP=1"));
    Arrays.stream(commands).forEach(command -> arguments.add("--command=" + command));
    // Progress notices depend on the machine's speed.
    return runProgram(cluster, "bin/psql", arguments).stream()
        .filter(line -> !line.startsWith("NOTICE:  running for "))
        .toList();
  }

  /** Returns the lines of standard output and standard error, and requires exit code 0. */
  static List<String> runProgram(TestCluster cluster, String program, List<String> arguments)
      throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder(TOOLS.resolve(program).toString()).redirectErrorStream(true);
    builder.command().addAll(arguments);
    setConnection(builder, cluster, "wharf");
    builder
        .environment()
        .putAll(
            Map.of(
                "PYTHONDONTWRITEBYTECODE",
                "1",
                "PYTHONPATH",
                SCRIPTS.resolve("dbt/adapter").toString(),
                "WHARF_SPARE_PORT",
                Integer.toString(TestPorts.reserveRange(1)),
                "NODE_PATH",
                TOOLS.resolve("clients/lib/node_modules").toString()));
    Process process = builder.start();
    List<String> output = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as(String.join("\n", output)).isZero();
    return output;
  }

  /** Sets the variables from which PostgreSQL's clients take their server and user. */
  static void setConnection(ProcessBuilder builder, TestCluster cluster, String userName) {
    Map<String, String> variables = builder.environment();
    variables.put("PGHOST", "127.0.0.1");
    variables.put("PGPORT", Integer.toString(cluster.getPort(0)));
    variables.put("PGDATABASE", "wharf");
    variables.put("PGUSER", userName);
  }
}
