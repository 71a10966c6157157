package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.maintenance.MaintenanceCommits;
import io.wharf.schema.TableDefinition;
import io.wharf.table.format.DefinitionCodec;
import io.wharf.table.model.Change;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.format.LogicalTypes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** ADD FILES gives each column the values of the file or of its directory. */
class AdoptedColumnsTest extends ExternalFileTestBase {
  @Test
  void readsNullTypeAsNullDespiteDefault() throws IOException {
    editFooter(
        writeFile("a.parquet", "SELECT 1 AS id, NULL AS channel"),
        footer -> footer.getSchema().getLast().setLogicalType(LogicalTypes.UNKNOWN));
    client.execute(
        "CREATE TABLE t (id integer)", "ALTER TABLE t ADD channel text NOT NULL DEFAULT 'web'");
    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("23502");

    client.execute("ALTER TABLE t ALTER channel DROP NOT NULL", formatAddFiles(""));
    assertThat(client.query("TABLE t")).isEqualTo("1 null");
    client.execute("OPTIMIZE t");
    assertThat(client.query("TABLE t")).isEqualTo("1 null");
  }

  @Test
  void matchesFormerNamesOfColumnsAndDirectories() throws IOException {
    writeFile("hub=Kiel/a.parquet", "SELECT 1 AS id, 2 AS \"Weight\"");
    client.execute(
        "CREATE TABLE t (id integer, weight integer, hub text) WITH (partitioning = 'hub')",
        "ALTER TABLE t RENAME hub TO origin",
        "ALTER TABLE t RENAME weight TO mass",
        "ALTER TABLE t RENAME mass TO grams",
        formatAddFiles(""));
    assertThat(client.query("TABLE t")).isEqualTo("1 2 Kiel");

    writeFile("hub=Oslo/a.parquet", "SELECT 3 AS id, 4 AS mass");
    client.execute(
        "CREATE TABLE u (LIKE t INCLUDING ALL) WITH (partitioning = 'origin')",
        "INSERT INTO u TABLE t",
        "BEGIN; DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT",
        formatAddFiles("hub=Oslo/"));
    assertThat(client.query("TABLE t ORDER BY id")).isEqualTo("1 2 Kiel, 3 4 Oslo");
  }

  @Test
  void refusesReusedNameUnlessFileHasBothColumns() throws IOException {
    writeFile("old.parquet", "SELECT 1 AS weight");
    writeFile("new.parquet", "SELECT 2 AS grams, 3 AS weight");
    client.execute(
        "CREATE TABLE t (weight integer)",
        "ALTER TABLE t RENAME weight TO grams",
        "ALTER TABLE t ADD weight integer");

    assertThat(client.tryExecute(formatAddFiles("old.parquet"))).isEqualTo("42702");
    client.execute(formatAddFiles("new.parquet"));
    assertThat(client.tryExecute(formatAddFiles("old.parquet"))).isEqualTo("42702");
    assertThat(client.query("TABLE t")).isEqualTo("2 3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE u AS TABLE t; BEGIN; DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT",
        "ALTER TABLE t RENAME TO u; CREATE TABLE t AS SELECT 0 AS added, * FROM u; DROP TABLE u",
        "CREATE TABLE u AS TABLE t; ALTER TABLE u RENAME gross TO total; DROP TABLE t; ALTER TABLE u RENAME TO t; ALTER TABLE t RENAME total TO gross"
      })
  void refusesFormerNameThatCopyWithoutLikeHasLost(String script) throws IOException {
    writeFile("a.parquet", "SELECT 2 AS id, 20 AS cost");
    client.execute(
        "CREATE TABLE t AS SELECT 1 AS id, 10 AS cost", "ALTER TABLE t RENAME cost TO gross");
    client.execute(script.split(";", -1));

    addFilesAfterRecordingFormerName();
    assertThat(client.query("SELECT gross FROM t ORDER BY id")).isEqualTo("10, 20");
  }

