package io.wharf.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.wharf.error.CancellationScope;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ExportDirectory;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.S3ObjectStore;
import io.wharf.storage.S3Options;
import io.wharf.testports.TestPorts;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;

final class StoreServerTest {
  private final List<StoreServer> servers = new ArrayList<>();
  private final List<ObjectStore> clients = new ArrayList<>();
  @TempDir Path directory;

  @BeforeEach
  void startTwoShards() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int port = TestPorts.reserveRange(2);
    List<URI> urls =
        Stream.of(port, port + 1).map(next -> URI.create("http://127.0.0.1:" + next)).toList();
    for (URI url : urls) {
      servers.add(
          new StoreServer(
              new InetSocketAddress(loopback, url.getPort()),
              directory.resolve("shard-" + servers.size()),
              urls,
              servers.size()));
      clients.add(
          new S3ObjectStore(
              "lake",
              "wharf/",
              new S3Options(
                  url,
                  "simulated",
                  true,
                  StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test"))),
              Duration.ofMillis(100)));
    }
  }

  @AfterEach
  void stopShards() {
    clients.forEach(ObjectStore::close);
    servers.forEach(StoreServer::close);
  }

  @Test
  void publishesTheContentOfAnExport() throws IOException {
    URI url = URI.create("http://127.0.0.1:" + servers.getFirst().getPort());
    byte[] content = "1,Oslo".getBytes(UTF_8);
    try (ExternalFiles files = new ExternalFiles(StoreServer.getClientOptions(url))) {
      ExportDirectory export =
          new ExportDirectory(files, "s3://lake/wharf/a b+%2F/", null, new UUID(0, 0));
      export.acquire();
      export.publishFile(new ExportDirectory.StagedFile(export.stageFile(content, ".csv"), ""), 0);
      export.release(true);
    }

    assertThat(clients.getLast().get("a b+%2F/part-00000-" + new UUID(0, 0) + ".csv"))
        .isEqualTo(content);
  }

  @Test
  void everyServerAnswersForTheObjectsOfAllShards() throws IOException {
    ObjectStore writer = clients.getFirst();
    ObjectStore reader = clients.getLast();
    List<String> names = List.of("log/0", "log/1", "log/2", "log/3");
    for (String name : names) {
      assertThat(writer.putIfAbsent(name, name.getBytes(UTF_8))).isTrue();
      assertThat(reader.putIfAbsent(name, new byte[1])).isFalse();
      assertThat(reader.get(name)).asString(UTF_8).isEqualTo(name);
      assertThat(reader.getRange(name, 1, 2)).asString(UTF_8).isEqualTo("og");
      assertThatThrownBy(() -> reader.getRange(name, 4, 2)).isInstanceOf(EOFException.class);
    }
    assertThat(reader.list("log/")).extracting(ObjectStore.ObjectInfo::name).isEqualTo(names);
    assertThat(directory.resolve("shard-1/lake/wharf/log").toFile().list()).hasSize(2);
    for (String name : names) {
      writer.delete(name);
      assertThat(reader.get(name)).isNull();
      assertThatThrownBy(() -> reader.getRange(name, 0, 1)).isInstanceOf(NoSuchFileException.class);
    }
  }

  @Test
  void assemblesAMultipartUpload() throws IOException {
    byte[] content = new byte[81 << 20];
    new Random(1).nextBytes(content);
    clients
        .getFirst()
        .put(
            "large",
            List.of(
                ByteBuffer.wrap(content, 0, 1000),
                ByteBuffer.wrap(content, 1000, content.length - 1000)));
    clients.getFirst().removeAbandonedWrites(Duration.ZERO);
    assertThat(Arrays.equals(clients.getLast().get("large"), content)).isTrue();
  }

