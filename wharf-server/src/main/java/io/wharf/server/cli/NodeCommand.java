package io.wharf.server.cli;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapGuard;
import io.wharf.memory.HeapShare;
import io.wharf.rpc.NodeAddress;
import io.wharf.tuning.FastPath;
import io.wharf.worker.NodeConfiguration;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs one node until the process is told to exit. */
abstract class NodeCommand implements Callable<Integer> {
  private static final int MAX_MANAGED_HEAP_PERCENT = 90;

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Where other nodes reach this node.")
  NodeAddress address = new NodeAddress("localhost", 1);

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "Accepts other nodes on this interface. Default: the host of --address.")
  Optional<String> bindHost = Optional.empty();

  @Option(
      names = "--zone",
      converter = ZoneConverter.class,
      paramLabel = "NAME",
      description =
          "The availability zone or rack. The two workers that cache a file are in different zones. Default: none.")
  Optional<String> zone = Optional.empty();

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The --address of every coordinator.")
  List<NodeAddress> coordinators = new ArrayList<>();

  @Option(
      names = "--store",
      required = true,
      paramLabel = "URI",
      description = "s3://bucket/prefix, or a directory that all nodes share.")
  URI storeUri = URI.create("");

  @Option(
      names = "--local-directory",
      required = true,
      paramLabel = "DIR",
      description = "For caches and spill files. Its content may be lost.")
  Path localDirectory = Path.of("");

  @Option(
      names = "--check",
      description = "Checks the options, secrets and certificates, and exits without starting.")
  boolean onlyChecks;

  @Mixin NodeOptions options = new NodeOptions();

  NodeConfiguration createConfiguration(int defaultCachePercent) throws IOException {
    int cachePercent = options.cachePercent.orElse(defaultCachePercent);
    if (cachePercent < 0
        || options.queryMemoryPercent < 1
        || cachePercent + options.queryMemoryPercent > MAX_MANAGED_HEAP_PERCENT) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR,
          "--query-memory-percent (%d) must be positive, and its sum with --cache-percent (%d) at most %d",
          options.queryMemoryPercent,
          cachePercent,
          MAX_MANAGED_HEAP_PERCENT);
    }
    InetSocketAddress bindAddress =
        new InetSocketAddress(bindHost.orElse(address.host()), address.port());
    if (bindAddress.isUnresolved()) {
      throw WharfException.format(
          SqlState.CONFIG_FILE_ERROR, "cannot resolve host \"%s\"", bindAddress.getHostString());
    }
    options.disabledFastPaths.forEach(FastPath::disable);
    long heapBytes = HeapShare.HEAP_BYTES;
    return new NodeConfiguration(
        address,
        bindAddress,
        zone.orElse(""),
        options.peerOptions.readSecret(),
        options.peerOptions.loadTls(),
        List.copyOf(coordinators),
        storeUri,
        options.s3Options.toS3Options(),
        Files.createDirectories(localDirectory),
        options.getThreadCount(heapBytes),
        options.getContendedThreadCount(1),
        heapBytes / 100 * cachePercent,
        heapBytes / 100 * options.queryMemoryPercent,
        options
            .diskCacheSize
            .map(ByteSize::bytes)
            .orElse(localDirectory.toFile().getTotalSpace() / 2));
  }

  final Duration getDrainTimeout() {
    return Duration.ofSeconds(options.drainTimeoutSeconds);
  }

  final void prepareHeap() throws IOException {
    HeapSizer.verifyDefaultHeap();
    if (options.warmUpSeconds > 0) {
      HeapSizer.start();
    }
    HeapGuard.start();
    CarrierWatchdog.start();
  }

  final Duration getWarmUpPeriod() {
    return Duration.ofSeconds(options.warmUpSeconds);
  }
}
