package io.wharf.tests.faults;

import static java.util.Objects.requireNonNull;

import io.wharf.server.cli.WharfCommand;
import io.wharf.simulator.StoreServer;
import io.wharf.tests.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Two coordinators and two workers as processes, and a simulated store, all connected through a
 * {@link ProxyNetwork}.
 */
final class PartitionableCluster implements AutoCloseable {
  static final String STORE = "store";
  static final List<String> COORDINATORS = List.of("coordinator-0", "coordinator-1");
  static final List<String> NODES =
      List.of("coordinator-0", "coordinator-1", "worker-0", "worker-1");

  final StoreServer store;
  final ProxyNetwork network;
  private final Path directory;
  private final int firstPort = TestCluster.findFreePorts(NODES.size() + 1 + COORDINATORS.size());
  private final Map<String, Process> processes = new HashMap<>();

  PartitionableCluster(Path directory) throws IOException {
    this.directory = directory;
    Map<String, Integer> portsByHost = new HashMap<>();
    Stream.concat(NODES.stream(), Stream.of(STORE))
        .forEach(
            host -> portsByHost.put(host, firstPort + COORDINATORS.size() + portsByHost.size()));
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
                "-XX:-UseZGC",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + hostsFile,
                WharfCommand.class.getName(),
                isCoordinator ? "coordinator" : "worker",
                "--address=" + getAddress(node),
                "--bind=127.0.0.1",
                "--threads=2",
                "--warm-up=0",
                "--local-directory=" + getLocalDirectory(node),
                "--coordinators="
                    + COORDINATORS.stream().map(this::getAddress).collect(Collectors.joining(",")),
                "--store=s3://lake/wharf",
                "--s3-endpoint=http://" + getAddress(STORE),
                "--s3-region=simulated",
                "--s3-path-style"));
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
    requireNonNull(processes.remove(node)).destroyForcibly().onExit().join();
  }

  void sendSignal(String node, String signal) throws IOException, InterruptedException {
    TestCluster.sendSignal(requireNonNull(processes.get(node)).pid(), signal);
  }

  @Override
  public void close() throws IOException {
    List.copyOf(processes.keySet()).forEach(this::killNode);
    network.close();
    store.close();
  }

  private String getAddress(String host) {
    return host + ":" + network.getPort(host);
  }
}
