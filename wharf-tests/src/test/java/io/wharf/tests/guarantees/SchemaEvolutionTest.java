package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.statistics.Domain;
import io.wharf.table.TableState;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of columns and partitioning, which rewrite no file, and RESTORE of a dropped table. */
@ExtendWith(BucketedSmallWrites.class)
class SchemaEvolutionTest extends InProcessClusterTest {
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*), sum(id), sum(price), min(price), max(price), sum(constant), sum(ratio), max(code) FROM %s",
          "SELECT id FROM %s WHERE price = -0.25",
          "SELECT id FROM %s WHERE price IN (-1, 2, 1e20) ORDER BY id",
          "SELECT count(*) FROM %s WHERE price < -3 AND constant = -7",
          "SELECT count(*) FROM %s WHERE price IN (SELECT price FROM probes)",
          "SELECT price FROM %s WHERE id = 17",
          "SELECT price FROM %s WHERE price IS NOT NULL ORDER BY price DESC LIMIT 3",
          "SELECT constant, count(price) FROM %s GROUP BY 1 ORDER BY 1");

  /** The sizes give tiny files, bundles, and files with key indexes and several pages. */
  @ParameterizedTest
  @ValueSource(ints = {20, 300, 20_000})
  void readsWidenedColumnsThroughWarmCaches(int rowsPerFile) {
    first.execute(
        "CREATE TABLE t (id int, price numeric(9,2), constant numeric(12), ratio real, code varchar(3)) WITH (auto_compaction = false, index_columns = 'id, price')",
        "CREATE TABLE expected (id bigint, price numeric(30,2), constant numeric(19), ratio float8, code text)",
        "CREATE TABLE probes AS SELECT i::numeric(30,2) AS price FROM generate_series(-2, 1) i");
    int fileCount = rowsPerFile > 1000 ? 3 : 12;
    for (int file = 0; file < fileCount; file++) {
      first.execute(
          "INSERT INTO t SELECT i, nullif(i - 50, 7) / 4.0, -7, i %% 4 / 4.0, 'c' || i %% 7 FROM generate_series(%d, %d, %d) i"
              .formatted(file, fileCount * rowsPerFile - 1, fileCount));
    }
    first.execute("INSERT INTO expected TABLE t");
    long version = getVersion();
    String before = queryAll("t");
    String files = queryFiles("count(*), max(object_name)");
    assertThat(queryAll("t")).isEqualTo(before);

    second.execute(
        "ALTER TABLE t ALTER id TYPE bigint, ALTER price TYPE numeric(30,2), ALTER constant TYPE numeric(19), ALTER ratio TYPE float8, ALTER code TYPE text");

    assertThat(queryFiles("count(*), max(object_name)")).isEqualTo(files);
    assertThat(queryAll("t")).isEqualTo(before);
    for (String table : List.of("t", "expected")) {
      first.execute(
          "INSERT INTO %s SELECT 5000000000 + i, 1e20 + i, 1, 0.5, 'longer' FROM generate_series(0, %d) i"
              .formatted(table, rowsPerFile),
          "UPDATE %s SET price = price - 1e22 WHERE id %% 10 = 3".formatted(table));
    }
    for (int round = 0; round < 2; round++) {
      assertThat(queryAll("t")).isEqualTo(queryAll("expected"));
      assertThat(queryAll("t FOR VERSION AS OF " + version)).isEqualTo(before);
    }
    first.execute("OPTIMIZE t");
    assertThat(queryAll("t")).isEqualTo(queryAll("expected"));
    first.execute("RESTORE TABLE t TO VERSION AS OF " + version);
    assertThat(queryAll("t")).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ALTER id TYPE bigint", "ADD note text", "RENAME id TO shipment_id"})
  void driverPreparesStatementAgainAfterItsColumnsChange(String alteration) throws SQLException {
    first.execute("CREATE TABLE t AS SELECT 7 AS id");
    try (PreparedStatement statement = first.getConnection().prepareStatement("TABLE t")) {
      // pgjdbc keeps a statement on the server from its fifth execution.
      for (int execution = 0; execution < 10; execution++) {
        if (execution == 7) {
          second.execute("ALTER TABLE t " + alteration);
        }
        try (ResultSet rows = statement.executeQuery()) {
          assertThat(rows.next()).isTrue();
          assertThat(rows.getLong(1)).isEqualTo(7);
        }
      }
    }
  }

  @Test
  void keepsKeysAndTombstonesOfWidenedColumns() {
    first.execute(
        "CREATE TABLE t (id int, customer smallint) WITH (unique_key = 'id', erase_key = 'customer', partitioning = 'bucket(id, 8)')",
        "INSERT INTO t VALUES (-1, 10), (2, 20)",
        "ERASE FROM t WHERE customer = 20",
        "ALTER TABLE t ALTER id TYPE bigint, ALTER customer TYPE bigint");

    assertThat(second.tryExecute("INSERT INTO t VALUES (-1, 30)")).isEqualTo("23505");
    second.execute("INSERT INTO t VALUES (3, 20), (4, 5000000000)");
    assertDurableResult("SELECT * FROM t ORDER BY id", "-1 10, 4 5000000000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER id TYPE smallint",
        "ALTER id TYPE text",
        "ALTER id TYPE bigint USING id + 1",
        "ALTER price TYPE numeric(12,3)",
        "ALTER price TYPE numeric(20,2)",
        "ALTER code TYPE varchar(2)",
        "ALTER code TYPE char(5)",
        "ADD x float8 DEFAULT random()",
        "ADD x float8 DEFAULT 'NaN'",
        "ADD x int[] DEFAULT '{}'"
      })
  void refusesChangesThatNeedRewrite(String alteration) {
    first.execute(
        "CREATE TABLE t (id int, price numeric(9,2), code varchar(3)) WITH (partitioning = 'price')");

    assertThat(first.tryExecute("ALTER TABLE t " + alteration)).isEqualTo("0A000");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 300, 20_000})
  void readsInitialDefaultInExistingRows(int rowsPerFile) {
    createTable(rowsPerFile);
    for (int file = 1; file < 10; file++) {
      first.execute("INSERT INTO t SELECT id, %d FROM t WHERE v = 0".formatted(file));
    }
    long version = getVersion();
    first.execute(
        "DELETE FROM t WHERE id = 1 AND v = 0",
        "ALTER TABLE t ADD fee numeric(5,1) NOT NULL DEFAULT -1.5, ADD label text DEFAULT 'old'",
        "ALTER TABLE t ALTER label SET DEFAULT 'new', ALTER fee TYPE numeric(20,1)",
        "INSERT INTO t (id, v) VALUES (0, 0)",
        "UPDATE t SET label = NULL WHERE id = 2 AND v = 0");

    assertThat(second.query("SELECT label, count(*) FROM t WHERE fee = -1.5 GROUP BY 1 ORDER BY 1"))
        .isEqualTo("new 1, old %d, null 1", 10 * rowsPerFile - 2);
    assertThat(second.query("SELECT id FROM t WHERE label IS NULL")).isEqualTo("2");
    assertThat(
            second.query(
                "SELECT id, label, _change_type FROM table_changes('t', %d, %d) ORDER BY 1, 2"
                    .formatted(version, getVersion())))
        .isEqualTo("0 new insert, 1 old delete, 2 old update_preimage, 2 null update_postimage");
    first.execute("RESTORE TABLE t TO VERSION AS OF " + version);
    assertDurableResult(
        "SELECT label, count(*), min(fee) FROM t GROUP BY 1",
        "old %d -1.5".formatted(10 * rowsPerFile));
  }

  @Test
  void erasesRowsWhoseKeyIsInitialDefault() {
    createTable(3);
    long version = getVersion();
    first.execute(
        "ALTER TABLE t ADD customer int DEFAULT 7, SET (erase_key = 'customer')",
        "UPDATE t SET customer = 8 WHERE id = 3",
        "ERASE FROM t WHERE customer = 7");

    assertThat(second.query("SELECT id FROM t FOR VERSION AS OF " + version)).isEqualTo("3");
    assertDurableResult("SELECT id FROM t", "3");
  }

  @Test
  void setNotNullConflictsOnlyWithConcurrentNulls() {
    createTable(3);
    first.execute("BEGIN", "ALTER TABLE t ALTER id SET NOT NULL");
    second.execute("INSERT INTO t VALUES (4, 0)");
    first.execute("COMMIT", "BEGIN", "ALTER TABLE t ALTER v SET NOT NULL");
    second.execute("INSERT INTO t VALUES (5, NULL)");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertThat(first.tryExecute("ALTER TABLE t ALTER v SET NOT NULL")).isEqualTo("23502");
    assertThat(second.tryExecute("INSERT INTO t VALUES (NULL, 0)")).isEqualTo("23502");
    assertDurableResult("SELECT id FROM t WHERE v IS NULL", "5");
  }

  @Test
  void refusesOpenWriteOfNullAfterSetNotNull() {
    createTable(3);
    second.execute("BEGIN", "INSERT INTO t VALUES (4, NULL)");
    first.execute("ALTER TABLE t ALTER v SET NOT NULL");

    assertThat(second.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult("SELECT count(*) FROM t", "3");
  }

  @Test
  void addedNotNullColumnConflictsWithFirstConcurrentRow() {
    first.execute("CREATE TABLE t (id int)", "BEGIN", "ALTER TABLE t ADD v int NOT NULL");
    second.execute("INSERT INTO t VALUES (1)");

    assertThat(first.tryExecute("COMMIT")).isEqualTo("40001");
    assertDurableResult("SELECT * FROM t", "1");
  }

  @Test
  void historyKeepsNullsFromBeforeSetNotNull() {
    first.execute("CREATE TABLE t (id int, v int)", "INSERT INTO t VALUES (1, NULL), (2, 0)");
    long version = getVersion();
    first.execute("DELETE FROM t WHERE id = 1", "ALTER TABLE t ALTER v SET NOT NULL");

    assertThat(
            first.query("SELECT id FROM t FOR VERSION AS OF %d WHERE v IS NULL".formatted(version)))
        .isEqualTo("1");
    assertThat(
            first.query(
                "SELECT id FROM table_changes('t', %d, %d) WHERE v IS NULL"
                    .formatted(version, getVersion())))
        .isEqualTo("1");
    assertThat(first.tryExecute("RESTORE TABLE t TO VERSION AS OF " + version)).isEqualTo("23502");
    assertDurableResult("SELECT * FROM t", "2 0");
  }

  @Test
  void keepsFilesOfSpecsWithEqualValuesApart() {
    first.execute("CREATE TABLE t (id int, v int) WITH (auto_compaction = false)");
    List<String> partitionings = List.of("v", "bucket(id, 2)", "bucket(id, 3)", "", "v");
    for (String partitioning : partitionings) {
      first.execute(
          "ALTER TABLE t SET (partitioning = '%s')".formatted(partitioning),
          "INSERT INTO t SELECT i, i % 2 FROM generate_series(1, 20) i");
    }
    first.execute("OPTIMIZE t");

    assertThat(queryFiles("count(*)")).isEqualTo("8");
    for (int id = 1; id <= 20; id++) {
      assertThat(second.queryLong("SELECT count(*) FROM t WHERE id = " + id))
          .isEqualTo(partitionings.size());
    }
    first.execute("ALTER TABLE t SET (partitioning = ''), DROP v", "DELETE FROM t WHERE id = 1");
    assertDurableResult("SELECT count(*), sum(id) FROM t", "95 1045");
  }

  @Test
  void prunesFilesByBucket() {
    first.execute(
        "CREATE TABLE t WITH (partitioning = 'bucket(16, id)', auto_compaction = false) AS SELECT nullif(i, 1) AS id FROM generate_series(1, 1000) i",
        "OPTIMIZE t",
        "ALTER TABLE t SET (partitioning = '')");
    TableState table = cluster.getCommits().getFreshSnapshot().findTable(getSchemaName(), "t");
    List<Domain.Range> point = List.of(Domain.Range.between(Value.of(500), Value.of(500)));

    assertThat(table.prune(Map.of(1, new Domain(Type.INTEGER, point, false)))).hasSize(1);
    assertThat(table.prune(Map.of(1, new Domain(Type.INTEGER, point, true)))).hasSize(2);
    assertDurableResult("SELECT count(*) FROM t WHERE id IN (500, 501) OR id IS NULL", "3");
    assertDurableResult("SELECT count(*) FROM t WHERE id BETWEEN 500 AND 509", "10");
  }

  @Test
  void restoresDroppedTableWithItsOptionsAndCopiedTombstones() {
    first.execute(
        "CREATE TABLE source (id int, customer int, \"At\" timestamp) WITH (unique_key = 'id', erase_key = 'customer')",
        "ERASE FROM source WHERE customer = 20",
        "CREATE TABLE t (LIKE source INCLUDING ALL) WITH (partitioning = 'hour(\"At\"), bucket(id, 4)')",
        "INSERT INTO t VALUES (1, 10, '2026-01-02 03:04')",
        "ALTER TABLE t ADD label text DEFAULT 'x'");
    long version = getVersion();
    first.execute("DROP TABLE t", "VACUUM");

    second.execute("RESTORE TABLE t TO VERSION AS OF " + version);

    assertThat(
            first.query(
                "SELECT array_to_string(reloptions, '; ') FROM pg_class WHERE oid = 't'::regclass"))
        .isEqualTo(
            "partitioning=hour(\"At\"), bucket(id, 4); unique_key=id; erase_key=customer; purge_deadline_days=30");
    assertThat(first.tryExecute("INSERT INTO t VALUES (1, 30)")).isEqualTo("23505");
    first.execute("INSERT INTO t VALUES (2, 20), (3, 30)");
    assertDurableResult("SELECT id, customer, label FROM t ORDER BY id", "1 10 x, 3 30 x");
  }

  @Test
  void restoresNoErasedRowOfDroppedTable() {
    first.execute(
        "CREATE TABLE t (customer int) WITH (erase_key = 'customer')",
        "INSERT INTO t VALUES (1), (2)");
    long version = getVersion();
    first.execute("ERASE FROM t WHERE customer = 1", SqlClient.ignoreErasures("DROP TABLE t"));

    assertThat(second.tryExecute("RESTORE TABLE t TO VERSION AS OF " + version)).isEqualTo("72000");
    assertThat(second.tryExecute("TABLE t")).isEqualTo("42P01");
  }

  @Test
  void refusesRestoreInTransactionThatDropsTable() {
    first.execute(
        "CREATE TABLE t (customer int) WITH (erase_key = 'customer')",
        "INSERT INTO t VALUES (1), (2)");
    long version = getVersion();
    first.execute("BEGIN", "ERASE FROM t WHERE customer = 1", "DROP TABLE t");

    assertThat(first.tryExecute("RESTORE TABLE t TO VERSION AS OF " + version)).isEqualTo("55000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"int DEFAULT 1", "text DEFAULT '1'"})
  void cachesNothingOfRolledBackColumnUnderReusedFieldId(String definition) {
    createTable(300);
    for (int file = 1; file < 40; file++) {
      first.execute("INSERT INTO t SELECT i, i FROM generate_series(1, 300) i");
    }
    first.execute("BEGIN", "ALTER TABLE t ADD c " + definition);
    for (int round = 0; round < 3; round++) {
      assertThat(first.query("SELECT max(c) FROM t WHERE id > v - " + round)).isEqualTo("1");
    }
    first.execute("ROLLBACK", "ALTER TABLE t ADD c int DEFAULT 2");
    if (definition.startsWith("int")) {
      assertThat(first.queryLong("SELECT min(c) FROM t")).isEqualTo(2);
    }
    for (int file = 0; file < 40; file++) {
      first.execute("INSERT INTO t SELECT i, i, 2 + i % 2 FROM generate_series(1, 300) i");
    }

    for (int round = 0; round < 3; round++) {
      assertThat(first.queryLong("SELECT max(id + %d) FROM t".formatted(round)))
          .isEqualTo(300 + round);
    }
    assertDurableResult("SELECT sum(c) FROM t", "54000");
  }

  private long getVersion() {
    return first.queryLong("SELECT max(sequence) FROM system.commits");
  }

  private String queryAll(String table) {
    return QUERIES.stream()
        .map(query -> first.query(query.formatted(table)))
        .collect(Collectors.joining("\n"));
  }
}
