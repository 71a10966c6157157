package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs the scripts that {@code expected.tsv} lists. That of an open bug is expected to fail, with
 * the listed message; that of a fixed bug is listed as {@code passed}.
 */
@Tag("tools")
final class ReproductionsTest {
  private static final Path ROOT = Path.of(System.getProperty("wharf.root"));
  private static final Path SCRIPTS = ROOT.resolve("wharf-tests/src/test/reproductions");
  private static final int CONCURRENCY =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 6);

  /** Equals PORT_COUNT in harness.py. */
  private static final int PORT_COUNT = 10;

  @TestFactory
  Stream<DynamicTest> scriptsEndAsExpected() throws IOException {
    return Files.readAllLines(SCRIPTS.resolve("expected.tsv")).stream()
        .map(line -> line.split("\t", 2))
        .gather(Gatherers.mapConcurrent(CONCURRENCY, fields -> runScript(fields[0], fields[1])));
  }

  private static DynamicTest runScript(String name, String expected) {
    ProcessBuilder builder =
        new ProcessBuilder(
                "timeout",
                "300",
                ClientPrograms.TOOLS.resolve("analytics/bin/python").toString(),
                "-B",
                SCRIPTS.resolve(name).toString())
            .redirectErrorStream(true);
    builder.environment().put("WHARF", ROOT.resolve("bin/wharf").toString());
    builder
        .environment()
        .put("WHARF_PORT", Integer.toString(TestCluster.findFreePorts(PORT_COUNT)));
    try {
      Process process = builder.start();
      String output = process.inputReader().lines().collect(Collectors.joining("\n"));
      int exitCode = process.onExit().join().exitValue();
      return DynamicTest.dynamicTest(
          name,
          () -> {
            assertThat(output).as(name).contains(expected);
            assertThat(exitCode).as(output).isEqualTo(expected.equals("passed") ? 0 : 1);
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
