package io.wharf.tests.guarantees;

import static io.wharf.tests.guarantees.SqlClient.SUCCESS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.commit.ReservationLease;
import io.wharf.coordinator.erasure.Purger;
import io.wharf.coordinator.maintenance.Compactor;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.exec.cache.DiskCache;
import io.wharf.iceberg.RestCatalog;
import io.wharf.protocol.cache.LocalDirectoryId;
import io.wharf.rpc.NodeAddress;
import io.wharf.server.cli.WharfCommand;
import io.wharf.storage.DirectoryObjectStore;
import io.wharf.storage.ForwardingObjectStore;
import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.storage.index.SpanningIndexReader;
import io.wharf.table.Environment;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.gc.PublicationLease;
import io.wharf.table.log.CheckpointParts;
import io.wharf.table.log.CommitLog;
import io.wharf.table.log.LogStore;
import io.wharf.table.model.Change;
import io.wharf.table.model.Reservation;
import io.wharf.table.model.ResidualCopy;
import io.wharf.tests.guarantees.InProcessCluster.Pause;
import io.wharf.type.Value;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a purge, a decoding scan of the store and of the nodes' disks finds no erased value. */
class PurgeTest {
  /** Both are the greatest value of their column, so they are also bounds. */
  private static final long CUSTOMER = 0x7123456789abcdefL;

  private static final String NAME = "zzPrivateName";
  private static final StoredValues ERASED_VALUES =
      new StoredValues(Set.of(Value.of(CUSTOMER), Value.of(NAME)));

  private @TempDir Path directory;
  private InProcessCluster cluster;
  private SqlClient client;

  @BeforeEach
  void createTable() throws IOException {
    cluster = new InProcessCluster(directory, 400 << 20, 64 << 20);
    client = cluster.connect(0);
    client.execute(
        "CREATE TABLE other AS SELECT 1 AS v",
        "UPDATE other SET v = 2",
        "CREATE TABLE t (id integer, customer bigint, name text, part integer) WITH (erase_key = 'customer', index_columns = 'customer', partitioning = 'part', auto_compaction = false)",
        "INSERT INTO t SELECT n, CASE WHEN n %% 5000 = 1 THEN %d ELSE n END, CASE WHEN n %% 5000 = 1 THEN '%s' ELSE md5(n::text) END, 0 FROM generate_series(1, 20000) n"
            .formatted(CUSTOMER, NAME),
        "INSERT INTO t VALUES (0, %d, '%s', 0)".formatted(CUSTOMER, NAME));
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeLeavesNoTraceAndKeepsHistoryOfOtherTables(boolean byDeadline) throws IOException {
    long otherVersion =
        client.queryLong("SELECT sequence FROM system.commits WHERE command = 'SELECT 1'");
    // A change manifest, a reservation with a stored key set, and a checkpoint.
    client.execute(
        "INSERT INTO t SELECT -n, %d, '%s', n FROM generate_series(1, 400) n"
            .formatted(CUSTOMER, NAME),
        "MERGE INTO t USING (SELECT DISTINCT customer * CASE WHEN id % 5000 > 1 THEN 1000003 ELSE 1 END FROM t WHERE id > 0) s (customer) ON t.customer = s.customer AND t.id = 1 WHEN MATCHED THEN UPDATE SET id = 1",
        "SELECT max(name), max(customer) FROM t");
    CommitLog log =
        CommitLog.open(
            Environment.createSteady(
                cluster.store, new Random(1), System::currentTimeMillis, Runnable::run),
            CommitLog.DEFAULT_HISTORY_BYTES);
    log.getLogStore().writeCheckpoint(log.getLatest());
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER);

    assertThat(String.join(" ", findTraces()))
        .contains("log/", "checkpoints/", ".parquet", ".manifest", ".keys", ".extent");

    if (byDeadline) {
      purgeAtDeadline();
    } else {
      client.execute("OPTIMIZE t PURGE", "VACUUM t");
    }

    assertThat(
            client.query(
                "SELECT state, purged_at < purge_deadline, written_bytes > 0 FROM system.erasures"))
        .isEqualTo("purged t t");
    assertThat(findTraces()).isEmpty();
    assertThat(client.query("SELECT query FROM system.queries")).doesNotContain(NAME);
    assertThat(cluster.getCommits().getRecentCommits())
        .as("the commits in memory, whose statistics hold erased values")
        .noneMatch(commit -> commit.summary().commandTag().startsWith("INSERT"));
    cluster.close();
    cluster.restartNodes();
    client = cluster.connect(1);
    assertThat(client.execute("INSERT INTO t VALUES (0, %d, '', 0)".formatted(CUSTOMER))).isZero();
    assertThat(client.query("SELECT count(*), max(customer) FROM t")).isEqualTo("19996 20000");
    assertThat(client.query("SELECT v FROM other FOR VERSION AS OF " + otherVersion))
        .isEqualTo("1");
  }

  @Test
  void purgeKeepsRecentCommitsOfDefinitions() {
    client.execute(
        "CREATE SCHEMA unrelated",
        "CREATE TABLE unrelated.items AS SELECT 1 AS id",
        "CREATE VIEW unrelated.listing AS TABLE unrelated.items",
        "GRANT SELECT ON unrelated.listing TO PUBLIC",
        "DROP VIEW unrelated.listing");
    String query =
        "SELECT command FROM system.commits WHERE command ~ 'SCHEMA|VIEW|GRANT|SELECT 1' ORDER BY sequence";
    List<String> commands = client.queryRows(query);

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");

    assertThat(client.queryRows(query)).hasSizeGreaterThanOrEqualTo(5).isEqualTo(commands);
  }

