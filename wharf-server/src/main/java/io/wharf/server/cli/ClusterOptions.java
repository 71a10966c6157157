package io.wharf.server.cli;

import com.sun.management.OperatingSystemMXBean;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.rpc.NodeAddress;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;

/** The options of a local cluster, and the nodes that follow from them. */
final class ClusterOptions {
  /** The distance from the first client port to the first peer port. */
  private static final int PEER_PORT_OFFSET = 1100;

  private static final int MAX_PORT = 65535;
  private static final int WORKER_MEMORY_PERCENT = 48;
  private static final int COORDINATOR_MEMORY_PERCENT = 14;
  private static final long MIN_HEAP_BYTES = 256L << 20;
  private static final long MAX_COORDINATOR_HEAP_BYTES = 8L << 30;

  @Option(
      names = "--coordinators",
      paramLabel = "COUNT",
      description = "Default: ${DEFAULT-VALUE}.")
  int coordinatorCount = 2;

  @Option(names = "--workers", paramLabel = "COUNT", description = "Default: ${DEFAULT-VALUE}.")
  int workerCount = 3;

  @Option(
      names = "--zone",
      split = ",",
      converter = ZoneConverter.class,
      paramLabel = "NAME",
      description = "The coordinators, and the workers, take these zones in turn. Default: none.")
  List<String> zones = new ArrayList<>();

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description =
          "Coordinator i accepts clients on PORT+i and HTTP on PORT+50+i; nodes use the ports from PORT+1100. Default: ${DEFAULT-VALUE}.")
  int port = 5433;

  @Option(
      names = "--store",
      paramLabel = "URI",
      description = "s3://bucket/prefix or a directory. Default: DIR/store.")
  Optional<URI> storeUri = Optional.empty();

  @Option(
      names = "--worker-heap",
      paramLabel = "SIZE",
      description = "Default: an equal share of 48%% of the machine's memory.")
  Optional<ByteSize> workerHeap = Optional.empty();

  @Option(
      names = "--coordinator-heap",
      paramLabel = "SIZE",
      description = "Default: an equal share of 14%% of the machine's memory, up to 8g.")
  Optional<ByteSize> coordinatorHeap = Optional.empty();

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Added to every node's JVM, as in --jvm-option=-Xlog:gc. May be repeated.")
  List<String> jvmOptions = new ArrayList<>();

  /**
   * A lack of memory then shows at start-up. This is off because it takes about a second for each
   * GiB, and {@link HeapSizer} gives the same latency. Turn it on to reserve memory beside other
   * programs. See journal/jvm.md.
   */
  @Option(names = "--pre-touch", description = "Allocates every heap before its node starts.")
  boolean touchesHeap;

  @Mixin NodeOptions nodeOptions = new NodeOptions();

  @Mixin ClientOptions clientOptions = new ClientOptions();

  private List<String> arguments = List.of();

  /** Parses arguments of the form {@code --name=value}. */
  static ClusterOptions parse(List<String> arguments) {
    ClusterOptions options = new ClusterOptions();
    WharfCommand.registerConverters(new CommandLine(options))
        .parseArgs(arguments.toArray(String[]::new));
    options.arguments = List.copyOf(arguments);
    if (options.coordinatorCount < 1
        || options.workerCount < 1
        || options.port < 1
        || options.port + CoordinatorCommand.HTTP_PORT_OFFSET + options.coordinatorCount
            > MAX_PORT) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "--coordinators (%d) and --workers (%d) must be positive, and --port (%d) between 1 and %d",
          options.coordinatorCount,
          options.workerCount,
          options.port,
          MAX_PORT - CoordinatorCommand.HTTP_PORT_OFFSET - options.coordinatorCount);
    }
    return options;
  }

  static String getOptionName(String argument) {
    return argument.split("=", 2)[0];
  }

  /** Returns the file of the cluster's own node secret, or nothing if the operator gives one. */
  Optional<Path> findGeneratedSecretFile(Path directory) {
    return nodeOptions.peerOptions.hasSecret()
        ? Optional.empty()
        : Optional.of(directory.resolve("node.secret"));
  }

  List<LocalNode> createNodes(Path directory) {
    long memoryPercentBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 100;
    long coordinatorHeapBytes =
        coordinatorHeap
            .map(ByteSize::bytes)
            .orElse(
                Math.clamp(
                    memoryPercentBytes * COORDINATOR_MEMORY_PERCENT / coordinatorCount,
                    MIN_HEAP_BYTES,
                    MAX_COORDINATOR_HEAP_BYTES));
    long workerHeapBytes =
        workerHeap
            .map(ByteSize::bytes)
            .orElse(
                Math.max(memoryPercentBytes * WORKER_MEMORY_PERCENT / workerCount, MIN_HEAP_BYTES));
    List<String> commonArguments = new ArrayList<>(selectArguments(nodeOptions));
    findGeneratedSecretFile(directory)
        .ifPresent(file -> commonArguments.add("--secret-file=" + file));
    if (nodeOptions.contendedThreadCount.isEmpty()) {
      commonArguments.add(
          "--contended-threads=" + nodeOptions.getContendedThreadCount(workerCount));
    }
    commonArguments.add(
        "--store=" + storeUri.map(URI::toString).orElse(directory.resolve("store").toString()));
    commonArguments.add(
        "--coordinators="
            + IntStream.range(0, coordinatorCount)
                .mapToObj(i -> getPeerAddress(i).toString())
                .collect(Collectors.joining(",")));
    List<LocalNode> nodes = new ArrayList<>();
    for (int i = 0; i < coordinatorCount; i++) {
      List<String> coordinatorArguments = addZone(commonArguments, i);
      coordinatorArguments.addAll(selectArguments(clientOptions));
      coordinatorArguments.add("--port=" + (port + i));
      nodes.add(
          new LocalNode(
              "coordinator",
              directory.resolve("nodes/coordinator-" + i),
              getPeerAddress(i),
              Optional.of(new NodeAddress(clientOptions.host, port + i)),
              listJvmOptions(coordinatorHeapBytes),
              coordinatorArguments));
    }
    for (int i = 0; i < workerCount; i++) {
      nodes.add(
          new LocalNode(
              "worker",
              directory.resolve("nodes/worker-" + i),
              getPeerAddress(coordinatorCount + i),
              Optional.empty(),
              listJvmOptions(workerHeapBytes),
              addZone(commonArguments, i)));
    }
    return nodes;
  }

  private List<String> addZone(List<String> commonArguments, int indexInRole) {
    List<String> nodeArguments = new ArrayList<>(commonArguments);
    if (!zones.isEmpty()) {
      nodeArguments.add("--zone=" + zones.get(indexInRole % zones.size()));
    }
    return nodeArguments;
  }

  private NodeAddress getPeerAddress(int nodeIndex) {
    boolean fitsAbove = port + 2 * PEER_PORT_OFFSET <= MAX_PORT;
    return new NodeAddress(
        "127.0.0.1", port + (fitsAbove ? PEER_PORT_OFFSET : -PEER_PORT_OFFSET) + nodeIndex);
  }

  private List<String> listJvmOptions(long heapBytes) {
    String heapSize = (heapBytes >> 20) + "m";
    List<String> options = new ArrayList<>(List.of("-Xmx" + heapSize));
    if (touchesHeap) {
      options.addAll(List.of("-Xms" + heapSize, "-XX:+AlwaysPreTouch"));
    }
    options.addAll(jvmOptions);
    return options;
  }

  private List<String> selectArguments(Object mixin) {
    Set<String> names = CommandSpec.forAnnotatedObject(mixin).optionsMap().keySet();
    return arguments.stream().filter(argument -> names.contains(getOptionName(argument))).toList();
  }
}
