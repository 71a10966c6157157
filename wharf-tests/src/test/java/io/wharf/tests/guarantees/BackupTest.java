package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.wharf.error.WharfException;
import io.wharf.storage.AdoptingObjectStore;
import io.wharf.storage.ExternalFiles;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import io.wharf.storage.S3Options;
import io.wharf.storage.parquet.ByteRange;
import io.wharf.storage.parquet.ParquetFooter;
import io.wharf.table.Snapshot;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.CopyReport;
import io.wharf.table.backup.Restore;
import io.wharf.table.backup.Verifier;
import io.wharf.table.format.Envelope;
import io.wharf.table.gc.RetainedObjects;
import io.wharf.table.log.CheckpointParts;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.Corruption;
import io.wharf.table.log.LogStore;
import io.wharf.table.log.SlotNames;
import io.wharf.table.log.WarehouseIds;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Verification, backup and restore, beside a running cluster. */
class BackupTest {
  @TempDir static Path directory;
  private static InProcessCluster cluster;
  private static ExternalFiles externalFiles;
  private static ObjectStore source;
  private final ObjectStore backup = new MemoryObjectStore();
  private final ObjectStore restored = new MemoryObjectStore();
  private SqlClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new InProcessCluster(directory.resolve("original"));
    externalFiles = new ExternalFiles(S3Options.DEFAULT);
    source = new AdoptingObjectStore(cluster.store, externalFiles);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    externalFiles.close();
  }

  @BeforeEach
  void createTable() {
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE shipments (id bigint, customer integer) WITH (index_columns = 'customer', auto_compaction = false)",
        "INSERT INTO shipments SELECT i, i % 100 FROM generate_series(1, 200000) AS g(i)",
        "DELETE FROM shipments WHERE id % 7 = 0");
  }

  @AfterEach
  void dropTables() throws IOException {
    client.execute(
        SqlClient.ignoreErasures("DROP TABLE IF EXISTS shipments, names, tokens"),
        "VACUUM RETAIN '0 seconds'");
    cluster.reset();
  }

  @Test
  void restoresAdoptedFilesAndUsersAndKeepsEarlierAndLaterErasures()
      throws IOException, SQLException {
    Path adoptedFile = directory.resolve("adopted.parquet");
    String token = "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1%d'";
    try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
      duckDb
          .createStatement()
          .execute(
              "COPY (SELECT (i % 100)::integer AS customer, -i AS id FROM range(1, 1000) g(i)) TO '"
                  + adoptedFile
                  + "'");
    }
    client.execute(
        "ALTER TABLE shipments ADD FILES '" + adoptedFile + "'",
        "ALTER TABLE shipments SET (erase_key = 'customer')",
        "ERASE FROM shipments WHERE customer = 1",
        "CREATE TABLE names (name text) WITH (erase_key = 'name')",
        "INSERT INTO names VALUES ('Zoë'), ('Ann'), (NULL)",
        "CREATE USER auditor PASSWORD 'correct'",
        "GRANT SELECT ON names TO auditor",
        "CREATE TABLE tokens (token uuid) WITH (erase_key = 'token')",
        "INSERT INTO tokens VALUES (%s), (%s)".formatted(token.formatted(1), token.formatted(2)));
    long version = Backup.run(source, backup, false).snapshot().getSequence();
    client.execute(
        "ERASE FROM shipments WHERE customer = 2",
        "ERASE FROM names WHERE name = 'Zoë'",
        "ERASE FROM tokens WHERE token = " + token.formatted(1));
    String totalsQuery = "SELECT count(*), sum(id), min(id), sum(customer) FROM shipments";
    String expectedTotals = client.query(totalsQuery);
    client.execute("DELETE FROM shipments WHERE customer = 3");
    Files.delete(adoptedFile);
    assertThat(Verifier.verify(source, false).corruptions())
        .containsExactly(new Corruption(adoptedFile.toString(), "missing"));

    assertThatThrownBy(() -> Restore.run(backup, restored, null, false))
        .hasMessageContaining("[names, shipments, tokens]")
        .hasMessageContaining("--erasures-from");
    Restore.run(backup, restored, source, false);

    assertThat(restored.list("log/")).hasSize(1);
    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      SqlClient copyClient = copy.connect(1);
      assertThat(copyClient.query(totalsQuery)).isEqualTo(expectedTotals);
      assertThat(copyClient.query("SELECT name FROM names ORDER BY 1")).isEqualTo("Ann, null");
      assertThat(copyClient.query("SELECT token FROM tokens")).endsWith("a12").doesNotContain(",");
      assertThat(copyClient.execute("INSERT INTO shipments VALUES (0, 1), (0, 2)")).isZero();
      assertThat(copyClient.tryExecute("SELECT * FROM shipments FOR VERSION AS OF " + version))
          .isEqualTo("72000");
      SqlClient auditor = copy.connect(0, "user=auditor&password=correct");
      assertThat(auditor.queryLong("SELECT count(*) FROM names")).isEqualTo(2);
      assertThat(auditor.tryExecute("SELECT * FROM tokens")).isEqualTo("42501");
      assertThat(Verifier.verify(restored, true).corruptions()).isEmpty();

      copyClient.execute("OPTIMIZE shipments PURGE", "VACUUM");
      assertThat(
              copyClient.query(
                  "SELECT DISTINCT state FROM system.erasures WHERE table_name = 'shipments'"))
          .isEqualTo("purged");
      StoreAudit.assertCollectionLeavesReachableSet(copyClient, restored);
      assertThat(copyClient.query(totalsQuery)).isEqualTo(expectedTotals);
      assertThat(Verifier.verify(restored, true).corruptions()).isEmpty();
      copy.reset();
    }
  }

  @Test
  @ExtendWith(DividedCheckpoints.class)
  void replacesVerifiesAndRestoresThePartsOfItsSnapshot(@TempDir Path ownDirectory)
      throws IOException {
    Snapshot saved = Backup.run(source, backup, false).snapshot();
    String prefix =
        CheckpointParts.PREFIX + saved.findTable("public", "shipments").getDefinition().id() + "/";
    List<ObjectStore.ObjectInfo> firstParts = backup.list(prefix);
    client.execute("UPDATE shipments SET customer = 0", "DELETE FROM shipments WHERE id = 1");

    Backup.run(source, backup, true);
    Restore.run(backup, restored, null, false);

    assertThat(backup.list(prefix)).isNotEmpty().doesNotContainAnyElementsOf(firstParts);
    try (InProcessCluster copy = new InProcessCluster(ownDirectory, restored)) {
      String query = "SELECT count(*), sum(id), max(customer) FROM shipments";
      assertThat(copy.connect(0).query(query)).isEqualTo(client.query(query));
    }
    for (ObjectStore store : List.of(backup, restored)) {
      String name = store.list(CheckpointParts.PREFIX).getFirst().name();
      store.delete(name);
      assertThat(Verifier.verify(store, true).corruptions())
          .contains(new Corruption(name, "missing"));
    }
  }

  @Test
  void restoresFileLedger(@TempDir Path ownDirectory) throws IOException {
    Path adoptedFile = ownDirectory.resolve("adopted.parquet");
    String addFiles = "ALTER TABLE names ADD FILES '" + adoptedFile + "'";
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT unnest(['Ann', 'Bob']) AS name) TO '" + adoptedFile + "'");
    }
    client.execute(
        "CREATE TABLE names (name text)", addFiles, "ALTER TABLE names RENAME TO tokens");
    Backup.run(source, backup, false);
    Restore.run(backup, restored, source, false);

    try (InProcessCluster copy = new InProcessCluster(ownDirectory.resolve("copy"), restored)) {
      SqlClient copyClient = copy.connect(0);
      copyClient.execute("CREATE TABLE names AS TABLE tokens");
      assertThat(copyClient.tryExecute(addFiles)).isEqualTo("55000");
      copyClient.execute(addFiles + " WITH (copied_files = 'skip')");
      assertThat(copyClient.query("SELECT name FROM names ORDER BY 1")).isEqualTo("Ann, Bob");
    }
  }

  @Test
  void keepsDeadlineOfLaterErasuresAndRefusesThoseOfRebuiltTable(@TempDir Path ownDirectory)
      throws IOException {
    try (InProcessCluster own = new InProcessCluster(ownDirectory)) {
      SqlClient ownClient = own.connect(0);
      ownClient.execute(
          "CREATE TABLE people WITH (erase_key = 'id') AS SELECT generate_series(1, 3) id");
      Backup.run(own.store, backup, false);
      ownClient.execute(
          "ALTER TABLE people RENAME TO old",
          "CREATE TABLE people (LIKE old INCLUDING ALL)",
          "INSERT INTO people SELECT * FROM old",
          "DROP TABLE old",
          "ERASE FROM people WHERE id = 1");
      assertThatThrownBy(() -> Restore.run(backup, new MemoryObjectStore(), own.store, false))
          .hasMessageContaining("was replaced by a table that has erasures");

      ownClient.execute("OPTIMIZE people PURGE");
      long updateMillis = Backup.run(own.store, backup, true).snapshot().getTimestampMillis();
      ownClient.execute("ERASE FROM people WHERE id = 2");
      Restore.run(backup, restored, own.store, false);
      assertThat(StoreAudit.openLog(restored).getLatest().getErasures().values())
          .map(batches -> batches.getLast().firstMillis())
          .containsExactly(updateMillis);
      own.reset();
    }
  }

  @Test
  void movesToANewerSnapshotWhenACollectorDeletesItsFiles() throws IOException {
    AtomicBoolean hasCollected = new AtomicBoolean();
    ObjectStore racingSource =
        new ForwardingObjectStore(source) {
          @Override
          public void readRange(String name, long offset, int length, byte[] target)
              throws IOException {
            synchronized (hasCollected) {
              if (!hasCollected.getAndSet(true)) {
                client.execute(
                    "DELETE FROM shipments WHERE customer < 50",
                    "OPTIMIZE shipments",
                    "VACUUM RETAIN '0 seconds'");
              }
            }
            super.readRange(name, offset, length, target);
          }
        };
    Snapshot snapshot = Backup.run(racingSource, backup, false).snapshot();

    assertThat(snapshot.findTable("public", "shipments").getLiveRowCount())
        .isEqualTo(client.queryLong("SELECT count(*) FROM shipments"));
    Verifier.Report report = Verifier.verify(backup, true);
    assertThat(report.corruptions()).isEmpty();
    assertThat(backup.list("data/")).hasSize(report.objectCount());

    hasCollected.set(false);
    client.execute("INSERT INTO shipments VALUES (0, 1)");
    assertThat(Verifier.verify(racingSource, true).corruptions()).isEmpty();
  }

  @Test
  void resumesInterruptedCopiesAndNeverTakesThemForComplete() throws IOException {
    assertThatThrownBy(() -> Backup.run(source, failWrites(backup, ".index"), false))
        .hasMessageContaining("injected");
    assertThatThrownBy(() -> Restore.run(backup, restored, null, false))
        .hasMessageContaining("the backup is incomplete");
    assertThatThrownBy(() -> Verifier.verify(backup, true))
        .hasMessageContaining("the backup is incomplete");
    assertThatThrownBy(() -> Backup.run(source, failWrites(backup, "backup/"), false))
        .hasMessageContaining("injected");
    Set<String> writtenNames = new HashSet<>();
    backup.list("data/").forEach(object -> writtenNames.add(object.name()));
    Backup.run(source, failWrites(backup, writtenNames.iterator().next()), false);
    assertThatThrownBy(() -> StoreAudit.openLog(backup)).hasMessageContaining("holds a backup");
    assertThatThrownBy(() -> Backup.run(source, backup, false)).hasMessageContaining("--update");

    client.execute(
        "TRUNCATE shipments", "INSERT INTO shipments VALUES (1, 1)", "OPTIMIZE shipments");
    assertThat(Backup.run(source, backup, true).objectCount()).isEqualTo(1);
    assertThat(backup.list("data/")).hasSize(1);

    assertThatThrownBy(() -> Restore.run(backup, failWrites(restored, "log/"), null, false))
        .hasMessageContaining("injected");
    assertThatThrownBy(() -> StoreAudit.openLog(restored))
        .hasMessageContaining("holds an unfinished restore");
    assertThat(Restore.run(backup, restored, null, false).copiedBytes()).isZero();
    assertThat(
            StoreAudit.openLog(restored)
                .getLatest()
                .findTable("public", "shipments")
                .getLiveRowCount())
        .isEqualTo(1);
    assertThatThrownBy(() -> Restore.run(backup, restored, null, false))
        .hasMessageContaining("holds a warehouse");
    assertThatThrownBy(() -> Backup.run(source, restored, true))
        .hasMessageContaining("holds a warehouse");
  }

  @Test
  void updateCopiesDamagedObjectsAgain() throws IOException {
    Backup.run(source, backup, false);
    for (ObjectStore.ObjectInfo object : backup.list("data/")) {
      backup.put(object.name(), List.of(ByteBuffer.allocate((int) object.size())));
    }

    Backup.run(source, backup, true);

    assertThat(Verifier.verify(backup, true).corruptions()).isEmpty();
  }

  @Test
  @ExtendWith(DividedCheckpoints.class)
  void updateReplacesDamagedSnapshotAndPart() throws IOException {
    Backup.run(source, backup, false);
    for (String prefix : List.of(CheckpointParts.PREFIX, "backup/")) {
      String name = listNames(backup, prefix).getFirst();
      backup.put(name, List.of(ByteBuffer.allocate(20)));
      assertThat(listCorruptNames(backup)).containsExactly(name);

      Backup.run(source, backup, true);

      assertThat(Verifier.verify(backup, true).corruptions()).isEmpty();
    }
  }

  @Test
  void shardAcceptsTargetThatAnotherShardClaimsMeanwhile() throws IOException {
    ObjectStore racingTarget =
        new ForwardingObjectStore(backup) {
          @Override
          public List<ObjectInfo> list(String prefix) throws IOException {
            if (prefix.isEmpty()) {
              Backup.run(source, backup, new Backup.Options(false, 0, 1, 2));
            }
            return super.list(prefix);
          }
        };

    Backup.run(source, racingTarget, new Backup.Options(false, 0, 0, 2));

    Backup.run(source, backup, false);
    assertThat(Verifier.verify(backup, true).corruptions()).isEmpty();
  }

  @Test
  void updateWithoutSampleReadsOnlyNewObjectsAndThoseOfAWrongSize() throws IOException {
    client.execute(
        "CREATE TABLE names WITH (auto_compaction = false, partitioning = 'part') AS SELECT i, i % 20 AS part FROM generate_series(1, 100) g(i)");
    Backup.run(source, backup, false);
    List<String> keptNames = listNames(backup, "data/");
    List<String> truncatedNames =
        Stream.of(".parquet", ".index")
            .map(
                suffix ->
                    keptNames.stream()
                        .filter(name -> name.endsWith(suffix))
                        .findFirst()
                        .orElseThrow())
            .toList();
    for (String name : truncatedNames) {
      backup.put(name, List.of(ByteBuffer.allocate(9)));
    }
    client.execute("INSERT INTO names VALUES (0, 0)");
    Set<String> readNames = ConcurrentHashMap.newKeySet();

    CopyReport report =
        Backup.run(
            recordReads(source, readNames),
            recordReads(backup, readNames),
            new Backup.Options(true, 0, 0, 1));

    readNames.retainAll(keptNames);
    assertThat(readNames).containsExactlyInAnyOrderElementsOf(truncatedNames);
    assertThat(report.warnings()).singleElement().asString().contains("--verify-all");
    assertThat(Verifier.verify(backup, true).corruptions()).isEmpty();
  }

  @Test
  void shardsCopyEachObjectOnceAndLeaveThePreviousSnapshotUntilTheLastRun() throws IOException {
    client.execute("DROP TABLE shipments");
    long previousVersion = Backup.run(source, backup, false).snapshot().getSequence();
    client.execute(
        "CREATE TABLE names WITH (auto_compaction = false, partitioning = 'part') AS SELECT i, i % 50 AS part FROM generate_series(1, 100) g(i)");
    long copiedBytes = 0;

    for (int index = 0; index < 3; index++) {
      CopyReport report = Backup.run(source, backup, new Backup.Options(true, 0, index, 3));
      assertThat(report.objectCount()).isBetween(1, 49);
      copiedBytes += report.copiedBytes();
    }

    assertThat(listNames(backup, "backup/"))
        .containsExactly("backup/" + LogStore.pad(previousVersion));
    assertThat(backup.list("data/").stream().mapToLong(ObjectStore.ObjectInfo::size).sum())
        .isEqualTo(copiedBytes);
    assertThat(Backup.run(source, backup, true).copiedBytes()).isZero();
    assertThat(Verifier.verify(backup, true).objectCount()).isEqualTo(50);
    assertThatThrownBy(() -> new Backup.Options(true, 0, 3, 3))
        .hasMessageContaining("--shard-count");
  }

  private static ObjectStore recordReads(ObjectStore store, Set<String> names) {
    return new ForwardingObjectStore(store) {
      @Override
      public byte @Nullable [] get(String name) throws IOException {
        names.add(name);
        return super.get(name);
      }

      @Override
      public byte[] getRange(String name, long offset, int length) throws IOException {
        names.add(name);
        return super.getRange(name, offset, length);
      }

      @Override
      public void readRange(String name, long offset, int length, byte[] target)
          throws IOException {
        names.add(name);
        super.readRange(name, offset, length, target);
      }
    };
  }

  @Test
  void restoreResumesAfterItsCheckOfTheTargetWasInterrupted() throws IOException {
    Backup.run(source, backup, false);
    ObjectStore failingTarget =
        new ForwardingObjectStore(restored) {
          @Override
          public void delete(String name) throws IOException {
            throw new IOException("injected");
          }
        };
    assertThatThrownBy(() -> Restore.run(backup, failingTarget, null, false))
        .hasMessageContaining("injected");

    Restore.run(backup, restored, null, false);

    assertThat(Verifier.verify(restored, true).corruptions()).isEmpty();
  }

  /** Each round stalls the first run before one more of its calls, until it no longer stalls. */
  @Test
  void stalledRestoreLeavesResultOfItsRerunIntact() throws IOException {
    Backup.run(source, backup, false);
    AtomicReference<UUID> rerunId = new AtomicReference<>();
    int stallIndex = 0;
    do {
      rerunId.set(null);
      ObjectStore target = new MemoryObjectStore();
      AtomicInteger remainingCallCount = new AtomicInteger(stallIndex++);
      InvocationHandler handler =
          (_, method, arguments) -> {
            synchronized (target) {
              if (remainingCallCount.getAndDecrement() == 0 && !hasFirstEntry(target)) {
                rerunId.set(Restore.run(backup, target, null, false).snapshot().getWarehouseId());
              }
              return method.invoke(target, arguments);
            }
          };
      ObjectStore stallingTarget =
          (ObjectStore)
              Proxy.newProxyInstance(
                  getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);

      Throwable failure = catchThrowable(() -> Restore.run(backup, stallingTarget, null, false));

      assertThat(Verifier.verify(target, true).corruptions()).isEmpty();
      if (rerunId.get() == null) {
        assertThat(failure).isNull();
      } else {
        assertThat(WarehouseIds.findId(target)).as("call %d", stallIndex).isEqualTo(rerunId.get());
        assertThat(failure).isInstanceOf(WharfException.class);
      }
    } while (rerunId.get() != null);
    assertThat(stallIndex).isGreaterThan(10);
  }

  /** The rerun's warehouse purges a customer while the first run stalls before its first file. */
  @Test
  void purgedFileThatStalledRestoreCopiesAgainIsUnusedAndCollected(@TempDir Path nodes)
      throws Exception {
    client.execute("ALTER TABLE shipments SET (erase_key = 'customer')");
    Snapshot saved = Backup.run(source, backup, false).snapshot();
    List<String> names =
        saved.findTable("public", "shipments").getFiles().stream()
            .map(version -> version.file().objectName())
            .toList();
    FutureTask<Void> rerun =
        new FutureTask<>(
            () -> {
              Restore.run(backup, restored, null, true);
              try (InProcessCluster copy = new InProcessCluster(nodes.resolve("a"), restored)) {
                SqlClient session = copy.connect(0);
                session.execute(
                    "ERASE FROM shipments WHERE customer IN (SELECT generate_series(0, 99))",
                    "OPTIMIZE shipments PURGE");
                vacuumUntilDeleted(session, names);
              }
              return null;
            });
    Runnable stall =
        () -> {
          synchronized (rerun) {
            rerun.run();
          }
        };

    assertThatThrownBy(
            () -> Restore.run(backup, runBeforeWrites(restored, "data/", stall), null, true))
        .hasMessageContaining("holds a warehouse");

    rerun.get();
    // Expected to fail, as an open bug: the files are back until the next collection.
    assertThatThrownBy(
            () -> assertThat(listNames(restored, "data/")).doesNotContainAnyElementsOf(names))
        .hasMessageContaining("but found");
    try (InProcessCluster copy = new InProcessCluster(nodes.resolve("b"), restored)) {
      SqlClient session = copy.connect(0);
      assertThat(session.queryLong("SELECT count(*) FROM shipments WHERE customer = 42")).isZero();
      vacuumUntilDeleted(session, names);
    }
  }

  private void vacuumUntilDeleted(SqlClient session, List<String> names) {
    Concurrency.waitUntil(
        "the purged files are deleted",
        () -> {
          session.execute("VACUUM shipments");
          return listNames(restored, "data/").stream().noneMatch(names::contains);
        });
  }

  /** Only the first run repeats a later erasure, so its checkpoint has the higher version. */
  @Test
  void rerunCannotStartLogBelowCheckpointOfStalledRestore() throws IOException {
    client.execute(
        "DROP TABLE shipments",
        "CREATE TABLE names WITH (erase_key = 'id') AS SELECT generate_series(1, 2) AS id");
    Backup.run(source, backup, false);
    client.execute("ERASE FROM names WHERE id = 1");
    AtomicReference<Throwable> rerunFailure = new AtomicReference<>();
    ObjectStore stallingTarget =
        runBeforeWrites(
            restored,
            "checkpoints/",
            () ->
                rerunFailure.set(catchThrowable(() -> Restore.run(backup, restored, null, true))));

    Throwable failure = catchThrowable(() -> Restore.run(backup, stallingTarget, source, true));

    assertThat(Verifier.verify(restored, true).corruptions()).isEmpty();
    assertThat(failure).isNull();
    assertThat(rerunFailure.get()).hasMessageContaining("an interrupted restore reached version");
  }

  /**
   * An update stalls before the first write under {@code prefix}, while a row is erased and purged.
   * It continues after a newer update, or just before that one's snapshot.
   */
  @ParameterizedTest
  @ExtendWith(DividedCheckpoints.class)
  @CsvSource({
    "data/, 1, false",
    "data/, 1, true",
    "data/, 2, false",
    "checkpoint-parts/, 1, false",
    "backup/, 1, false"
  })
  void stalledUpdateLeavesNoPurgedObjectBesideNewerOne(
      String prefix, int shardCount, boolean endsFirst) throws Exception {
    client.execute("DROP TABLE shipments");
    Backup.run(source, backup, false);
    client.execute(
        "CREATE TABLE names WITH (erase_key = 'id', auto_compaction = false, partitioning = 'part') AS SELECT i % 7 AS id, i % 40 AS part FROM generate_series(1, 400) g(i)");
    CompletableFuture<Void> stall = new CompletableFuture<>();
    CompletableFuture<Void> resumption = new CompletableFuture<>();
    ObjectStore stallingTarget =
        runBeforeWrites(
            backup,
            prefix,
            () -> {
              stall.complete(null);
              resumption.join();
            });
    FutureTask<Throwable> stalledRun =
        new FutureTask<>(
            () ->
                catchThrowable(
                    () ->
                        Backup.run(
                            copyStore(source),
                            stallingTarget,
                            new Backup.Options(true, 0, 0, shardCount))));
    Thread thread = Thread.ofPlatform().daemon().start(stalledRun);
    stall.get(1, TimeUnit.MINUTES);
    client.execute("ERASE FROM names WHERE id = 1", "OPTIMIZE names PURGE", "VACUUM");
    Runnable finishStalledRun =
        () -> {
          resumption.complete(null);
          Concurrency.waitUntil("the stalled run ends", () -> !thread.isAlive());
        };

    CopyReport newer =
        Backup.run(
            source,
            endsFirst ? runBeforeWrites(backup, "backup/", finishStalledRun) : backup,
            true);
    finishStalledRun.run();

    assertThat(listNames(backup, "backup/"))
        .containsExactly("backup/" + LogStore.pad(newer.snapshot().getSequence()));
    assertThat(backup.list("data/")).hasSize(newer.objectCount());
    // Both runs may store a part of an unchanged table.
    String partPrefix =
        CheckpointParts.PREFIX
            + newer.snapshot().findTable("public", "names").getDefinition().id()
            + "/";
    assertThat(listNames(backup, partPrefix))
        .isNotEmpty()
        .allMatch(name -> name.endsWith("-" + newer.snapshot().getSequence()));
    assertThat(Verifier.verify(backup, true).corruptions()).isEmpty();
  }

  /** The log is copied first, so that it names no object that is written meanwhile. */
  private static ObjectStore copyStore(ObjectStore store) throws IOException {
    ObjectStore copy = new MemoryObjectStore();
    for (String prefix : List.of("log/", "checkpoints/", CheckpointParts.PREFIX, "data/")) {
      for (ObjectStore.ObjectInfo object : store.list(prefix)) {
        copy.putIfAbsent(object.name(), store.getExisting(object.name()));
      }
    }
    return copy;
  }

  private static ObjectStore runBeforeWrites(ObjectStore store, String prefix, Runnable action) {
    return new ForwardingObjectStore(store) {
      @Override
      public void put(String name, List<ByteBuffer> parts) throws IOException {
        if (name.startsWith(prefix)) {
          action.run();
        }
        super.put(name, parts);
      }

      @Override
      public boolean putIfAbsent(String name, byte[] content) throws IOException {
        if (name.startsWith(prefix)) {
          action.run();
        }
        return super.putIfAbsent(name, content);
      }
    };
  }

  private static boolean hasFirstEntry(ObjectStore store) throws IOException {
    byte[] slot = store.get(SlotNames.FIRST_NAME);
    return slot != null && Envelope.ENTRY.hasMagic(slot);
  }

  /** Only history holds the first file, its index and its deletion vector. */
  @Test
  void namesEachObjectThatIsMissingOrCorrupt() throws IOException {
    client.execute(
        "CREATE TABLE names (id integer, part integer) WITH (partitioning = 'part', index_columns = 'id', spanning_index_min_files = 4)",
        "INSERT INTO names SELECT i, i % 4 FROM generate_series(1, 4000) g(i)");
    Concurrency.waitUntil(
        "a spanning index is built",
        () -> client.queryLong("SELECT count(*) FROM system.spanning_indexes") > 0);
    Concurrency.waitUntil(
        "the deleted rows are folded into a vector",
        () -> listNames(source, "data/").stream().anyMatch(name -> name.endsWith(".puffin")));
    client.execute("OPTIMIZE shipments PURGE");
    ObjectStore copy = copyStore(source);
    assertThat(Verifier.verify(copy, true).corruptions()).isEmpty();
    List<String> names = listCommittedNames(copy);
    assertThat(names)
        .map(name -> name.substring(name.indexOf('.')))
        .contains(".parquet", ".index", ".span", ".puffin", ".map");

    for (String name :
        Stream.concat(names.stream(), Stream.of(listNames(copy, "log/").getLast())).toList()) {
      byte[] content = copy.getExisting(name);
      byte[] corrupt = content.clone();
      corrupt[findChecksummedOffset(name, content)] ^= 1;
      copy.put(name, List.of(ByteBuffer.wrap(corrupt)));
      assertThat(listCorruptNames(copy)).containsExactly(name);
      copy.put(name, List.of(ByteBuffer.wrap(content)));
    }

    for (String name : names) {
      copy.delete(name);
    }
    assertThat(listCorruptNames(copy)).containsExactlyElementsOf(names);
    assertThatThrownBy(() -> Backup.run(copy, backup, false)).hasMessageContaining(": missing");
    String slotName =
        StoreAudit.getSlotName(copy, StoreAudit.openLog(copy).getLatest().getSequence() - 1);
    copy.delete(slotName);
    assertThat(listCorruptNames(copy)).contains(slotName);
    assertThatThrownBy(() -> Backup.run(copy, backup, false)).hasMessageContaining(slotName);
  }

  private static List<String> listNames(ObjectStore store, String prefix) {
    try {
      return store.list(prefix).stream().map(ObjectStore.ObjectInfo::name).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns the table objects that the retained history names. The store may also hold the output
   * of a background compaction that has not committed, which verification ignores.
   */
  private static List<String> listCommittedNames(ObjectStore store) throws IOException {
    CommitLog log = StoreAudit.openLog(store);
    Snapshot latest = log.getLatest();
    Set<String> names = new HashSet<>();
    RetainedObjects.visitHistory(
        log,
        latest,
        latest.getWarehouseWatermark().snapshotSequence(),
        latest.getSequence(),
        names::add);
    return listNames(store, "data/").stream().filter(names::contains).toList();
  }

  /** Parquet's page headers have no checksum, so this takes the end of a page's content. */
  private static int findChecksummedOffset(String name, byte[] content) {
    if (!name.endsWith(".parquet")) {
      return Math.min(content.length / 2, 5000);
    }
    ParquetFooter footer = ParquetFooter.read(RangeReader.of(name, content));
    ByteRange range =
        footer
            .getRowGroups()
            .getFirst()
            .getChunk(footer.getColumns().getFirst())
            .listRanges()
            .getFirst();
    return Math.toIntExact(range.endOffset() - 1);
  }

  private static List<String> listCorruptNames(ObjectStore store) throws IOException {
    return Verifier.verify(store, true).corruptions().stream()
        .map(Corruption::objectName)
        .filter(name -> !name.equals("log/"))
        .toList();
  }

  private static ObjectStore failWrites(ObjectStore store, String namePart) {
    return new ForwardingObjectStore(store) {
      @Override
      public void put(String name, List<ByteBuffer> parts) throws IOException {
        if (name.contains(namePart)) {
          throw new IOException("injected failure");
        }
        super.put(name, parts);
      }

      @Override
      public boolean replaceIfEqual(String name, byte[] expected, byte[] content)
          throws IOException {
        if (name.contains(namePart) && Envelope.ENTRY.hasMagic(content)) {
          throw new IOException("injected failure");
        }
        return super.replaceIfEqual(name, expected, content);
      }
    };
  }
}