  @Test
  void purgeKeepsRecentCommitsOfOtherTablesUntilTheirOwnPurge() {
    String query =
        "SELECT command FROM system.commits WHERE command ~ '^(INSERT|UPDATE)' ORDER BY sequence";
    client.execute(
        "CREATE TABLE later (customer bigint) WITH (erase_key = 'customer')",
        "INSERT INTO later VALUES (1), (2), (3)",
        "BEGIN; INSERT INTO other VALUES (3); INSERT INTO t VALUES (1, 1, '', 0); COMMIT");
    long mixedSequence =
        client.queryLong(
            "SELECT max(sequence) FROM system.commits WHERE row_count > 0 OR command = 'COMMIT'");

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");

    assertThat(client.queryRows(query)).containsExactly("UPDATE 1", "INSERT 0 3");
    assertThat(
            client.queryRows(
                "SELECT command FROM system.commits WHERE sequence = " + mixedSequence))
        .isEmpty();

    client.execute("ERASE FROM later WHERE customer = 1", "OPTIMIZE later PURGE", "VACUUM later");

    assertThat(client.queryRows(query)).containsExactly("UPDATE 1");
  }

  /** Without a collection of the warehouse, the parts stay for the history of the other table. */
  @ParameterizedTest
  @ValueSource(strings = {"VACUUM t", "VACUUM RETAIN '0 seconds'"})
  @ExtendWith(DividedCheckpoints.class)
  void purgeLeavesNoTraceInCheckpointPartsThatArriveEarlyOrLate(String vacuum) throws IOException {
    CommitLog log = StoreAudit.openLog(cluster.store);
    Snapshot early = log.getLatest();
    log.getLogStore().writeCheckpoint(early);
    client.execute(
        "INSERT INTO t VALUES (-1, %d, '%s', 1)".formatted(CUSTOMER, NAME),
        "UPDATE other SET v = 3");
    Snapshot late = log.readToTail();
    assertThat(findTraces()).anyMatch(name -> name.startsWith(CheckpointParts.PREFIX));

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", vacuum);

    assertPurgedWithoutTrace();
    new CheckpointParts(log.getEnvironment()).writeParts(late);
    cluster
        .getCommits()
        .getMaintenance()
        .createSweeper()
        .sweepTables(Set.of(getTable().getDefinition().id()), false);
    assertThat(findTraces()).isEmpty();
    cluster.close();
    cluster.restartNodes();
    client = cluster.connect(1);
    assertThat(client.query("SELECT count(*), max(customer) FROM t")).isEqualTo("19996 20000");
    if (vacuum.equals("VACUUM t")) {
      assertThat(client.query("SELECT v FROM other FOR VERSION AS OF " + early.getSequence()))
          .isEqualTo("2");
    }
  }

