package io.wharf.server.cli;

import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that every node takes, and that {@code cluster start} passes on to its nodes. */
final class NodeOptions {
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
  private static final long MIN_HEAP_BYTES_PER_THREAD = 256 << 20;

  @Mixin PeerOptions peerOptions = new PeerOptions();
  @Mixin S3ServiceOptions s3Options = new S3ServiceOptions();

  @Option(
      names = "--threads",
      converter = IntegerConverters.Positive.class,
      paramLabel = "COUNT",
      description =
          "Compute threads of a node. Default: the available cores, up to one for each 256 MiB of heap.")
  Optional<Integer> threadCount = Optional.empty();

  @Option(
      names = "--contended-threads",
      converter = IntegerConverters.Positive.class,
      paramLabel = "COUNT",
      description =
          "Compute threads of long statements and maintenance while short statements run beside them. Default: half of --threads, which the workers of a local cluster share.")
  Optional<Integer> contendedThreadCount = Optional.empty();

  @Option(
      names = "--cache-percent",
      paramLabel = "PERCENT",
      description = "Heap for caches. Default: 45 on a worker, 20 on a coordinator.")
  Optional<Integer> cachePercent = Optional.empty();

  @Option(
      names = "--query-memory-percent",
      paramLabel = "PERCENT",
      description = "Heap for running statements. Default: ${DEFAULT-VALUE}.")
  int queryMemoryPercent = 30;

  @Option(
      names = "--disk-cache",
      paramLabel = "SIZE",
      description =
          "Local disk for remote files, and for columns that exceed the memory cache. Default: half of the disk.")
  Optional<ByteSize> diskCacheSize = Optional.empty();

  @Option(
      names = "--warm-up",
      converter = IntegerConverters.NonNegative.class,
      paramLabel = "SECONDS",
      description =
          "Compiles the engine on synthetic data at start-up. A worker joins afterward, unless the cluster lacks workers. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 5;

  @Option(
      names = "--drain-timeout",
      converter = IntegerConverters.NonNegative.class,
      paramLabel = "SECONDS",
      description =
          "A draining node then aborts its remaining sessions or tasks. Default: ${DEFAULT-VALUE}.")
  int drainTimeoutSeconds = 600;

  @Option(
      names = "--disabled-fast-paths",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      paramLabel = "PATH",
      description =
          "Fast paths that the node avoids, to work around a fault in one. Default: none.")
  List<FastPath> disabledFastPaths = new ArrayList<>();

  /** Each thread holds buffers that no memory pool accounts for. */
  int getThreadCount(long heapBytes) {
    return threadCount.orElse(Math.clamp(heapBytes / MIN_HEAP_BYTES_PER_THREAD, 1, CORE_COUNT));
  }

  /** Returns the option's value for a node whose cores {@code workerCount} workers share. */
  int getContendedThreadCount(int workerCount) {
    return contendedThreadCount.orElse(
        Math.ceilDiv(threadCount.orElse(CORE_COUNT), 2 * workerCount));
  }
}
