package io.wharf.simulator;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code wharf store-server}. */
@Command(
    name = "wharf store-server",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description =
        "Runs one server of a simulated S3 store, for tests. It accepts any credentials, and needs --s3-path-style.")
public final class StoreServerCommand implements Callable<Integer> {
  @Option(names = "--directory", required = true, description = "Holds this server's objects.")
  Path directory = Path.of("");

  @Option(names = "--host", description = "Accepts requests on this interface.")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "Accepts requests on this port.")
  int port = 9000;

  @Option(
      names = "--shards",
      split = ",",
      paramLabel = "URL",
      description = "All servers, in the same order on each.")
  List<URI> shardUrls = new ArrayList<>();

  @Option(names = "--shard-index", description = "This server's index in --shards.")
  int shardIndex;

  @Option(names = "--latency-ms", description = "Added to every request.")
  long latencyMillis;

  @Option(names = "--write-latency-ms", description = "Replaces --latency-ms for all but reads.")
  Optional<Long> writeLatencyMillis = Optional.empty();

  @Option(
      names = "--error-percent",
      description = "Requests that get status 503, or an error inside a 200 reply.")
  double errorPercent;

  @Option(
      names = "--lost-reply-percent",
      description = "Requests that are executed, but get no reply.")
  double lostReplyPercent;

  @Option(names = "--delay-percent", description = "Requests, and replies, that wait --delay-ms.")
  double delayPercent;

  @Option(names = "--delay-ms", description = "See --delay-percent.")
  long delayMillis = 12_000;

  @Option(
      names = "--max-read-rate",
      description = "GET requests a second for each prefix, on all servers together.")
  int maxReadRate = RequestRateLimits.S3_READS_PER_SECOND;

  @Option(names = "--max-write-rate", description = "The same for other requests.")
  int maxWriteRate = RequestRateLimits.S3_WRITES_PER_SECOND;

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new StoreServerCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (StoreServer server =
        new StoreServer(new InetSocketAddress(host, port), directory, shardUrls, shardIndex)) {
      server.setFaults(
          new StoreFaults(
              latencyMillis,
              writeLatencyMillis.orElse(latencyMillis),
              errorPercent,
              lostReplyPercent,
              delayPercent,
              delayMillis));
      int shardCount = Math.max(1, shardUrls.size());
      server.setRateLimits(
          new RequestRateLimits(
              Math.ceilDiv(maxReadRate, shardCount), Math.ceilDiv(maxWriteRate, shardCount)));
      System.out.printf("serving %s on %s:%d%n", directory, host, server.getPort());
      Thread.currentThread().join();
    }
    return 0;
  }
}