  @Test
  void listsInPagesAndDeletesInBatches() throws IOException {
    ObjectStore store = clients.getFirst();
    List<String> names = IntStream.range(0, 1100).mapToObj("data/%04d"::formatted).toList();
    assertThat(
            names.stream().gather(Gatherers.mapConcurrent(16, name -> writeAndRead(store, name))))
        .isEqualTo(names);

    assertThat(store.list("data/")).extracting(ObjectStore.ObjectInfo::name).isEqualTo(names);
    assertThat(store.listAfter("data/", "data/0049"))
        .extracting(ObjectStore.ObjectInfo::name)
        .isEqualTo(names.subList(50, 1100));
    try (S3Client client =
        S3Client.builder()
            .endpointOverride(getFirstUrl())
            .region(Region.of("simulated"))
            .credentialsProvider(AnonymousCredentialsProvider.create())
            .forcePathStyle(true)
            .build()) {
      List<ObjectIdentifier> objects =
          names.stream().map(name -> ObjectIdentifier.builder().key(name).build()).toList();
      assertThatThrownBy(
              () ->
                  client.deleteObjects(
                      request ->
                          request.bucket("lake").delete(deletion -> deletion.objects(objects))))
          .hasMessageContaining("1100 keys are outside the limits");
    }
    store.deleteAll(names.subList(0, 1050));
    assertThat(store.list("data/"))
        .extracting(ObjectStore.ObjectInfo::name)
        .isEqualTo(names.subList(1050, 1100));
  }

  @Test
  void exportsEveryFileDespiteErrorsInSuccessfulReplies() throws IOException {
    int fileCount = 40;
    try (ExternalFiles files = new ExternalFiles(StoreServer.getClientOptions(getFirstUrl()))) {
      ExportDirectory export =
          new ExportDirectory(files, "s3://lake/wharf/out/", null, new UUID(0, 0));
      export.acquire();
      List<ExportDirectory.StagedFile> staged = new ArrayList<>();
      for (int index = 0; index < fileCount; index++) {
        staged.add(new ExportDirectory.StagedFile(export.stageFile(new byte[1], ".csv"), ""));
      }
      servers.getFirst().setFaults(new StoreFaults(0, 0, 40, 0, 0, 0));
      for (int index = 0; index < fileCount; index++) {
        export.publishFile(staged.get(index), index);
      }
      export.release(true);
    }

    assertThat(clients.getLast().list("out/part-")).hasSize(fileCount);
    assertThat(clients.getLast().list("out/_"))
        .containsExactly(new ObjectStore.ObjectInfo("out/_SUCCESS", 0));
  }

  private URI getFirstUrl() {
    return URI.create("http://127.0.0.1:" + servers.getFirst().getPort());
  }

  @Test
  void throttlesEachPrefixUntilTheNextSecond() throws IOException {
    AtomicLong clockSeconds = new AtomicLong();
    servers.getFirst().setRateLimits(new RequestRateLimits(2, 1, clockSeconds::get));
    ObjectStore store = clients.getFirst();

    assertThat(store.putIfAbsent("log/1", new byte[1])).isTrue();
    assertThatThrownBy(() -> store.putIfAbsent("log/2", new byte[1])).hasMessageContaining("503");
    assertThat(store.putIfAbsent("data/1", new byte[1])).isTrue();
    assertThat(store.get("log/2")).isNull();
    clockSeconds.incrementAndGet();
    assertThat(store.putIfAbsent("log/2", new byte[1])).isTrue();
  }

