package io.wharf.tests.guarantees;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.storage.MemoryObjectStore;
import io.wharf.storage.ObjectNames;
import io.wharf.storage.ObjectStore;
import io.wharf.table.backup.Backup;
import io.wharf.table.backup.Restore;
import io.wharf.table.backup.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files of small writes are in the log, and have every guarantee of stored ones. */
class InlineFileTest extends InProcessClusterTest {
  private static final String ROWS = "SELECT id, v FROM t ORDER BY id";

  /** Compaction leaves a partition of one file alone, so each of these files stays inline. */
  @BeforeEach
  void createPartitionedTable() {
    first.execute("CREATE TABLE t (id integer, v text) WITH (partitioning = 'id')");
  }

  @Test
  void smallWritesAndTheirReadersRequestNoDataObject() throws IOException {
    Queue<String> calls = new ConcurrentLinkedQueue<>();
    cluster.setInterceptor(
        call -> {
          // The audit of an earlier purge lists objects.
          if (call.objectName().startsWith(ObjectNames.DATA_PREFIX)
              && !call.methodName().equals("list")) {
            calls.add(call.methodName() + " " + call.objectName());
          }
          return call.action().call();
        });
    first.execute("INSERT INTO t VALUES (1, 'a'), (2, 'b')");
    long version = queryNewestVersion();
    second.execute("UPDATE t SET v = 'c' WHERE id = 2");
    cluster.writeCheckpoint();
    first.execute(
        "MERGE INTO t USING (VALUES (3)) s (id) ON t.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id, 'd')");
    assertThat(second.query(ROWS)).isEqualTo("1 a, 2 c, 3 d");
    assertThat(queryFiles("count(*), bool_and(is_inline)")).isEqualTo("3 t");
    assertThat(calls).isEmpty();

    cluster.close();
    cluster.restartNodes();
    first = connect(0);
    assertThat(first.query(ROWS)).as("from a checkpoint and an entry").isEqualTo("1 a, 2 c, 3 d");
    assertThat(first.query("SELECT v FROM t FOR VERSION AS OF %d ORDER BY id".formatted(version)))
        .isEqualTo("a, b");
    assertThat(
            first.query(
                "SELECT v FROM table_changes('t', %d, %d) ORDER BY v"
                    .formatted(version, queryNewestVersion())))
        .isEqualTo("b, c, d");
    assertDurableResult(ROWS, "1 a, 2 c, 3 d");
    assertThat(queryFiles("bool_or(is_inline)")).as("after OPTIMIZE").isEqualTo("f");
  }

  @Test
  void validationFindsConflictInInlineFile() {
    first.execute("INSERT INTO t VALUES (1, 'a')");
    SqlClient disjoint = connect(0);
    disjoint.execute("BEGIN", "INSERT INTO t SELECT 8, count(*)::text FROM t WHERE v = 'n'");
    first.execute("BEGIN", "INSERT INTO t SELECT 9, count(*)::text FROM t WHERE v = 'm'");
    second.execute("INSERT INTO t VALUES (2, 'a'), (2, 'm'), (2, 'z')");
    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    disjoint.execute("COMMIT");
    assertDurableResult("SELECT id, count(*) FROM t GROUP BY id ORDER BY id", "1 1, 2 3, 8 1");
  }

  @Test
  void storesFilesBeyondTheLimitsOfStatementAndTransaction() {
    String insert =
        "INSERT INTO t SELECT %d, md5(n::text) || md5((-n)::text) || md5(n || 'a') FROM generate_series(1, %d) n";
    first.execute(
        insert.formatted(0, 4000), "INSERT INTO t SELECT -1, '' FROM generate_series(1, 5000)");
    assertThat(queryFiles("bool_or(is_inline)")).isEqualTo("f");
    first.execute("BEGIN");
    for (int id = 1; id <= 20; id++) {
      first.execute(insert.formatted(id, 1000));
    }
    first.execute("COMMIT");
    assertThat(Long.parseLong(queryFiles("sum(byte_size) FILTER (WHERE is_inline)")))
        .isBetween(192L << 10, 256L << 10);
    assertDurableResult("SELECT count(*), count(DISTINCT v) FROM t", "29000 4001");
  }

