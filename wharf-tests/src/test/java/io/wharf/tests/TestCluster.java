package io.wharf.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.NodeAddress;
import io.wharf.server.cli.WharfCommand;
import io.wharf.testports.TestPorts;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A cluster of separate processes with small heaps, started by {@code wharf cluster start} on free
 * ports. Nodes are named {@code coordinator-0}, {@code worker-0} and so on.
 */
public final class TestCluster implements AutoCloseable {
  private static final int PEER_PORT_OFFSET = 1100;
  private static final int HTTP_PORT_OFFSET = 50;

  private final Path directory;
  private final int port;
  private final int coordinatorCount;

  private TestCluster(Path directory, int port, int coordinatorCount) {
    this.directory = directory;
    this.port = port;
    this.coordinatorCount = coordinatorCount;
  }

  /**
   * Returns when the cluster is ready. {@code options} have the form {@code --name=value}, and
   * override the fixture's.
   */
  public static TestCluster start(
      Path directory, int coordinatorCount, int workerCount, String... options) {
    TestCluster cluster =
        new TestCluster(directory, findFreePorts(coordinatorCount + workerCount), coordinatorCount);
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--coordinators=" + coordinatorCount,
                "--workers=" + workerCount,
                "--port=" + cluster.port,
                "--worker-heap=1g",
                "--coordinator-heap=1g",
                "--threads=4",
                "--warm-up=0"));
    for (String option : options) {
      arguments.removeIf(
          argument -> option.startsWith(argument.substring(0, argument.indexOf('=') + 1)));
    }
    arguments.addAll(List.of(options));
    arguments.add("--jvm-option=-Duser.timezone=" + System.getProperty("user.timezone"));
    try {
      cluster.runCommand("start", arguments.toArray(String[]::new));
    } catch (IllegalStateException e) {
      try (cluster) {
        throw e;
      }
    }
    return cluster;
  }

  public int getPort(int coordinatorIndex) {
    return port + coordinatorIndex;
  }

  /** Returns the index of the coordinator that its peers and the log know as {@code address}. */
  public int getCoordinatorIndex(String address) {
    return NodeAddress.parse(address).port() - PEER_PORT_OFFSET - port;
  }

  public String getHttpUrl(int coordinatorIndex) {
    return "http://127.0.0.1:" + (getPort(coordinatorIndex) + HTTP_PORT_OFFSET);
  }

  public String getUrl(int coordinatorIndex) {
    return "jdbc:postgresql://127.0.0.1:" + getPort(coordinatorIndex) + "/wharf?user=wharf";
  }

  /** Returns a URL with which the driver connects to the first coordinator that answers. */
  public String getFailoverUrl() {
    return IntStream.range(0, coordinatorCount)
        .mapToObj(i -> "127.0.0.1:" + getPort(i))
        .collect(Collectors.joining(",", "jdbc:postgresql://", "/wharf?user=wharf"));
  }

  public Connection connect(int coordinatorIndex) throws SQLException {
    return DriverManager.getConnection(getUrl(coordinatorIndex));
  }

  /** Returns the directory that holds the node's {@code pid}, {@code log} and {@code local/}. */
  public Path getNodeDirectory(String nodeName) {
    return directory.resolve("nodes").resolve(nodeName);
  }

  public long getPid(String nodeName) throws IOException {
    return Long.parseLong(Files.readString(getNodeDirectory(nodeName).resolve("pid")).strip());
  }

  /** Sends SIGKILL, and waits for the exit. */
  public void killNode(String nodeName) throws IOException {
    sendKillSignal(nodeName).onExit().join();
  }

  /** Returns the node's process, which may not have exited yet. */
  public ProcessHandle sendKillSignal(String nodeName) throws IOException {
    ProcessHandle process = ProcessHandle.of(getPid(nodeName)).orElseThrow();
    process.destroyForcibly();
    return process;
  }

  public void pauseNode(String nodeName) throws IOException, InterruptedException {
    sendSignal(getPid(nodeName), "STOP");
  }

  public void resumeNode(String nodeName) throws IOException, InterruptedException {
    sendSignal(getPid(nodeName), "CONT");
  }

  /**
   * Restarts the nodes that are down, and returns when the cluster is ready. No node may be paused.
   */
  public void restartNodes() {
    runCommand("start");
  }

  /**
   * Runs a subcommand of {@code wharf cluster}. If it fails, throws an IllegalStateException with
   * its output.
   */
  public void runCommand(String subcommand, String... options) {
    StringWriter output = new StringWriter();
    String[] arguments =
        Stream.concat(
                Stream.of("cluster", subcommand, "--directory=" + directory),
                Arrays.stream(options))
            .toArray(String[]::new);
    if (WharfCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(arguments)
        != 0) {
      throw new IllegalStateException("cluster " + subcommand + " failed: " + output);
    }
  }

  void assertNoFileContains(String text) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        assertThat(new String(Files.readAllBytes(file), UTF_8).contains(text))
            .as("%s contains %s", file, text)
            .isFalse();
      }
    }
  }

  @Override
  public void close() {
    runCommand("stop");
  }

  public static void sendSignal(long pid, String signal) throws IOException, InterruptedException {
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }

  /** Returns a {@code --port}, and reserves the client, HTTP and peer ports that follow from it. */
  public static int findFreePorts(int nodeCount) {
    return TestPorts.reserveRanges(nodeCount, 0, HTTP_PORT_OFFSET, PEER_PORT_OFFSET);
  }
}