  /** The ERASE empties one input, so the rewrite's inputs alone would not stop it. */
  @Test
  void rewriteThatBeganBeforeEraseCannotBringRowsBackAfterPurge() throws IOException {
    client.execute("DELETE FROM t WHERE id % 5000 = 1", "OPTIMIZE t PURGE");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".map"));
    CompletableFuture<String> compaction = cluster.connect(1).startExecution("OPTIMIZE t");
    pause.awaitCall();
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE");
    pause.resume();
    assertThat(compaction.join()).isEqualTo(SUCCESS);
    client.execute("VACUUM");
    assertThat(findTraces()).isEmpty();
  }

  /** The first index is committed, and the second is written but not committed before the purge. */
  @Test
  void purgeLeavesNoKeyInSpanningIndexes() throws IOException {
    String insert =
        "INSERT INTO t SELECT n, CASE WHEN n < 3 THEN %d ELSE n END, '', n %% 8 FROM generate_series(1, 80) n"
            .formatted(CUSTOMER);
    client.execute("ALTER TABLE t SET (spanning_index_min_files = 4)", insert);
    SpanningIndexTest.waitUntilCovered(client);
    assertThat(String.join(" ", findTraces())).contains(".span");
    Pause pause = cluster.pauseNextCall(call -> call.writes(".span"));
    client.execute(insert);
    pause.awaitCall();

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE");
    pause.resume();
    // A table has one indexing job at a time, so an index of later files proves that this one
    // ended.
    client.execute("INSERT INTO t SELECT n, n, '', n FROM generate_series(0, 7) n");
    SpanningIndexTest.waitUntilCovered(client);
    client.execute("VACUUM t");

    assertPurgedWithoutTrace();
  }

  /** The erased key is no bound, and its encoding hides it from a search for bytes. */
  @Test
  void purgeLeavesNoTraceOfInlineFile() throws IOException {
    client.execute(
        "DROP TABLE t",
        "VACUUM DROPPED",
        "CREATE TABLE t (customer bigint) WITH (erase_key = 'customer')",
        "INSERT INTO t SELECT %d + n FROM generate_series(-500, 500) n".formatted(CUSTOMER));
    CommitLog log = StoreAudit.openLog(cluster.store);
    log.getLogStore().writeCheckpoint(log.getLatest());
    String slotName = StoreAudit.getSlotName(cluster.store, log.getLatest().getSequence());
    assertThat(ERASED_VALUES.occurInBytes(cluster.store.getExisting(slotName))).isFalse();
    assertThat(findTraces())
        .contains(
            slotName, LogStore.CHECKPOINT_PREFIX + LogStore.pad(log.getLatest().getSequence()));

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    assertThat(client.queryLong("SELECT count(*) FROM t")).isEqualTo(1000);
    assertThat(findTraces()).isEmpty();
  }

  /** The version of the REWRITTEN step is the first without the old index. */
  @Test
  void purgeReplacesSpanningIndexBeforeItDropsIt() throws IOException {
    client.execute(
        "ALTER TABLE t SET (spanning_index_min_files = 4)",
        "INSERT INTO t SELECT n, CASE WHEN n < 6 THEN %d ELSE n END, '', n %% 8 FROM generate_series(1, 80) n"
            .formatted(CUSTOMER));
    SpanningIndexTest.waitUntilCovered(client);
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE");
    long purgeSequence =
        client.queryLong("SELECT max(sequence) FROM system.commits WHERE command = 'PURGE'");

    TableState table =
        requireNonNull(
            StoreAudit.openLog(cluster.store).loadSnapshot(purgeSequence).findTable("public", "t"));
    assertThat(table.getFiles()).hasSizeGreaterThan(7);
    assertThat(table.listUncoveredFiles()).isEmpty();
    assertThat(client.query("SELECT count(*) FROM t WHERE customer IN (9, 11)"))
        .isEqualTo(client.query("SELECT count(*) FROM t WHERE customer + 0 IN (9, 11)"));
    client.execute("VACUUM t");
    assertPurgedWithoutTrace();
  }

  @Test
  void queryThatReadFileBeforePurgeLeavesNothingInMemory() throws IOException {
    client.execute(
        "CREATE TABLE small WITH (erase_key = 'id', auto_compaction = false) AS SELECT generate_series(1, 2) AS id",
        "ERASE FROM small WHERE id = 1");
    String objectName =
        client.query("SELECT object_name FROM system.files WHERE table_name = 'small'");
    cluster.close();
    cluster.restartNodes();
    client = cluster.connect(0);
    byte[] content = cluster.store.getExisting(objectName);
    CompletableFuture<Void> read = new CompletableFuture<>();
    CompletableFuture<Void> purged = new CompletableFuture<>();
    cluster.setInterceptor(
        call -> {
          if (call.objectName().equals(objectName) && !call.methodName().equals("delete")) {
            read.complete(null);
            purged.join();
          }
          return call.action().call();
        });
    CompletableFuture<String> query =
        cluster
            .connect(1)
            .startExecution("SELECT sum(id) FROM generate_series(1, 100) n JOIN small ON id = n");
    read.orTimeout(1, TimeUnit.MINUTES).join();

    client.execute("TRUNCATE small", "OPTIMIZE small PURGE", "VACUUM small");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    String cacheQuery = "SELECT sum(cache_bytes) FROM system.nodes";
    long expectedBytes = client.queryLong(cacheQuery);
    // The read and all of its hedges now get the replies that they would have got before the purge.
    cluster.store.put(objectName, List.of(ByteBuffer.wrap(content)));
    purged.complete(null);

    assertThat(query.join()).isEqualTo(SUCCESS);
    assertThat(client.queryLong(cacheQuery)).isEqualTo(expectedBytes);
  }

  @Test
  void purgeIsNotReportedWhileNodeKeepsItsCaches() throws IOException {
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE");
    cluster.killNode("worker-0");
    client.execute("VACUUM t");
    assertThat(client.query("SELECT state, purged_at FROM system.erasures"))
        .isEqualTo("residual null");
    assertThat(client.query("SELECT kind, location FROM system.residual_copies"))
        .isEqualTo("local_directory " + cluster.getAddress("worker-0"));
    cluster.restartNodes();
    client.execute("VACUUM t");
    assertPurgedWithoutTrace();
  }

  @Test
  void workerThatMissedPurgeEvictsWhenItReturns() throws IOException {
    client.execute(
        "SELECT max(name), max(customer) FROM t",
        "ERASE FROM t WHERE customer = " + CUSTOMER,
        "OPTIMIZE t PURGE");
    IntStream.range(0, InProcessCluster.WORKER_COUNT)
        .forEach(index -> cluster.killNode("worker-" + index));
    cluster.restartCoordinators();
    client = cluster.connect(0);
    client.execute("VACUUM t");
    assertThat(client.query("SELECT state, purged_at FROM system.erasures"))
        .isEqualTo("residual null");
    assertThat(client.query("SELECT kind, location FROM system.residual_copies").split(", ", -1))
        .hasSize(InProcessCluster.WORKER_COUNT)
        .contains("local_directory " + cluster.getAddress("worker-0"));
    List<String> traces = findTraces();
    assertThat(traces).isNotEmpty().allMatch(trace -> trace.contains("worker-"));

    cluster.restartNodes();

    Concurrency.waitUntil(
        "the workers have deleted " + traces,
        () -> traces.stream().map(Path::of).noneMatch(Files::exists));
    assertThat(findTraces()).isEmpty();
    client.execute("VACUUM t");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
  }

  @Test
  void purgeWaitsForRetiredNodeUntilItIsForgotten() throws IOException {
    Path store = directory.resolve("store");
    try (InProcessCluster onDirectory =
        new InProcessCluster(directory.resolve("nodes"), new DirectoryObjectStore(store))) {
      IntStream.range(0, InProcessCluster.WORKER_COUNT)
          .forEach(index -> onDirectory.killNode("worker-" + index));
      onDirectory.restartCoordinators();
      SqlClient session = onDirectory.connect(0);
      session.execute(
          "CREATE TABLE t WITH (erase_key = 'id') AS SELECT 1 AS id",
          "ERASE FROM t WHERE id = 1",
          "OPTIMIZE t PURGE");

      for (int index = 0; index < InProcessCluster.WORKER_COUNT; index++) {
        session.execute("VACUUM t");
        assertThat(session.query("SELECT state FROM system.erasures")).isEqualTo("residual");
        String address = onDirectory.getAddress("worker-" + index).toString();
        assertThat(
                WharfCommand.createCommandLine()
                    .execute("forget-node", address, "--store", store.toString()))
            .isZero();
      }
      onDirectory
          .getPurger()
          .purgeIfDue(System.currentTimeMillis() + Duration.ofHours(1).toMillis());

      Concurrency.waitUntil(
          "the batch is purged",
          () -> session.query("SELECT state FROM system.erasures").equals("purged"));
    }
  }

  /** Each list of statements removes the adopted file from its table in another way. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "ERASE FROM a WHERE id = 1; OPTIMIZE a PURGE",
        "ERASE FROM a WHERE id IN (1, 2); OPTIMIZE a PURGE",
        "DELETE FROM a WHERE id = 2; OPTIMIZE a PURGE; ERASE FROM a WHERE id = 1; OPTIMIZE a PURGE",
        "TRUNCATE a; ERASE FROM a WHERE id = 1; OPTIMIZE a PURGE",
        "ERASE FROM a WHERE id = 1; BEGIN; SET LOCAL wharf.ignore_erasures = on; DROP TABLE a; COMMIT"
      })
  void purgeIsNotReportedWhileAdoptedOriginalExists(String statements, @TempDir Path lake)
      throws IOException {
    Path original = lake.resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT * FROM range(1, 3) r(id)) TO '%s'".formatted(original));
    }
    client.execute(
        "CREATE TABLE a (id bigint) WITH (erase_key = 'id')",
        "ALTER TABLE a ADD FILES '%s'".formatted(original));
    client.execute(statements.split("; "));
    client.execute("VACUUM RETAIN '0 seconds'", "VACUUM RETAIN '0 seconds'");
    cluster.restartCoordinators();
    client = cluster.connect(0);
    long lateMillis = System.currentTimeMillis() + Duration.ofDays(31).toMillis();

    assertThat(client.query("SELECT state, purged_at FROM system.erasures"))
        .isEqualTo("residual null");
    assertThat(client.query("SELECT table_name, kind, location FROM system.residual_copies"))
        .isEqualTo("a adopted_file " + original);
    assertThat(cluster.getPurger().countOverdueBatches(lateMillis)).isOne();

    Files.delete(original);
    Concurrency.waitUntil(
        "all workers have joined",
        () ->
            client.queryLong("SELECT count(*) FROM system.nodes WHERE role = 'worker'")
                == InProcessCluster.WORKER_COUNT);
    cluster.killNode("worker-0");
    client.execute("VACUUM");
    assertThat(client.query("SELECT kind, location FROM system.residual_copies"))
        .as("a statement may have cached the original since the first eviction")
        .isEqualTo("local_directory " + cluster.getAddress("worker-0"));
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("residual");
    cluster.restartNodes();
    client.execute("VACUUM");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    assertThat(client.query("SELECT * FROM system.residual_copies")).isEmpty();
    assertThat(cluster.getPurger().countOverdueBatches(lateMillis)).isZero();
  }

  @Test
  void damagedTableStopsOnlyItsOwnPurgeAndCountsAsOverdue() throws IOException {
    for (int index = 0; index < 4; index++) {
      client.execute(
          "CREATE TABLE healthy%d WITH (erase_key = 'id') AS SELECT generate_series(1, 9) id"
              .formatted(index),
          "ERASE FROM healthy%d WHERE id = 1".formatted(index));
    }
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER);
    cluster.close();
    cluster.store.delete(getTable().getFiles().getFirst().file().objectName());
    for (LocalDirectoryId retired : LocalDirectoryId.listRegistered(cluster.store)) {
      cluster.store.delete(retired.getObjectName());
    }
    cluster = new InProcessCluster(directory.resolve("restarted"), cluster.store);
    client = cluster.connect(0);
    Purger purger = cluster.getPurger();
    long nowMillis = System.currentTimeMillis();

    purger.purgeIfDue(nowMillis + Duration.ofDays(22).toMillis());
    purger.purgeIfDue(nowMillis + Duration.ofDays(30).toMillis());

    assertThat(
            client.query(
                "SELECT state, count(*), max(table_name) FROM system.erasures GROUP BY 1 ORDER BY 1"))
        .isEqualTo("closed 1 t, purged 4 healthy3");
    assertThat(purger.countOverdueBatches(nowMillis + Duration.ofDays(29).toMillis())).isZero();
    assertThat(purger.countOverdueBatches(nowMillis + Duration.ofDays(31).toMillis())).isOne();
  }

  @Test
  void damagedPartitionDelaysNeitherPurgeNorCompactionOfOthers() throws IOException {
    List<String> damagedNames =
        getTable().getFiles().stream().map(version -> version.file().objectName()).toList();
    client.execute(
        "INSERT INTO t SELECT n, n % 2, '', 1 + n / 2 FROM generate_series(0, 7) n",
        "DELETE FROM t WHERE id = 9", "ERASE FROM t WHERE customer = 0");
    cluster.close();
    for (String name : damagedNames) {
      cluster.store.delete(name);
    }
    cluster = new InProcessCluster(directory.resolve("restarted"), cluster.store);
    client = cluster.connect(0);

    assertThat(client.tryExecute("OPTIMIZE t PURGE")).isEqualTo("58P01");
    assertThat(getTable().listFilesWithErasedRows(Long.MAX_VALUE))
        .singleElement()
        .matches(version -> damagedNames.contains(version.file().objectName()));

    AtomicInteger readCount = new AtomicInteger();
    cluster.setInterceptor(
        call -> {
          if (damagedNames.contains(call.objectName())) {
            readCount.incrementAndGet();
          }
          return call.action().call();
        });

    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();

    long lateMillis = snapshot.getTimestampMillis() + Duration.ofDays(31).toMillis();
    Compactor compactor = cluster.getCompactor();
    compactor.compactTable(getTable(), 0, () -> lateMillis);
    assertThat(readCount.getAndSet(0)).isPositive();

    client.execute(
        "INSERT INTO t VALUES (-3, 1, '', 9), (-4, 1, '', 9)",
        "DELETE FROM t WHERE part = 9 AND id = -3");
    compactor.compactTable(getTable(), 0, () -> lateMillis + 1000);
    assertThat(readCount).as("reads of the partition that is backing off").hasValue(0);
    assertThat(getTable().listFilesToPurge(lateMillis))
        .singleElement()
        .matches(version -> damagedNames.contains(version.file().objectName()));

    compactor.compactTable(getTable(), 0, () -> lateMillis + 3000);
    assertThat(readCount).hasPositiveValue();
  }

  @Test
  void purgeReleasesBoundsThatTheCatalogPublished() {
    RestCatalog catalog = new RestCatalog(cluster.getCommits(), cluster.store, "/store/");
    catalog.handleRequest(
        "GET", List.of("v1", "namespaces", "public", "tables", "t"), null, "wharf");
    List<WeakReference<DataFile>> files =
        cluster.getCommits().getFreshSnapshot().findTable("public", "t").getFiles().stream()
            .map(version -> new WeakReference<>(version.file()))
            .toList();

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");

    try {
      Concurrency.waitUntil(
          "the descriptors of the purged files are unreachable",
          () -> {
            System.gc();
            return files.stream().allMatch(file -> file.refersTo(null));
          });
    } finally {
      Reference.reachabilityFence(catalog);
    }
  }

  @Test
  void purgeDeletesWriteThatWasJustAbandoned() throws IOException {
    Path store = directory.resolve("store");
    try (InProcessCluster onDirectory =
        new InProcessCluster(directory.resolve("nodes"), new DirectoryObjectStore(store))) {
      Path abandoned = Files.writeString(store.resolve(".temporary/abandoned"), NAME);
      onDirectory
          .connect(0)
          .execute(
              "CREATE TABLE t WITH (erase_key = 'id') AS SELECT 1 AS id",
              "ERASE FROM t WHERE id = 1",
              "OPTIMIZE t PURGE",
              "VACUUM t");
      assertThat(abandoned).doesNotExist();
    }
  }

  @Test
  void purgeDeletesFilesThatOtherEnginesLeftUnderTableLocation() throws IOException {
    long tableId = getTable().getDefinition().id();
    for (String location : List.of("data/" + tableId, PublicationLease.getLocation(tableId))) {
      cluster.store.put(
          location + "/data/copy.csv", List.of(ByteBuffer.wrap(NAME.getBytes(UTF_8))));
    }

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");

    assertPurgedWithoutTrace();
  }

  @Test
  void purgeKeepsOtherEnginesFilesOfTableThatAdoptedSameOriginal(@TempDir Path lake)
      throws IOException {
    Path original = lake.resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT * FROM range(1, 3) r(id)) TO '%s'".formatted(original));
    }
    client.execute(
        "CREATE TABLE a (id bigint) WITH (erase_key = 'id')",
        "CREATE TABLE b (id bigint)",
        "ALTER TABLE a ADD FILES '%s'".formatted(original),
        "ALTER TABLE b ADD FILES '%s'".formatted(original),
        "TRUNCATE b",
        "ERASE FROM a WHERE id = 1",
        "OPTIMIZE a PURGE");
    TableState table =
        requireNonNull(cluster.getCommits().getFreshSnapshot().findTable("public", "b"));
    String name = PublicationLease.getLocation(table.getDefinition().id()) + "/data/export.csv";
    cluster.store.put(name, List.of());
    Files.delete(original);

    client.execute("VACUUM a");

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    assertThat(cluster.store.get(name)).isNotNull();
  }

  @Test
  void purgeIsNotReportedWhileStoreKeepsNoncurrentVersions() {
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE");
    cluster.setInterceptor(
        call -> {
          if (call.methodName().equals("deleteNoncurrentVersions")) {
            throw new IOException("access denied");
          }
          return call.action().call();
        });

    assertThat(client.tryExecute("VACUUM t")).isEqualTo("58030");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("rewritten");
  }

  @Test
  void droppedTableLeavesCachesAndOtherTablesStay() {
    client.execute(
        "CREATE TABLE large WITH (auto_compaction = false) AS SELECT md5(n::text) AS v FROM generate_series(1, 200000) n",
        "SELECT max(name) FROM t",
        "SELECT max(v) FROM large");
    List<String> keptPrefixes = listCachedPrefixes("t");
    List<String> droppedPrefixes = listCachedPrefixes("large");
    assertThat(keptPrefixes).isNotEmpty();
    assertThat(droppedPrefixes).isNotEmpty();

    client.execute("DROP TABLE large");

    Concurrency.waitUntil(
        "the nodes have deleted the cache files with the prefixes " + droppedPrefixes,
        () -> Collections.disjoint(listCachedPrefixes(), droppedPrefixes));
    assertThat(listCachedPrefixes()).containsAll(keptPrefixes);
  }

  @Test
  void rewrittenFilesLeaveCachesAndTheirSuccessorsStay() {
    client.execute(
        "CREATE TABLE large WITH (auto_compaction = false) AS SELECT md5(n::text) AS v FROM generate_series(1, 200000) n",
        "DELETE FROM large WHERE v < '01'",
        "SELECT max(v) FROM large");
    List<String> inputPrefixes = listCachedPrefixes("large");
    client.execute("OPTIMIZE large", "SELECT max(v) FROM large");
    List<String> outputPrefixes = listCachedPrefixes("large");
    assertThat(inputPrefixes).isNotEmpty();
    assertThat(outputPrefixes).isNotEmpty();

    Concurrency.waitUntil(
        "the nodes have deleted the cache files with the prefixes " + inputPrefixes,
        () -> Collections.disjoint(listCachedPrefixes(), inputPrefixes));
    assertThat(listCachedPrefixes()).containsAll(outputPrefixes);
  }

  private List<String> listCachedPrefixes(String table) {
    String objectNames =
        client.query(
            "SELECT string_agg(object_name, ',') FROM system.files WHERE table_name = '%s'"
                .formatted(table));
    return Stream.of(objectNames.split(",", -1))
        .map(name -> "%016x".formatted(DiskCache.hashObjectName(name)))
        .filter(listCachedPrefixes()::contains)
        .toList();
  }

  /**
   * Nodes add and merge an object's cache files in the background, but their prefix is constant.
   */
  private List<String> listCachedPrefixes() {
    return Stream.of(directory.toFile().listFiles())
        .flatMap(nodeDirectory -> Stream.ofNullable(new File(nodeDirectory, "cache").list()))
        .flatMap(Stream::of)
        .filter(name -> name.endsWith(".extent"))
        .map(name -> name.substring(0, name.indexOf('-')))
        .toList();
  }

  private TableState getTable() throws IOException {
    return requireNonNull(StoreAudit.openLog(cluster.store).getLatest().findTable("public", "t"));
  }

  private void purgeAtDeadline() {
    Purger purger = cluster.getPurger();
    long nowMillis = System.currentTimeMillis();
    purger.purgeIfDue(nowMillis + Duration.ofDays(20).toMillis());
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("open");
    purger.purgeIfDue(nowMillis + Duration.ofDays(22).toMillis());
    client.execute("VACUUM t");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("rewritten");
    purger.purgeIfDue(nowMillis + Duration.ofDays(30).minusHours(2).toMillis());
  }

  /**
   * Returns the objects and local files that hold an erased value, or derive from a deleted file.
   */
  private List<String> findTraces() throws IOException {
    List<String> names = cluster.store.list("").stream().map(ObjectStore.ObjectInfo::name).toList();
    List<String> traces = new ArrayList<>();
    Set<String> cachePrefixes = new HashSet<>();
    for (String name : names) {
      byte[] content = requireNonNull(cluster.store.get(name));
      if (ERASED_VALUES.occurInObject(name, content)
          || (name.endsWith(".span") && mayIndexValue(name))
          || (name.endsWith(".index") && !names.contains(name.replace(".index", ".parquet")))) {
        traces.add(name);
      } else {
        cachePrefixes.add(HexFormat.of().toHexDigits(DiskCache.hashObjectName(name)));
      }
    }
    try (Stream<Path> files = Files.walk(directory)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (directory.relativize(file).toString().matches(".*/(audit|statements)-.*")) {
          try {
            if (ERASED_VALUES.occurInBytes(Files.readAllBytes(file))) {
              traces.add(file.toString());
            }
          } catch (NoSuchFileException _) {
            // A flush has moved these rows of the history to the store.
          }
          continue;
        }
        // A cached range cannot be decoded by itself, so it must be part of a clean object.
        if (ERASED_VALUES.occurInBytes(Files.readAllBytes(file))
            || (!file.endsWith("log-position")
                && !file.endsWith("incarnation.lock")
                && !file.endsWith(".wharf-node")
                && cachePrefixes.stream().noneMatch(file.getFileName().toString()::startsWith))) {
          traces.add(file.toString());
        }
      }
    }
    return traces;
  }

  /** A part cannot be decoded without its descriptor, so one that no live index names counts. */
  private boolean mayIndexValue(String partName) throws IOException {
    TableState table =
        requireNonNull(StoreAudit.openLog(cluster.store).getLatest().findTable("public", "t"));
    for (SpanningIndex index : table.getSpanningIndexes()) {
      if (index.parts().stream().anyMatch(part -> part.objectName().equals(partName))) {
        long hash = SpanningIndex.hashKey(index.fieldIds().getFirst(), CUSTOMER);
        List<Integer> ordinals = new ArrayList<>();
        new SpanningIndexReader(cluster.store, index)
            .readEntries(hash, hash + 1, (_, ordinal) -> ordinals.add(ordinal));
        return !ordinals.isEmpty();
      }
    }
    return true;
  }

  @Test
  void restoredWarehouseStillWaitsForAbsentNodes() throws IOException {
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE");
    cluster.store.put(
        LocalDirectoryId.of(NodeAddress.parse("127.0.0.1:1"), directory).getObjectName(),
        List.of());
    client.execute("VACUUM t");
    ObjectStore backup = new MemoryObjectStore();
    ObjectStore restored = new MemoryObjectStore();
    Backup.run(cluster.store, backup, false);
    Restore.run(backup, restored, cluster.store, false);

    try (InProcessCluster copy = new InProcessCluster(directory.resolve("copy"), restored)) {
      SqlClient session = copy.connect(0);
      session.execute("VACUUM t");
      assertThat(session.query("SELECT state FROM system.erasures")).isEqualTo("residual");
    }
  }

  @Test
  void backupUpdateDeletesNoncurrentVersions() throws IOException {
    List<String> prefixes = new ArrayList<>();
    ObjectStore backup =
        new ForwardingObjectStore(new MemoryObjectStore()) {
          @Override
          public void deleteNoncurrentVersions(String prefix) {
            prefixes.add(prefix);
          }
        };
    Backup.run(cluster.store, backup, false);
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");
    prefixes.clear();

    Backup.run(cluster.store, backup, true);

    assertThat(prefixes).contains("data/", "backup/");
  }

  @Test
  void purgeDeletesFilesOfDisabledDiskCache() throws IOException {
    client.execute("SELECT max(name), max(customer) FROM t");
    cluster.close();
    assertThat(String.join(" ", findTraces())).contains(".extent");
    for (LocalDirectoryId previous : LocalDirectoryId.listRegistered(cluster.store)) {
      cluster.store.delete(previous.getObjectName());
    }
    cluster = new InProcessCluster(directory, cluster.store);
    client = cluster.connect(0);

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");

    assertPurgedWithoutTrace();
  }

  /** Not even a superuser can delete a directory that is not empty. */
  @Test
  void purgeIsNotReportedWhileCacheFileCannotBeDeleted() throws IOException {
    client.execute("SELECT max(name), max(customer) FROM t");
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE");
    Path cacheFile =
        directory.resolve(
            "worker-0/cache/0000000000000001-0000000000000001-0000000000000000-00000001.extent");
    Path content = Files.writeString(Files.createDirectory(cacheFile).resolve("content"), NAME);

    assertThat(client.tryExecute("VACUUM t")).isEqualTo("58030");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("rewritten");

    Files.delete(content);
    client.execute("VACUUM t");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE t; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t RENAME TO old; ALTER TABLE u RENAME TO t; DROP TABLE old"
      })
  void purgeDeletesHistoryOfDroppedTableOfItsName(String swap) throws IOException {
    client.execute("CREATE TABLE u (LIKE t INCLUDING ALL)", "INSERT INTO u TABLE t");
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    client.execute(swap.split("; "));
    client.execute("DROP TABLE other");
    CommitLog log = StoreAudit.openLog(cluster.store);
    log.getLogStore().writeCheckpoint(log.getLatest());
    cluster.close();
    cluster.restartNodes();
    client = cluster.connect(0);

    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("residual");
    client.execute("SET wharf.ignore_erasures = on");
    assertThat(client.query("SELECT v FROM other FOR VERSION AS OF " + version)).isEqualTo("2");
    client.execute("VACUUM DROPPED");

    assertPurgedWithoutTrace();
  }

  @Test
  void automaticPurgeOfDomainLeavesNoTraceInAnyMember() throws IOException {
    client.execute(
        "CREATE ERASE DOMAIN d AS bigint",
        "ALTER TABLE t SET (erase_domain = 'd')",
        "CREATE TABLE inherited AS TABLE t",
        "CREATE TABLE late WITH (erase_domain = '') AS TABLE t",
        "ERASE FROM DOMAIN d WHERE VALUE = %s REQUEST 'R-1'".formatted(CUSTOMER),
        "ALTER TABLE late SET (erase_key = 'customer', erase_domain = 'd')");
    assertThat(findTraces()).isNotEmpty();
    long nowMillis = System.currentTimeMillis();

    cluster.getPurger().purgeIfDue(nowMillis + Duration.ofDays(22).toMillis());
    cluster.getPurger().purgeIfDue(nowMillis + Duration.ofDays(30).minusHours(2).toMillis());

    assertThat(
            client.query(
                "SELECT request_id, table_name, state FROM system.erasure_requests ORDER BY 2"))
        .isEqualTo("R-1 inherited purged, R-1 t purged");
    assertThat(findTraces()).isEmpty();
  }

  @Test
  void purgeMeetsDeadlineThatWasLoweredAfterRewrite() {
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER);
    long nowMillis = System.currentTimeMillis();
    cluster.getPurger().purgeIfDue(nowMillis + Duration.ofDays(22).toMillis());
    client.execute("ALTER TABLE t SET (purge_deadline_days = 24)");

    cluster.getPurger().purgeIfDue(nowMillis + Duration.ofDays(24).minusHours(2).toMillis());

    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
  }

  @Test
  void olderReservationDelaysPurgeOnlyUntilDeadline() {
    CommitService commits = cluster.getCommits();
    Snapshot snapshot = commits.getFreshSnapshot();
    long otherId = snapshot.findTable("public", "other").getDefinition().id();
    try (ReservationLease _ =
        commits.reserve(
            new Reservation(
                UUID.randomUUID(), snapshot.getSequence(), List.of(otherId), List.of(), false),
            Set.of(),
            Duration.ZERO,
            () -> {})) {
      client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");
      assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("rewritten");

      cluster
          .getPurger()
          .purgeIfDue(System.currentTimeMillis() + Duration.ofDays(30).minusHours(2).toMillis());

      assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    }
  }

  @Test
  void removesObjectsThatArriveAfterPurge() throws IOException {
    client.execute(
        "INSERT INTO t SELECT -n, %d, '%s', n FROM generate_series(1, 400) n"
            .formatted(CUSTOMER, NAME));
    CommitLog log = StoreAudit.openLog(cluster.store);
    log.getLogStore().writeCheckpoint(log.getLatest());
    Map<String, byte[]> contents = new HashMap<>();
    for (String name : findTraces()) {
      if (name.startsWith("data/") || name.startsWith("checkpoints/")) {
        contents.put(name, cluster.store.get(name));
      }
    }
    assertThat(String.join(" ", contents.keySet()))
        .contains("checkpoints/", ".parquet", ".manifest");
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");

    for (Map.Entry<String, byte[]> object : contents.entrySet()) {
      cluster.store.put(object.getKey(), List.of(ByteBuffer.wrap(object.getValue())));
    }

    Concurrency.waitUntil(
        "the late objects are deleted or redacted",
        () ->
            contents.entrySet().stream()
                .noneMatch(object -> hasContent(object.getKey(), object.getValue())));
    assertThat(findTraces()).isEmpty();
  }

  private boolean hasContent(String name, byte[] content) {
    try {
      return Arrays.equals(cluster.store.get(name), content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void retriedPurgeRedactsCheckpointThatFollowedFirstAttempt() throws IOException {
    CommitLog log = StoreAudit.openLog(cluster.store);
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE");
    cluster.failListingOfNodes();
    assertThat(client.tryExecute("VACUUM t")).isEqualTo("58030");
    cluster.removeInterceptor();
    log.getLogStore().writeCheckpoint(log.getLatest());

    client.execute("VACUUM t");

    assertPurgedWithoutTrace();
  }

  @Test
  void purgeRedactsVerifiedBoundsAndLocationsOfAdoptedFiles(@TempDir Path lake) throws IOException {
    Path original = Files.createDirectory(lake.resolve("name=" + NAME)).resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT %d AS customer) TO '%s'".formatted(CUSTOMER, original));
    }
    String addFiles = "ALTER TABLE t ADD FILES '%s/'".formatted(lake);
    client.execute(
        "DROP TABLE t",
        "VACUUM DROPPED",
        "CREATE TABLE t (customer bigint, name text) WITH (erase_key = 'customer', partitioning = 'name')",
        addFiles);
    CommitService commits = cluster.getCommits();
    MaintenanceCommits.tryCommit(
        commits,
        commits.getFreshSnapshot(),
        "VERIFY",
        new Change.RecordVerification(
            getTable().getDefinition().id(), List.of(getTable().getFiles().getFirst().file())));
    client.execute("ERASE FROM t WHERE customer = " + CUSTOMER, "OPTIMIZE t PURGE", "VACUUM t");
    CommitLog log = StoreAudit.openLog(cluster.store);
    assertThat(
            log.getLatest()
                .getResidualCopies()
                .getSequences(getTable().getDefinition().id())
                .keySet())
        .extracting(ResidualCopy::location)
        .containsExactly(original.toString());
    log.getLogStore().writeCheckpoint(log.getLatest());
    byte[] content = Files.readAllBytes(original);
    Files.delete(original);

    client.execute("VACUUM t");

    assertPurgedWithoutTrace();
    for (long sequence : log.getLogStore().listCheckpoints()) {
      cluster.store.delete(LogStore.CHECKPOINT_PREFIX + LogStore.pad(sequence));
    }
    cluster.close();
    cluster.restartNodes();
    client = cluster.connect(0);
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    Files.write(original, content);
    assertThat(client.execute(addFiles))
        .as("the rows of a location that was adopted before")
        .isZero();
  }

  /** The erased table has been replaced, and each of its successors has inherited the location. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void purgeRedactsLocationThatRebuiltTablesList(int rebuildCount, @TempDir Path lake)
      throws IOException {
    Path original = Files.createDirectory(lake.resolve("name=" + NAME)).resolve("a.parquet");
    try (SqlClient duckDb = new SqlClient("jdbc:duckdb:")) {
      duckDb.execute("COPY (SELECT %d AS customer) TO '%s'".formatted(CUSTOMER, original));
    }
    client.execute(
        "DROP TABLE t",
        "VACUUM DROPPED",
        "CREATE TABLE t (customer bigint, name text) WITH (erase_key = 'customer', partitioning = 'name')",
        "ALTER TABLE t ADD FILES '%s/'".formatted(lake),
        "ERASE FROM t WHERE customer = " + CUSTOMER);
    for (int index = 0; index < rebuildCount; index++) {
      client.execute(
          "CREATE TABLE u (LIKE t INCLUDING ALL)",
          "INSERT INTO u VALUES (1, 'other')",
          "BEGIN",
          "DROP TABLE t",
          "ALTER TABLE u RENAME TO t",
          "COMMIT");
    }
    CommitLog log = StoreAudit.openLog(cluster.store);
    Snapshot listed = log.getLatest();
    assertThat(listed.getResidualCopies().getSequences(getTable().getDefinition().id())).hasSize(1);
    log.getLogStore().writeCheckpoint(listed);
    Files.delete(original);

    client.execute("VACUUM");
    log.getLogStore().writeCheckpoint(log.readToTail());

    assertPurgedWithoutTrace();

    // A checkpoint that the store completes late.
    cluster.store.delete(LogStore.CHECKPOINT_PREFIX + LogStore.pad(listed.getSequence()));
    log.getLogStore().writeCheckpoint(listed);
    cluster
        .getCommits()
        .getMaintenance()
        .createSweeper()
        .sweepTables(listed.getErasures().keySet(), false);
    assertThat(findTraces()).isEmpty();
  }

  private void assertPurgedWithoutTrace() throws IOException {
    assertThat(client.query("SELECT state FROM system.erasures")).isEqualTo("purged");
    assertThat(findTraces()).isEmpty();
  }
}
