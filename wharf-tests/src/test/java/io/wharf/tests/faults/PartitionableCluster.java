package io.wharf.tests.faults;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.server.cli.WharfCommand;
import io.wharf.simulator.StoreServer;
import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some coordinators and workers as processes, and a simulated store, all connected through a {@link
 * ProxyNetwork}.
 */
final class PartitionableCluster implements AutoCloseable {
  static final String STORE = "store";
  static final List<String> COORDINATORS =
      IntStream.range(0, Integer.getInteger("wharf.history.coordinators", 2))
          .mapToObj(index -> "coordinator-" + index)
          .toList();

  final List<String> nodes;
  final StoreServer store;
  final ProxyNetwork network;
  private final Path directory;
  private final int firstPort = TestCluster.findFreePorts(COORDINATORS.size());
  private final boolean startsQuickly;
  private final Map<String, Process> processes = new HashMap<>();

  /**
   * With {@code startsQuickly}, nodes have no warm-up, and a JVM that needs less CPU time to start.
   */
  PartitionableCluster(Path directory, int workerCount, boolean startsQuickly) throws IOException {
    this.directory = directory;
    this.startsQuickly = startsQuickly;
    nodes =
        Stream.concat(
                COORDINATORS.stream(),
                IntStream.range(0, workerCount).mapToObj(index -> "worker-" + index))
            .toList();
    Map<String, Integer> portsByHost = new HashMap<>();
    Stream.concat(nodes.stream(), Stream.of(STORE))
        .forEach(host -> portsByHost.put(host, TestCluster.findFreePorts(1)));
    network = new ProxyNetwork(portsByHost);
    store =
        new StoreServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), network.getPort(STORE)),
            directory.resolve(STORE));
  }

  String getUrl(int coordinatorIndex) {
    return "jdbc:postgresql://127.0.0.1:" + (firstPort + coordinatorIndex) + "/wharf?user=wharf";
  }

  URI getBucketUrl() {
    return URI.create("http://127.0.0.1:" + store.getPort() + "/lake");
  }

  Path getLocalDirectory(String node) {
    return directory.resolve(node + "-local");
  }

  void startNode(String node) throws IOException {
    Path hostsFile = Files.write(directory.resolve(node + ".hosts"), network.formatHostsFile(node));
    boolean isCoordinator = COORDINATORS.contains(node);
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "@" + Path.of(System.getProperty("wharf.root"), "bin/lib/node-jvm.options"),
                "-Xmx1g",
                "-Djdk.net.hosts.file=" + hostsFile));
    if (startsQuickly) {
      command.addAll(List.of("-XX:-UseZGC", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    }
    command.addAll(
        List.of(
            WharfCommand.class.getName(),
            isCoordinator ? "coordinator" : "worker",
            "--address=" + getAddress(node),
            "--bind=127.0.0.1",
            "--threads=2",
            "--local-directory=" + getLocalDirectory(node),
            "--coordinators="
                + COORDINATORS.stream().map(this::getAddress).collect(Collectors.joining(",")),
            "--store=s3://lake/wharf",
            "--s3-endpoint=http://" + getAddress(STORE),
            "--s3-region=simulated",
            "--s3-path-style"));
    if (startsQuickly) {
      command.add("--warm-up=0");
    }
    if (isCoordinator) {
      command.add("--port=" + (firstPort + COORDINATORS.indexOf(node)));
    }
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(node + ".log").toFile()));
    builder
        .environment()
        .putAll(
            Map.of(
                "CLASSPATH",
                System.getProperty("java.class.path"),
                "AWS_ACCESS_KEY_ID",
                "test",
                "AWS_SECRET_ACCESS_KEY",
                "test",
                "AWS_EC2_METADATA_DISABLED",
                "true"));
    processes.put(node, builder.start());
  }

  void killNode(String node) {
    Process process = requireNonNull(processes.remove(node));
    assertThat(process.isAlive())
        .as("%s is running before its kill (logs are in %s)", node, directory)
        .isTrue();
    process.destroyForcibly().onExit().join();
  }

  /** Returns -1 if the query fails. */
  long queryCount(int coordinatorIndex, String readMode, String source) {
    try (Connection connection =
            DriverManager.getConnection(getUrl(coordinatorIndex) + "&socketTimeout=20");
        Statement statement = connection.createStatement()) {
      statement.execute("SET wharf.read_mode = '" + readMode + "'");
      try (ResultSet resultSet = statement.executeQuery("SELECT count(*) FROM " + source)) {
        resultSet.next();
        return resultSet.getLong(1);
      }
    } catch (SQLException _) {
      return -1;
    }
  }

  boolean areAllNodesReachable() {
    return IntStream.range(0, COORDINATORS.size())
        .allMatch(
            index -> queryCount(index, "fresh", "system.nodes WHERE reachable") == nodes.size());
  }

  static void deleteDirectory(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
        Files.delete(path);
      }
    }
  }

  void sendSignal(String node, String signal) throws IOException, InterruptedException {
    TestCluster.sendSignal(requireNonNull(processes.get(node)).pid(), signal);
  }

  /**
   * Appends the stacks of each running node's platform and virtual threads to a file by its log.
   */
  void dumpThreads() throws IOException, InterruptedException {
    for (Map.Entry<String, Process> node : processes.entrySet()) {
      Path file = directory.resolve(node.getKey() + ".threads");
      for (String command : List.of("Thread.dump_to_file -overwrite " + file, "Thread.print")) {
        Process jcmd =
            new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "jcmd").toString(),
                    Long.toString(node.getValue().pid()),
                    command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(file.toFile()))
                .start();
        if (!jcmd.waitFor(Duration.ofSeconds(20))) {
          jcmd.destroyForcibly();
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    network.close();
    store.close();
  }

  private String getAddress(String host) {
    return host + ":" + network.getPort(host);
  }
}