  @Test
  void writeOutlastsRestartOfTheServer() throws IOException {
    InetSocketAddress address =
        new InetSocketAddress(InetAddress.getLoopbackAddress(), servers.getFirst().getPort());
    servers.removeFirst().close();
    // The check runs at least once before each retry. The SDK alone makes at most four attempts.
    AtomicInteger checkCount = new AtomicInteger();
    Runnable check =
        () -> {
          if (checkCount.incrementAndGet() == 20) {
            try {
              servers.add(new StoreServer(address, directory.resolve("restarted")));
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          }
        };
    URI endpoint = URI.create("http://127.0.0.1:" + address.getPort());

    try (ObjectStore store =
        new S3ObjectStore("lake", "", StoreServer.getClientOptions(endpoint))) {
      assertThat(CancellationScope.callWithCheck(check, () -> writeAndRead(store, "log/1")))
          .isEqualTo("log/1");
    }
  }

  @Test
  void aLostReplyHidesAnAppliedWriteAndARefusalAppliesNothing() throws IOException {
    servers.getFirst().setFaults(new StoreFaults(0, 0, 0, 100, 0, 0));
    assertThatThrownBy(() -> clients.getFirst().putIfAbsent("lost", new byte[1]))
        .isInstanceOf(IOException.class);
    servers.getFirst().setFaults(new StoreFaults(0, 0, 100, 0, 0, 0));
    assertThatThrownBy(() -> clients.getFirst().putIfAbsent("refused", new byte[1]))
        .hasMessageContaining("503");
    assertThat(clients.getFirst().isThrottled()).isTrue();
    assertThat(clients.getLast().list(""))
        .extracting(ObjectStore.ObjectInfo::name)
        .containsExactly("lost");
  }

  @Test
  void cancellationEndsTheBackoffOfThrottledCall() throws IOException {
    URI endpoint = URI.create("http://127.0.0.1:" + servers.getFirst().getPort());
    try (S3ObjectStore store =
        new S3ObjectStore("lake", "", StoreServer.getClientOptions(endpoint))) {
      servers.getFirst().setFaults(new StoreFaults(0, 0, 100, 0, 0, 0));
      WharfException cancellation =
          new WharfException(SqlState.QUERY_CANCELED, "task was canceled");
      Runnable check =
          () -> {
            if (store.isThrottled()) {
              throw cancellation;
            }
          };

      Throwable failure =
          CancellationScope.callWithCheck(
              check, () -> catchThrowable(() -> store.put("a", List.of(ByteBuffer.allocate(1)))));

      assertThat(failure).isSameAs(cancellation);
    }
  }

  @Test
  void routesRequestsPastTheConfiguredEndpoint() throws IOException {
    servers.getFirst().setFaults(new StoreFaults(0, 0, 100, 0, 0, 0));
    List<String> urls =
        servers.stream().map(server -> "http://127.0.0.1:" + server.getPort()).toList();
    String name = "a";
    while (ShardedStore.getShardIndex("lake/" + name, urls.size()) == 0) {
      name += "a";
    }
    System.setProperty("wharf.simulator.shards", String.join(",", urls));
    try (S3ObjectStore routed =
        new S3ObjectStore("lake", "", StoreServer.getClientOptions(URI.create(urls.getFirst())))) {
      assertThat(routed.putIfAbsent(name, new byte[] {7})).isTrue();
      assertThat(routed.get(name)).containsExactly(7);
    } finally {
      System.clearProperty("wharf.simulator.shards");
    }
  }

  @Test
  void writesAndReadsOutlastThrottling() throws IOException {
    URI endpoint = URI.create("http://127.0.0.1:" + servers.getFirst().getPort());
    for (int errorPercent : new int[] {20, 30}) {
      try (ObjectStore store =
          new S3ObjectStore("lake", errorPercent + "/", StoreServer.getClientOptions(endpoint))) {
        assertThat(store.isThrottled()).isFalse();
        servers.getFirst().setFaults(new StoreFaults(0, 0, errorPercent, 0, 0, 0));
        List<String> names = IntStream.range(0, 365).mapToObj("file-%03d"::formatted).toList();

        assertThat(
                names.stream()
                    .gather(Gatherers.mapConcurrent(16, name -> writeAndRead(store, name))))
            .isEqualTo(names);
        assertThat(store.list("")).hasSameSizeAs(names);
      }
    }
  }

  private static String writeAndRead(ObjectStore store, String name) {
    try {
      store.put(name, List.of(ByteBuffer.wrap(name.getBytes(UTF_8))));
      return new String(store.getRange(name, 0, name.length()), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
