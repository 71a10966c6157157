package io.wharf.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConfigurationFileTest {
  @TempDir Path directory;
  private final StringWriter errors = new StringWriter();

  @Test
  void prefersTheCommandLineToARoleAndARoleToAPlainKey() throws IOException {
    Path file =
        writeFile(
            "\uFEFF# A comment",
            "worker.threads = 3  # and another",
            "threads = 2",
            "warm-up=7",
            "disk-cache = '1g'",
            "coordinators = a:1, b:2",
            "port = 6000",
            "s3-path-style = true",
            "store = lake",
            "local-directory = cache",
            "address = a:1");

    WorkerCommand worker = parse("worker", "--warm-up", "1", "--config", file.toString());
    CoordinatorCommand coordinator = parse("coordinator", "--config=" + file, "--coordinators=a:1");

    assertThat(worker.options.threadCount).contains(3);
    assertThat(worker.options.warmUpSeconds).isEqualTo(1);
    assertThat(worker.options.diskCacheSize.orElseThrow().bytes()).isEqualTo(1L << 30);
    assertThat(worker.options.s3Options.usesPathStyle).isTrue();
    assertThat(worker.coordinators).hasToString("[a:1, b:2]");
    assertThat(worker.localDirectory).isEqualTo(directory.resolve("cache"));
    assertThat(Path.of(worker.storeUri)).isEqualTo(directory.resolve("lake"));
    assertThat(coordinator.options.threadCount).contains(2);
    assertThat(coordinator.coordinators).hasToString("[a:1]");
    assertThat(coordinator.port).isEqualTo(6000);
  }

  @Test
  void reportsEveryInvalidLineEvenOfAnotherRole() throws IOException {
    Path file =
        writeFile(
            "thread = 2",
            "port = 70000",
            "disk-cache = large",
            "hunter2",
            "warm-up = 1",
            "warm-up = 2",
            "worker.port = 1",
            "coordinators = a:1,b",
            "s3-path-style = yes");

    assertThat(execute("worker", "--config=" + file)).isEqualTo(2);

    assertThat(errors.toString())
        .contains(file + ":1: unknown key \"thread\"")
        .containsPattern(":2: .*--port.*from 1 to 65535")
        .containsPattern(":3: .*not a size")
        .contains(":4: expected key = value")
        .doesNotContain("hunter2", ":5:")
        .contains(":6: key \"warm-up\" is set twice")
        .contains(":7: unknown key \"worker.port\"")
        .containsPattern(":8: .*expected host:port")
        .containsPattern(":9: .*not a boolean");
  }

  @Test
  void reportsAMissingFile() {
    assertThat(execute("worker", "--config=" + directory.resolve("absent"))).isEqualTo(2);
    assertThat(errors.toString()).contains("cannot read configuration file");
  }

  @Test
  void acceptsEveryKeyOfTheExample() throws IOException {
    String example = Files.readString(Path.of(System.getProperty("wharf.root"), "etc/wharf.conf"));
    Path file = writeFile(example.replaceAll("(?m)^#(?=[a-z])", ""));

    CoordinatorCommand coordinator = parse("coordinator", "--config=" + file);

    assertThat(coordinator.coordinators).contains(coordinator.address);
  }

  private Path writeFile(String... lines) throws IOException {
    return Files.writeString(directory.resolve("wharf.conf"), String.join("\r\n", lines));
  }

  private int execute(String... arguments) {
    return WharfCommand.createCommandLine().setErr(new PrintWriter(errors)).execute(arguments);
  }

  @SuppressWarnings("TypeParameterUnusedInFormals") // As picocli's getCommand().
  private static <T> T parse(String... arguments) {
    return WharfCommand.createCommandLine()
        .parseArgs(arguments)
        .asCommandLineList()
        .getLast()
        .getCommand();
  }
}
