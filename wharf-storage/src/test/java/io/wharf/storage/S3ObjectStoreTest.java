package io.wharf.storage;

import static io.wharf.storage.SqlStateAssertions.assertFailsWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.MemoryPool;
import io.wharf.memory.MemoryReservation;
import io.wharf.storage.ExternalFiles.ExternalFile;
import io.wharf.testports.TestPorts;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Runs against a MinIO process. */
@Tag("tools")
class S3ObjectStoreTest extends ObjectStoreContract {
  private static final String BUCKET = "warehouse";
  private static final String ACCESS_KEY = "testaccess";
  private static final String SECRET_KEY = "testsecret123";

  private static Process server;
  private static S3Options options;
  private final String location = "s3://" + BUCKET + "/" + UUID.randomUUID();

  static S3Options createOptions(int port) {
    return new S3Options(
        URI.create("http://127.0.0.1:" + port),
        "us-east-1",
        true,
        StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, SECRET_KEY)));
  }

  @BeforeAll
  static void startServer(@TempDir Path directory) throws Exception {
    int port = TestPorts.reserveRange(1);
    options = createOptions(port);
    String tools =
        System.getenv().getOrDefault("WHARF_TOOLS", System.getProperty("wharf.root") + "/.tools");
    ProcessBuilder command =
        new ProcessBuilder(
                tools + "/bin/minio",
                "server",
                "--address",
                "127.0.0.1:" + port,
                "--certs-dir",
                directory.resolve("certificates").toString(),
                directory.resolve("data").toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("minio.log").toFile());
    command
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET_KEY,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off",
                "MINIO_CALLHOME_ENABLE",
                "off"));
    server = command.start();
    createBucket();
  }

  @Test
  void exportsBesideTheStoreButNeverIntoItOrOverAnObject() throws IOException {
    try (ExternalFiles files = new ExternalFiles(options);
        MemoryReservation memory = new MemoryPool("test", 1 << 20).createReservation()) {
      ExportFiles exports = new ExportFiles(files, URI.create(location));
      exports.create(location + "-export/a.csv", null, memory, output -> output.write(new byte[3]));

      Map.of(
              "-export/a.csv",
              SqlState.DUPLICATE_FILE,
              "/a.csv",
              SqlState.INSUFFICIENT_PRIVILEGE,
              "-export/../a.csv",
              SqlState.INVALID_PARAMETER_VALUE)
          .forEach(
              (suffix, expected) ->
                  assertThatThrownBy(
                          () ->
                              exports.create(
                                  location + suffix,
                                  null,
                                  memory,
                                  output -> output.write(new byte[5])))
                      .isInstanceOfSatisfying(
                          WharfException.class,
                          e -> assertThat(e.getSqlState()).isEqualTo(expected)));
      assertThat(files.expand(location + "**"))
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("versionTag")
          .containsExactly(new ExternalFiles.ExternalFile(location + "-export/a.csv", 3, null));
    }
  }

  @Test
  void deletesNoncurrentVersionsOnlyUnderPrefix() throws IOException {
    try (S3Client client = createClient()) {
      client.createBucket(request -> request.bucket("versioned"));
      client.putBucketVersioning(
          request ->
              request
                  .bucket("versioned")
                  .versioningConfiguration(versioning -> versioning.status("Enabled")));
      try (ObjectStore versioned = ObjectStores.open(URI.create("s3://versioned/w"), options)) {
        for (String name : List.of("a/deleted", "a/replaced", "b/replaced", "b/selected")) {
          versioned.put(name, List.of(ByteBuffer.allocate(1)));
          versioned.put(name, List.of(ByteBuffer.allocate(2)));
        }
        versioned.delete("a/deleted");

        assertThat(versioned.listNoncurrentVersions("a/"))
            .map(object -> object.name() + " " + object.size())
            .containsExactlyInAnyOrder("a/deleted 1", "a/deleted 2", "a/replaced 1");
        versioned.deleteNoncurrentVersions("a/");
        versioned.deleteNoncurrentVersions("b/", "b/selected"::equals);
      }

      assertThat(client.listObjectVersions(request -> request.bucket("versioned")).versions())
          .map(version -> version.key() + " " + version.size())
          .containsExactlyInAnyOrder(
              "w/a/replaced 2", "w/b/replaced 1", "w/b/replaced 2", "w/b/selected 2");
    }
  }

  private static void createVersionedBucket(S3Client client, String name) {
    client.createBucket(request -> request.bucket(name));
    client.putBucketVersioning(
        request ->
            request
                .bucket(name)
                .versioningConfiguration(versioning -> versioning.status("Enabled")));
  }

  @Test
  void listsKeysThatXmlCannotRepresent() throws IOException {
    List<String> names = List.of("a\u0001.csv", "b +%41&é.csv");
    try (S3Client client = createClient();
        ExternalFiles files = new ExternalFiles(options)) {
      createVersionedBucket(client, "unusual");
      try (ObjectStore bucket = ObjectStores.open(URI.create("s3://unusual/w"), options)) {
        for (String name : names) {
          bucket.put(name, List.of(ByteBuffer.allocate(1)));
          bucket.put(name, List.of(ByteBuffer.allocate(2)));
        }

        assertThat(bucket.list("")).map(ObjectStore.ObjectInfo::name).isEqualTo(names);
        assertThat(bucket.listNoncurrentVersions(""))
            .map(ObjectStore.ObjectInfo::name)
            .isEqualTo(names);
        assertThat(files.expand("s3://unusual/w/*.csv"))
            .map(ExternalFile::location)
            .isEqualTo(names.stream().map(name -> "s3://unusual/w/" + name).toList());
      }
    }
  }

  @Test
  void exportLeavesNoNoncurrentVersionOfItsRows() throws IOException {
    try (S3Client client = createClient();
        ExternalFiles files = new ExternalFiles(options)) {
      createVersionedBucket(client, "exports");
      for (boolean isComplete : List.of(false, true)) {
        ExportDirectory directory =
            new ExportFiles(files, URI.create(location))
                .acquireDirectory("s3://exports/day/", null, UUID.randomUUID());
        directory.publishFile(
            new ExportDirectory.StagedFile(directory.stageFile(new byte[5], ".csv"), ""), 0);
        directory.release(isComplete);

        assertThat(client.listObjectVersions(request -> request.bucket("exports")).versions())
            .filteredOn(version -> version.size() == 5)
            .hasSize(isComplete ? 1 : 0)
            .allMatch(version -> version.isLatest());
      }
    }
  }

  private static S3Client createClient() {
    return S3Client.builder()
        .endpointOverride(options.endpoint())
        .region(Region.of(options.region()))
        .credentialsProvider(options.credentials())
        .forcePathStyle(true)
        .build();
  }

  private static void createBucket() throws InterruptedException {
    try (S3Client client = createClient()) {
      for (int attempt = 1; ; attempt++) {
        try {
          client.createBucket(request -> request.bucket(BUCKET));
          return;
        } catch (SdkException e) {
          if (attempt == 100 || server.waitFor(100, TimeUnit.MILLISECONDS)) {
            throw e;
          }
        }
      }
    }
  }

  @AfterAll
  static void stopServer() throws InterruptedException {
    if (server != null) {
      server.destroyForcibly().waitFor();
    }
  }

  @Override
  ObjectStore openEmptyStore() throws IOException {
    return ObjectStores.open(URI.create(location), options);
  }

  @Test
  void aMissingBucketFailsInsteadOfLookingEmpty() throws IOException {
    try (ObjectStore missing = ObjectStores.open(URI.create("s3://missing"), options)) {
      assertThatThrownBy(() -> missing.get("log/1"))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("s3://missing/log/1");
    }
  }

  @Test
  void listsAbsentLocationsByExactName() throws IOException {
    putText("lake/hour=1%3A00/a.parquet", "a");
    String directory = location + "/lake/hour=1%3A00/";

    try (ExternalFiles files = new ExternalFiles(options)) {
      assertThat(
              files.listAbsentLocations(
                  List.of(directory + "a.parquet", directory + "a", location + "/gone/b")))
          .containsExactlyInAnyOrder(directory + "a", location + "/gone/b");
    }
  }

  @Test
  void expandsAGlobToReadableObjects() throws IOException {
    for (String name : List.of("in/a.parquet", "in/b.csv", "in/nested/c.parquet")) {
      putText(name, name);
    }
    try (ExternalFiles files = new ExternalFiles(options)) {
      List<ExternalFile> matches = files.expand(location + "/in/*.parquet");
      byte[] content = new byte[2];
      files.open(matches.getFirst()).read(3, 2, content);

      assertThat(matches)
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("versionTag")
          .containsExactly(new ExternalFile(location + "/in/a.parquet", 12, null));
      assertThat(content).asString(UTF_8).isEqualTo("a.");
      assertThat(files.expand(location + "/**/*.parquet")).hasSize(2);
    }
  }

  @Test
  void prefersLiteralNamesToGlobs() throws IOException {
    for (String name : List.of("run[1]/a[1].csv", "run[1]/a1.csv", "run1/a1.csv")) {
      putText(name, name);
    }
    try (ExternalFiles files = new ExternalFiles(options)) {
      assertThat(files.expand(location + "/run[1]/a[1].csv"))
          .extracting(ExternalFile::location)
          .containsExactly(location + "/run[1]/a[1].csv");
      assertThat(files.expand(location + "/run[1]/*.csv")).hasSize(2);
      assertThat(files.expand(location + "/run[12]/*.csv")).hasSize(1);
    }
  }

  @Test
  void refusesToReadTwoVersionsOfObject() throws IOException {
    putText("a.csv", "old");
    try (ExternalFiles files = new ExternalFiles(options)) {
      ExternalFile file = files.expand(location + "/a.csv").getFirst();
      RangeReader reader = files.open(file);
      reader.read(0, 1, new byte[1]);

      putText("a.csv", "new");
      assertFailsWith(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, () -> reader.read(1, 1, new byte[1]));
      for (String content : List.of("longer", "s")) {
        putText("a.csv", content);
        assertFailsWith(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            () -> files.open(file).read(1, 1, new byte[1]));
      }
    }
  }

  @Test
  void fileIsNotAbsentWhileBucketKeepsItsVersion() throws IOException {
    try (S3Client client = createClient();
        ExternalFiles files = new ExternalFiles(options)) {
      client.createBucket(request -> request.bucket("originals"));
      client.putBucketVersioning(
          request ->
              request
                  .bucket("originals")
                  .versioningConfiguration(versioning -> versioning.status("Enabled")));
      try (ObjectStore bucket = ObjectStores.open(URI.create("s3://originals/day"), options)) {
        bucket.put("a.parquet", List.of(ByteBuffer.allocate(1)));
        bucket.delete("a.parquet");
        List<String> locations = List.of("s3://originals/day/a.parquet");
        assertThat(files.listAbsentLocations(locations)).isEmpty();

        bucket.deleteNoncurrentVersions("");
        assertThat(files.listAbsentLocations(locations)).isEqualTo(locations);
      }
    }
  }

  @Test
  void abortsOnlyUploadsOfWarehouseObjects() throws IOException {
    try (S3Client client = createClient()) {
      client.createBucket(request -> request.bucket("shared"));
      String digest = "0".repeat(32);
      String ownKey = ObjectNames.create(1, 1, ObjectNames.Kind.PARQUET);
      for (String key :
          List.of(
              ownKey,
              "views/1_2-" + digest + "-3.declared",
              "checkpoint-parts/1/files-" + digest,
              "data/video.mp4",
              "exports/a.csv")) {
        client.createMultipartUpload(request -> request.bucket("shared").key(key));
      }

      try (ObjectStore root = new S3ObjectStore("shared", "", options)) {
        root.removeAbandonedWrites(Duration.ofMinutes(-1));
      }

      assertThat(client.listMultipartUploads(request -> request.bucket("shared")).uploads())
          .map(upload -> upload.key())
          .containsExactlyInAnyOrder("data/video.mp4", "exports/a.csv");
    }
  }

  @Test
  void fileOfDeletedBucketIsAbsent() throws IOException {
    List<String> locations = List.of("s3://deleted/day/a.parquet");
    try (ExternalFiles files = new ExternalFiles(options)) {
      assertThat(files.listAbsentLocations(locations)).isEqualTo(locations);
    }
  }

  /** The export ends before the request {@code requestIndex} of a canceled attempt. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void canceledAttemptLeavesNoFileBesideSuccessMarker(int requestIndex) throws IOException {
    String prefix = location + "-export/";
    UUID exportId = UUID.randomUUID();
    try (ExternalFiles observer = new ExternalFiles(options);
        ExternalFiles coordinator =
            openWithRequestHook(
                () -> {
                  if (observer.exists(prefix + "_SUCCESS")) {
                    assertThat(observer.expand(prefix + "**")).hasSize(2);
                  }
                })) {
      ExportDirectory directory = new ExportDirectory(coordinator, prefix, null, exportId);
      directory.acquire();
      directory.publishFile(
          new ExportDirectory.StagedFile(directory.stageFile(new byte[5], ".csv"), ""), 0);
      AtomicInteger requestCount = new AtomicInteger();
      try (ExternalFiles worker =
          openWithRequestHook(
              () -> {
                if (requestCount.getAndIncrement() == requestIndex) {
                  directory.release(true);
                }
              })) {
        assertThatThrownBy(
                () ->
                    new ExportDirectory(worker, prefix, null, exportId)
                        .stageFile(new byte[3], ".csv"))
            .hasMessageContaining("no longer accepts files");
      }

      assertThat(observer.expand(prefix + "**"))
          .extracting(ExternalFiles.ExternalFile::location)
          .containsExactly(prefix + "_SUCCESS", prefix + "part-00000-" + exportId + ".csv");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void lastRequestOfDeadWorkerLeavesNoRowsBesideSuccessMarker(int requestIndex) throws IOException {
    String prefix = location + "-export/";
    UUID exportId = UUID.randomUUID();
    try (ExternalFiles coordinator = new ExternalFiles(options)) {
      ExportDirectory directory = new ExportDirectory(coordinator, prefix, null, exportId);
      directory.acquire();
      AtomicInteger requestCount = new AtomicInteger();
      try (ExternalFiles worker =
          openWithRequestHook(
              () -> {
                int index = requestCount.getAndIncrement();
                if (index == requestIndex) {
                  directory.release(true);
                } else if (index > requestIndex) {
                  throw new IllegalStateException("the worker has exited");
                }
              })) {
        assertThatThrownBy(
                () ->
                    new ExportDirectory(worker, prefix, null, exportId)
                        .stageFile(new byte[3], ".csv"))
            .hasMessageFindingMatch("has exited|no longer accepts files");
      }

      assertThat(coordinator.expand(prefix + "**")).allMatch(file -> file.size() == 0);
    }
  }

  private interface RequestHook {
    void run() throws IOException;
  }

  /** The SDK resolves the credentials before each request. */
  private ExternalFiles openWithRequestHook(RequestHook hook) {
    return new ExternalFiles(
        new S3Options(
            options.endpoint(),
            options.region(),
            options.pathStyle(),
            () -> {
              try {
                hook.run();
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
              return requireNonNull(options.credentials()).resolveCredentials();
            }));
  }

  @Test
  void publishesOnlyTheAcceptedFilesOfAnExport() throws IOException {
    try (ExternalFiles files = new ExternalFiles(options)) {
      ExportFiles exports = new ExportFiles(files, URI.create(location));
      String prefix = location + "-export/";
      UUID exportId = UUID.randomUUID();
      ExportDirectory directory = exports.acquireDirectory(prefix, null, exportId);
      String _ = directory.stageFile(new byte[3], ".csv");
      assertThatThrownBy(() -> exports.acquireDirectory(prefix, null, UUID.randomUUID()))
          .hasMessageContaining("another COPY TO");
      directory.publishFile(
          new ExportDirectory.StagedFile(directory.stageFile(new byte[5], ".csv"), "hub=a%20b/"),
          0);
      directory.release(true);

      assertThatThrownBy(() -> exports.acquireDirectory(prefix, null, UUID.randomUUID()))
          .hasMessageContaining("not empty");
      assertThat(files.expand(prefix + "**"))
          .usingRecursiveFieldByFieldElementComparatorIgnoringFields("versionTag")
          .containsExactly(
              new ExternalFiles.ExternalFile(prefix + "_SUCCESS", 0, null),
              new ExternalFiles.ExternalFile(
                  prefix + "hub=a%20b/part-00000-" + exportId + ".csv", 5, null));
      assertThat(List.of(files.exists(prefix + "_SUCCESS"), files.exists(prefix + "absent")))
          .containsExactly(true, false);
    }
  }
}
