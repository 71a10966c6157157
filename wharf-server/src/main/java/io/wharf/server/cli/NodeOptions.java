package io.wharf.server.cli;

import io.wharf.storage.S3Options;
import java.net.URI;
import java.nio.file.Path;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that every node takes, and that {@code cluster start} passes on to its nodes. */
final class NodeOptions {
  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description =
          "Holds the secret that all nodes share. Default: $WHARF_NODE_SECRET. Required off loopback.")
  Optional<Path> secretFile = Optional.empty();

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description = "An S3-compatible service. Credentials come from the AWS SDK's default chain.")
  Optional<URI> s3Endpoint = Optional.empty();

  @Option(names = "--s3-region", paramLabel = "REGION", description = "Default: $AWS_REGION.")
  Optional<String> s3Region = Optional.empty();

  @Option(names = "--s3-path-style", description = "Puts the bucket in the path, as MinIO needs.")
  boolean usesPathStyle;

  @Option(
      names = "--threads",
      paramLabel = "COUNT",
      description = "Compute threads of a node. Default: the available cores.")
  int threadCount = Runtime.getRuntime().availableProcessors();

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
      description = "Local disk that caches a remote store. Default: 16g.")
  ByteSize diskCacheSize = ByteSize.parse("16g");

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      description =
          "Compiles the engine on synthetic data at start-up. A worker joins afterward. Default: ${DEFAULT-VALUE}.")
  int warmUpSeconds = 5;

  S3Options getS3Options() {
    return new S3Options(s3Endpoint.orElse(null), s3Region.orElse(null), usesPathStyle, null);
  }
}