  private void addFilesAfterRecordingFormerName() {
    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("42702");
    client.execute(
        "ALTER TABLE t RENAME gross TO cost",
        "ALTER TABLE t RENAME cost TO gross",
        "ALTER TABLE t SET (unknown_former_names = false)",
        formatAddFiles(""));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME TO u; CREATE TABLE t (LIKE u); INSERT INTO t TABLE u; DROP TABLE u",
        "ALTER TABLE t ADD cost integer; ALTER TABLE t RENAME cost TO net"
      })
  void keepsFirstMeaningOfFormerName(String script) throws IOException {
    writeFile("a.parquet", "SELECT 2 AS id, 20 AS cost");
    client.execute(
        "CREATE TABLE t AS SELECT 1 AS id, 10 AS cost", "ALTER TABLE t RENAME cost TO gross");
    client.execute(script.split(";", -1));

    client.execute(formatAddFiles(""));
    assertThat(client.query("SELECT gross FROM t ORDER BY id")).isEqualTo("10, 20");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE t RENAME cost TO gross; ALTER TABLE t ADD cost integer; ALTER TABLE t DROP cost",
        "CREATE TABLE u AS SELECT id, cost AS gross FROM t; DROP TABLE t; ALTER TABLE u RENAME TO t",
        "ALTER TABLE t RENAME cost TO net; ALTER TABLE t ADD cost integer; ALTER TABLE t RENAME cost TO gross; CREATE TABLE u AS TABLE t; DROP TABLE t; ALTER TABLE u RENAME TO t; ALTER TABLE t DROP net"
      })
  void refusesNameThatMayMeanMissingColumn(String script) throws IOException {
    writeFile("old.parquet", "SELECT 2 AS id, 20 AS cost");
    writeFile("new.parquet", "SELECT 3 AS id, 0 AS cost, 30 AS gross");
    client.execute("CREATE TABLE t AS SELECT 1 AS id, 10 AS cost");
    client.execute(script.split(";", -1));

    assertThat(client.tryExecute(formatAddFiles("old.parquet"))).isEqualTo("42702");
    client.execute(formatAddFiles("new.parquet"));
    assertThat(client.query("SELECT gross FROM t WHERE id > 1")).isEqualTo("30");
  }

  @Test
  void passesFormerNameToNextHolderWhenFirstIsDropped() throws IOException {
    writeFile("a.parquet", "SELECT 1 AS id, 'A' AS code");
    client.execute(
        "CREATE TABLE t (id integer, code integer)",
        "ALTER TABLE t RENAME code TO first_code",
        "ALTER TABLE t ADD code text",
        "ALTER TABLE t RENAME code TO second_code",
        "ALTER TABLE t ADD code text",
        "ALTER TABLE t RENAME code TO label",
        "ALTER TABLE t DROP second_code",
        "ALTER TABLE t DROP first_code",
        formatAddFiles(""));

    assertThat(client.query("TABLE t")).isEqualTo("1 A");
  }

  @Test
  void backfillLosesNoColumnAndFailsNoOpenWriter() throws IOException {
    writeFile("a.parquet", "SELECT 3 AS id, 30 AS cost");
    client.execute(
        "CREATE TABLE t AS SELECT 1 AS id, 10 AS cost",
        "ALTER TABLE t RENAME cost TO gross",
        "ALTER TABLE t RENAME TO predecessor",
        "CREATE TABLE t (id integer, gross integer)");
    try (SqlClient writer = cluster.connect(1)) {
      writer.execute("BEGIN", "INSERT INTO t VALUES (2, 20)");
      client.execute("INSERT INTO t TABLE predecessor", "DROP TABLE predecessor");
      writer.execute("COMMIT");
    }

    addFilesAfterRecordingFormerName();
    assertThat(client.query("SELECT gross FROM t ORDER BY id")).isEqualTo("10, 20, 30");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1",
        "CREATE TABLE u AS TABLE t; BEGIN; DROP TABLE t; ALTER TABLE u RENAME TO t; COMMIT"
      })
  void refusesUnknownNameIfEarlierReleaseMayHaveRenamedMissingColumn(String script)
      throws IOException {
    writeFile("old.parquet", "SELECT 1 AS id, 10 AS cost");
    writeFile("cost=10/a.parquet", "SELECT 1 AS id");
    writeFile("new/wide.parquet", "SELECT 2 AS id, 20 AS gross, 0 AS ignored");
    writeFile("new/narrow.parquet", "SELECT 3 AS id");
    client.execute("CREATE TABLE t (id integer, gross integer)");
    CommitService commits = cluster.getCommits();
    TableDefinition table = commits.getFreshSnapshot().findTable("public", "t").getDefinition();
    // As an earlier release stored a rename.
    var stored =
        DefinitionCodec.encodeTable(table).toBuilder()
            .setSchemaVersion(2)
            .clearFormerNamesRecorded();
    assertThat(
            MaintenanceCommits.tryCommit(
                commits,
                commits.getFreshSnapshot(),
                "ALTER TABLE",
                new Change.AlterTable(DefinitionCodec.decodeTable(stored.build()))))
        .isTrue();
    client.execute(script.split(";", -1));

    client.execute(formatAddFiles("new/"));
    assertThat(client.tryExecute(formatAddFiles("old.parquet"))).isEqualTo("42702");
    assertThat(client.tryExecute(formatAddFiles("cost=10/"))).isEqualTo("42702");

    writeFile("other.parquet", "SELECT 4 AS id, 0 AS ignored");
    client.execute(
        "ALTER TABLE t RENAME gross TO cost",
        "ALTER TABLE t RENAME cost TO gross",
        "ALTER TABLE t SET (unknown_former_names = false)",
        formatAddFiles("old.parquet"),
        formatAddFiles("other.parquet"));
    assertThat(client.query("TABLE t ORDER BY id")).isEqualTo("1 10, 2 20, 3 null, 4 null");
  }

  @Test
  void refusesNameThatLaterColumnMayHaveTakenFromMissingOne() throws IOException {
    writeFile("old.parquet", "SELECT 1 AS id, 10 AS hub");
    writeFile("full.parquet", "SELECT 2 AS id, 20 AS origin_hub, 21 AS hub");
    client.execute(
        "CREATE TABLE t (id integer, origin_hub integer, hub integer) WITH (unknown_former_names = true)");

    assertThat(client.tryExecute(formatAddFiles("old.parquet"))).isEqualTo("42702");
    client.execute(formatAddFiles("full.parquet"), formatAddFiles("old.parquet"));
    assertThat(client.query("TABLE t ORDER BY id")).isEqualTo("1 null 10, 2 20 21");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"SELECT 1", "ALTER TABLE t RENAME TO u; CREATE TABLE t (LIKE u); DROP TABLE u"})
  void refusesNameThatTwoUnrecordedRenamesMayHavePassedOn(String script) throws IOException {
    writeFile("old.parquet", "SELECT 1 AS id, 10 AS hub");
    // The columns were (id, depot, hub), and log format 1 or 2 renamed the last two.
    client.execute(
        "CREATE TABLE t (id integer, hub integer, last_hub integer)",
        "ALTER TABLE t SET (auto_compaction = false)",
        "ALTER TABLE t SET (unknown_former_names = true)");
    client.execute(script.split(";", -1));

    assertThat(client.tryExecute(formatAddFiles(""))).isEqualTo("42702");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t AS SELECT id, depot AS hub, hub AS last_hub FROM original",
        "t (id, hub, last_hub) AS TABLE original",
        "t AS WITH w AS (TABLE original) SELECT id, hub + 1 AS hub, hub AS last_hub FROM w"
      })
  void refusesNameThatCopyGaveToEarlierColumn(String copy) throws IOException {
    writeFile("old.parquet", "SELECT 1 AS id, 10 AS hub");
    writeFile("new.parquet", "SELECT 2 AS id, 20 AS hub, 21 AS last_hub");
    client.execute(
        "CREATE TABLE original (id integer, depot integer, hub integer)",
        "CREATE TABLE " + copy,
        "DROP TABLE original");

    assertThat(client.tryExecute(formatAddFiles("old.parquet"))).isEqualTo("42702");
    client.execute(formatAddFiles("new.parquet"));
    assertThat(client.query("TABLE t")).isEqualTo("2 20 21");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE t (%s); INSERT INTO t TABLE original",
        "CREATE TABLE t (%s); MERGE INTO t USING original o ON false WHEN NOT MATCHED THEN INSERT VALUES (o.id, o.depot, o.hub)",
        "CREATE TABLE s (%s); INSERT INTO s TABLE original; CREATE TABLE t AS TABLE s; DROP TABLE s",
        "CREATE TABLE t AS TABLE original; CREATE TABLE s (%s); INSERT INTO s TABLE t; BEGIN; DROP TABLE t; ALTER TABLE s RENAME TO t; COMMIT",
        "CREATE TABLE t (%s); INSERT INTO t SELECT id, depot::numeric, hub::numeric FROM original",
        "BEGIN; CREATE TABLE t (%s); INSERT INTO t TABLE original; SAVEPOINT copied"
      })
  void refusesNameThatInsertGaveToEarlierColumn(String script) throws IOException {
    writeFile("old.parquet", "SELECT 1 AS id, 10 AS hub");
    writeFile("new.parquet", "SELECT 2 AS id, 20 AS hub, 21 AS last_hub");
    client.execute("CREATE TABLE original AS SELECT 3 AS id, 30 AS depot, 31 AS hub");
    client.execute(script.formatted("id integer, hub integer, last_hub integer").split(";"));

    assertThat(client.tryExecute(formatAddFiles("old.parquet"))).isEqualTo("42702");
    if (script.endsWith("SAVEPOINT copied")) {
      client.execute("ROLLBACK TO copied", "COMMIT");
    }
    client.execute("DROP TABLE original", formatAddFiles("new.parquet"));
    assertThat(client.query("TABLE t ORDER BY id")).isEqualTo("2 20 21, 3 30 31");
    assertThat(client.tryExecute(formatAddFiles("old.parquet"))).isEqualTo("42702");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t VALUES (3, 30); UPDATE t SET last_hub = o.hub FROM original o WHERE o.id = t.id",
        "INSERT INTO t TABLE original; ALTER TABLE t SET (unknown_former_names = false)",
        "INSERT INTO t SELECT id, hub, hub FROM original",
        "INSERT INTO t SELECT id, hub + 1, hub + 2 FROM original",
        "INSERT INTO t SELECT o.id, s.hub, o.hub FROM original o, original s",
        "INSERT INTO t VALUES (3, 30, 31); UPDATE t SET last_hub = hub, hub = 32",
        "INSERT INTO t TABLE original; DROP TABLE t; CREATE TABLE t (%s)",
        "%2$s; INSERT INTO t TABLE original"
      })
  void adoptsFileThatLacksLastColumnIfNameHasNotMoved(String script) throws IOException {
    writeFile("old.parquet", "SELECT 1 AS id, 10 AS hub");
    writeFile("new.parquet", "SELECT 2 AS id, 20 AS hub, 21 AS last_hub");
    String columns = "id integer, hub integer, last_hub integer";
    client.execute(
        "CREATE TABLE original AS SELECT 3 AS id, 30 AS depot, 31 AS hub",
        "CREATE TABLE t (" + columns + ")");
    client.execute(script.formatted(columns, formatAddFiles("new.parquet")).split(";"));

    client.execute("DROP TABLE original", formatAddFiles("old.parquet"));

    assertThat(client.query("SELECT * FROM t WHERE id = 1")).isEqualTo("1 10 null");
  }

  @Test
  void tableWithWrittenRowsAdoptsFileThatLacksLastColumn() throws IOException {
    writeFile("old.parquet", "SELECT 1 AS id, 10 AS hub");
    client.execute("CREATE TABLE t AS SELECT 2 AS id, 20 AS hub, 21 AS last_hub");

    client.execute(formatAddFiles(""));

    assertThat(client.query("TABLE t ORDER BY id")).isEqualTo("1 10 null, 2 20 21");
  }

  @Test
  void backfillBesideAlterTableLosesNoColumn() throws IOException {
    writeFile("a.parquet", "SELECT 2 AS id, 20 AS cost");
    client.execute(
        "CREATE TABLE t AS SELECT 1 AS id, 10 AS cost",
        "ALTER TABLE t RENAME cost TO gross",
        "ALTER TABLE t RENAME TO predecessor",
        "CREATE TABLE t (id integer, gross integer)");
    try (SqlClient other = cluster.connect(1)) {
      other.execute("BEGIN", "ALTER TABLE t ADD note text");
      client.execute("INSERT INTO t TABLE predecessor", "DROP TABLE predecessor");
      other.execute("COMMIT");
    }

    addFilesAfterRecordingFormerName();
    assertThat(client.query("SELECT gross FROM t ORDER BY id")).isEqualTo("10, 20");
  }

  @Test
  void refusesReusedNameOfDirectoryUnlessRenamedColumnIsSupplied() throws IOException {
    writeFile("hub=Rome/a.parquet", "SELECT 1 AS id");
    writeFile("origin=Oslo/a.parquet", "SELECT 2 AS id, 'Kiel' AS hub");
    client.execute(
        "CREATE TABLE t (id integer, hub text, target text) WITH (partitioning = 'hub, target')",
        "ALTER TABLE t RENAME hub TO origin",
        "ALTER TABLE t RENAME target TO hub");

    assertThat(client.tryExecute(formatAddFiles("hub=Rome/"))).isEqualTo("42702");
    client.execute(formatAddFiles("origin=Oslo/"));
    assertThat(client.query("TABLE t")).isEqualTo("2 Oslo Kiel");
  }

  @Test
  void decodesColumnNamesOfDirectories() throws IOException {
    writeFile("100%=x/r%C3%A9gion%20id=7/a.parquet", "SELECT 1 AS id");
    client.execute(
        "CREATE TABLE t (id integer, \"région id\" integer) WITH (partitioning = '\"région id\"')",
        formatAddFiles(""));
    assertThat(client.query("TABLE t")).isEqualTo("1 7");

    client.execute(formatCopy(""));
    assertThat(client.query("TABLE t")).isEqualTo("1 7, 1 7");
  }

  @Test
  void compactsRowGroupThatExceedsMemory() throws IOException {
    String columns =
        IntStream.range(0, 40)
            .mapToObj(index -> "id * %d AS c%d".formatted(index, index))
            .collect(Collectors.joining(", "));
    String rows =
        "SELECT id, repeat('x', (id % 99)::int) AS note, "
            + columns
            + " FROM generate_series(1, 150000::bigint) s(id)";
    writeFile("a.parquet", rows);
    client.execute(
        "CREATE TABLE t AS " + rows + " WITH NO DATA",
        formatAddFiles(""),
        "DELETE FROM t WHERE id % 3 = 0",
        "OPTIMIZE t");

    assertThat(
            client.queryLong(
                "SELECT count(*) FROM t WHERE id % 3 > 0 AND length(note) = id % 99 AND c20 = 20 * id AND c39 = 39 * id"))
        .isEqualTo(100_000);
  }
}
