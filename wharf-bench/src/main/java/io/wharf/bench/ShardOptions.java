package io.wharf.bench;

import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.ParquetGenerator;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The {@code generate} scenario: writes one machine's part of a dataset. */
final class ShardOptions {
  @Option(
      names = "--shard-count",
      description = "Machines that generate the data together. Default: ${DEFAULT-VALUE}")
  int shardCount = 1;

  @Option(
      names = "--shard-index",
      description = "This machine's part of the data, from 0. Default: ${DEFAULT-VALUE}")
  int shardIndex;

  @Option(
      names = "--upload",
      split = ",",
      paramLabel = "BUCKET_URL",
      description =
          "Moves each generated file to a simulated store: http://host:port/bucket for each of its --shards.")
  List<URI> bucketUrls = new ArrayList<>();

  void generateShard(Dataset dataset, Path dataDirectory) throws IOException {
    if (shardIndex < 0 || shardIndex >= shardCount) {
      throw new IllegalArgumentException(
          "--shard-index must be at least 0 and below --shard-count (%d), got %d"
              .formatted(shardCount, shardIndex));
    }
    Path root = dataDirectory.toAbsolutePath().normalize();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      ParquetGenerator.generateShard(
          dataset,
          root,
          shardIndex,
          shardCount,
          file -> {
            if (!bucketUrls.isEmpty()) {
              moveFile(client, file, root.relativize(file).toString());
            }
          });
    }
  }

  /** Returns the location of {@code file} for the nodes, after its upload if there is a bucket. */
  String publishFile(Path file) {
    if (bucketUrls.isEmpty()) {
      return file.toString();
    }
    String key = file.getFileName().toString();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      moveFile(client, file, key);
    }
    return "s3:/" + bucketUrls.getFirst().getPath() + "/" + key;
  }

  /** Any server accepts the file. This picks the one that keeps it, which saves a second hop. */
  private void moveFile(HttpClient client, Path file, String key) {
    String objectName = bucketUrls.getFirst().getPath().substring(1) + "/" + key;
    URI url =
        URI.create(
            bucketUrls.get(Math.floorMod(objectName.hashCode(), bucketUrls.size())) + "/" + key);
    try {
      HttpResponse<String> response =
          client.send(
              HttpRequest.newBuilder(url).PUT(HttpRequest.BodyPublishers.ofFile(file)).build(),
              HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 200) {
        throw new IOException("status " + response.statusCode() + ": " + response.body());
      }
      Files.delete(file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot upload %s to %s: %s".formatted(file, url, e), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while uploading " + file, e);
    }
  }
}