  @Test
  void compactionFlushesInlineFilesThatFillHalfOfTheLimit() {
    long limitBytes = Math.min(Runtime.getRuntime().maxMemory() / 64, 64 << 20);
    // Each statement adds one file of 100 KB to a partition of its own.
    int statementCount = (int) (limitBytes / 2 / 100_000) + 20;
    first.execute("ALTER TABLE t ADD payload bytea");
    for (int id = 0; id < statementCount; id++) {
      first.execute(
          "INSERT INTO t SELECT %d, '', decode(string_agg(md5(n::text), ''), 'hex') FROM generate_series(1, 6250) n"
              .formatted(id));
    }
    Concurrency.waitUntil(
        "less than half of the limit is inline",
        () ->
            Long.parseLong(queryFiles("coalesce(sum(byte_size) FILTER (WHERE is_inline), 0)"))
                <= limitBytes / 2);
    assertThat(first.queryLong("SELECT count(*) FROM system.compactions")).isPositive();
    assertDurableResult(
        "SELECT count(*), count(DISTINCT md5(payload)) FROM t", statementCount + " 1");
  }

  @Test
  void compactionFlushesOldInlineFile() {
    first.execute("INSERT INTO t VALUES (1, 'a')");
    assertThat(queryFiles("bool_and(is_inline)")).isEqualTo("t");
    for (int entryCount = 0; entryCount < 5000; entryCount++) {
      first.execute("COMMENT ON TABLE t IS '%d'".formatted(entryCount));
    }
    Concurrency.waitUntil("the file is stored", () -> queryFiles("bool_or(is_inline)").equals("f"));
    assertDurableResult(ROWS, "1 a");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ERASE FROM t WHERE id = 1; OPTIMIZE t PURGE; VACUUM t",
        "DELETE FROM t WHERE id = 1; VACUUM t RETAIN '0 seconds'",
        "DELETE FROM t WHERE id = 1; VACUUM RETAIN '0 seconds'",
        "DROP TABLE t; VACUUM DROPPED"
      })
  void removalOfHistoryLeavesNoRowInTheLog(String removal) throws IOException {
    if (removal.startsWith("ERASE")) {
      first.execute("ALTER TABLE t SET (erase_key = 'id')");
    }
    first.execute("CREATE TABLE other AS SELECT 'kept' AS v");
    // The second round follows a completed redaction.
    for (int round = 0; round < (removal.startsWith("DELETE") ? 2 : 1); round++) {
      // The value is too short to compress, and lies between the file's bounds.
      String secret = "m" + UUID.randomUUID().toString().substring(24);
      first.execute("INSERT INTO t VALUES (1, 'a'), (1, '%s'), (1, 'z')".formatted(secret));
      cluster.writeCheckpoint();
      assertThat(String.join(" ", listObjectsWith(secret))).contains("log/", "checkpoints/");
      first.execute(removal.split("; "));
      assertThat(listObjectsWith(secret)).isEmpty();
    }
    cluster.close();
    cluster.restartNodes();
    assertThat(connect(1).query("TABLE other")).isEqualTo("kept");
    assertThat(Verifier.verify(cluster.store, true).corruptions()).isEmpty();
  }

  @Test
  void backupHoldsInlineFilesAndRestoreRepeatsLaterErasures(@TempDir Path directory)
      throws IOException {
    first.execute(
        "ALTER TABLE t SET (erase_key = 'v')", "INSERT INTO t VALUES (1, 'a'), (2, 'b'), (2, 'c')");
    ObjectStore backup = new MemoryObjectStore();
    ObjectStore restored = new MemoryObjectStore();
    Backup.run(cluster.store, backup, false);
    first.execute("ERASE FROM t WHERE v = 'b'");
    Restore.run(backup, restored, cluster.store, false);
    try (InProcessCluster copy = new InProcessCluster(directory, restored)) {
      SqlClient client = copy.connect(0);
      client.execute("SET search_path = " + getSchemaName(), "INSERT INTO t VALUES (3, 'b')");
      assertThat(client.query(ROWS)).isEqualTo("1 a, 2 c");
      assertThat(Verifier.verify(restored, true).corruptions()).isEmpty();
      copy.reset();
    }
  }

  private long queryNewestVersion() {
    return first.queryLong("SELECT max(sequence) FROM system.commits");
  }

  private List<String> listObjectsWith(String text) throws IOException {
    List<String> names = new ArrayList<>();
    for (ObjectStore.ObjectInfo object : cluster.store.list("")) {
      if (new String(requireNonNull(cluster.store.get(object.name())), ISO_8859_1).contains(text)) {
        names.add(object.name());
      }
    }
    return names;
  }
}
