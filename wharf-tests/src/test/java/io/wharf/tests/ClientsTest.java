package io.wharf.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs real clients against one cluster. The programs come from {@code bin/test}. */
@Tag("tools")
final class ClientsTest {

  @TempDir static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = TestCluster.start(directory.resolve("cluster"), 2, 1);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void psqlDescribesObjects() throws Exception {
    runPsql(
        "CREATE SCHEMA sales",
        "CREATE TABLE sales.\"Order Lines\" (id bigint NOT NULL, price numeric(12, 2) DEFAULT 0, code varchar(8))",
        "CREATE VIEW sales.prices AS SELECT price FROM sales.\"Order Lines\"",
        "CREATE TABLE sales.dropped (a int); CREATE VIEW sales.broken AS TABLE sales.dropped; DROP TABLE sales.dropped");

    assertThat(runPsql("\\d sales.\"Order Lines\""))
        .containsExactly(
            "id|bigint||not null|", "price|numeric(12,2)|||0", "code|character varying(8)|||");
    assertThat(runPsql("\\dt sales.*", "\\dv sales.p*", "\\dn s*s", "\\l"))
        .containsExactly(
            "sales|Order Lines|table|wharf",
            "sales|prices|view|wharf",
            "sales|wharf",
            "wharf|wharf|UTF8|builtin|C|C|C.UTF-8||");
    assertThat(runPsql("SET search_path = sales", "\\d")).contains("sales|prices|view|wharf");
    runPsql("\\d+ sales.*", "\\dt+ sales.*", "\\dn+", "\\df", "\\du", "\\dp sales.*");
    assertThat(
            runPsql(
                "SELECT 'SALES.\"Order Lines\"'::regclass, to_regclass('prices'), 1700::regtype"))
        .containsExactly("sales.\"Order Lines\"||numeric");
  }

  @Test
  void everyCatalogRelationCanBeRead() throws Exception {
    try (Connection connection = cluster.connect(0)) {
      List<String> names =
          query(
              connection,
              "SELECT oid::regclass FROM pg_class WHERE relnamespace IN ('pg_catalog'::regnamespace, 'information_schema'::regnamespace)");
      assertThat(names).contains("pg_type", "information_schema.columns");
      for (String name : names) {
        query(connection, "TABLE " + name);
      }
      assertFails(connection, "SELECT 'missing'::regclass", "42P01");
      assertFails(connection, "DROP VIEW pg_class", "42501");
      assertFails(
          connection, "CREATE TABLE sized (a bigint DEFAULT pg_table_size('pg_class'))", "0A000");
    }
  }

  @Test
  void psqlCopiesBothWays() throws Exception {
    Path input = Files.writeString(directory.resolve("in.csv"), "id,name\n1,\"a,b\"\n2,\n");
    Path output = directory.resolve("out.csv");

    runPsql(
        "CREATE TABLE copied (id int, name text)",
        "\\copy copied FROM '" + input + "' CSV HEADER",
        "\\copy (TABLE copied ORDER BY id) TO '" + output + "' CSV HEADER");

    assertThat(output).hasSameTextualContentAs(input);
  }

  @Test
  void copySkipsAndKeepsInvalidRowsUpToTheLimit() throws Exception {
    Path inputs = Files.createDirectory(directory.resolve("inputs"));
    Files.writeString(inputs.resolve("a.csv"), ",1\nbad,x\nb,2\n");
    Files.writeString(inputs.resolve("b.csv"), ",\"\"\nshort\nc,3\n");
    String copy =
        "COPY tolerant FROM '" + inputs + "/*.csv' (FORMAT csv, ON_ERROR ignore, REJECT_LIMIT %d)";
    try (Connection connection = cluster.connect(0)) {
      execute(connection, "CREATE TABLE tolerant (name text, id int)");
      assertThatThrownBy(() -> execute(connection, copy.formatted(2)))
          .hasMessageContaining("REJECT_LIMIT (2)");

      execute(connection, copy.formatted(3));

      assertThat(query(connection, "SELECT concat(name, id) FROM tolerant ORDER BY id"))
          .containsExactly("1", "b2", "c3");
      assertThat(
              query(
                  connection,
                  "SELECT concat_ws(' ', right(file, 5), line, column_name, sqlstate, fields) FROM system.rejected_rows ORDER BY 1"))
          .containsExactly("a.csv 2 id 22P02 bad,x", "b.csv 1 id 22P02 ,", "b.csv 2 22P04 short");
    }
    assertThat(
            runPsql(
                "\\copy tolerant FROM '" + inputs + "/a.csv' (FORMAT csv, ON_ERROR ignore)",
                "SELECT file, line FROM system.rejected_rows"))
        .containsExactly("NOTICE:  skipped invalid rows: 1; see system.rejected_rows", "STDIN|2");
  }

  @Test
  void copyExportsWholeNewFilesOutsideTheStore() throws Exception {
    Path outputs = Files.createDirectory(directory.resolve("outputs"));
    Path link =
        Files.createSymbolicLink(directory.resolve("link"), directory.resolve("cluster/store"));
    try (Connection connection = cluster.connect(0)) {
      execute(connection, "CREATE TABLE exported AS SELECT generate_series(1, 3) AS id");
      execute(
          connection,
          "COPY (TABLE exported ORDER BY id) TO '" + outputs + "/a.csv' (FORMAT csv, HEADER)");
      execute(connection, "COPY exported TO '" + outputs + "/a.parquet' (FORMAT parquet)");
      execute(connection, "COPY exported FROM '" + outputs + "/a.parquet' (FORMAT parquet)");

      assertFails(connection, "COPY exported TO '" + outputs + "/a.csv'", "58P02");
      assertFails(connection, "COPY exported TO '" + outputs + "/a.sh'", "22023");
      assertFails(connection, "COPY exported TO '" + link + "/a.csv'", "42501");
      assertFails(
          connection,
          "COPY (SELECT 1 / (300000 - x) FROM generate_series(1, 300000) x) TO '"
              + outputs
              + "/b.csv'",
          "22012");
      assertThat(query(connection, "SELECT sum(id) FROM exported")).containsExactly("12");
    }
    assertThat(outputs.resolve("a.csv")).hasContent("id\n1\n2\n3\n");
    assertThat(outputs.toFile().list()).containsExactlyInAnyOrder("a.csv", "a.parquet");
  }

  @Test
  void replacesModelsByRenamingAndMergingFromTemporaryTable() throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      execute(
          connection,
          """
    BEGIN;
    CREATE TABLE model AS (SELECT 1 AS id, 'old' AS state);
    CREATE VIEW report_next AS (SELECT id || state AS line FROM wharf.public.model);
    ALTER TABLE wharf.public.report_next RENAME TO report_staged;
    ALTER VIEW report_staged RENAME TO report;
    COMMIT;
    CREATE TEMPORARY TABLE increment AS (SELECT generate_series(1, 2) AS id, 'new' AS state);
    MERGE INTO model m USING increment i ON m.id = i.id
      WHEN MATCHED THEN UPDATE SET state = i.state WHEN NOT MATCHED THEN INSERT VALUES (i.id, i.state)
    """);

      assertThat(query(connection, "TABLE report ORDER BY 1")).containsExactly("1new", "2new");
      assertFails(connection, "TABLE report_staged", "42P01");
      assertFails(connection, "ALTER VIEW model RENAME TO other", "42809");
    }
  }

  @Test
  void pgbenchRunsCustomScriptInEveryProtocol() throws Exception {
    runPsql("CREATE TABLE visits (client int, amount int)");
    Path script =
        Files.writeString(
            directory.resolve("script.sql"),
            """
            \\set amount random(1, 9)
            INSERT INTO visits VALUES (:client_id, :amount);
            SELECT count(*) AS visit_count FROM visits WHERE client = :client_id \\gset
            """);

    for (String protocol : List.of("simple", "extended", "prepared")) {
      ClientPrograms.runProgram(
          cluster,
          "bin/pgbench",
          List.of(
              "--no-vacuum",
              "--client=2",
              "--transactions=3",
              "--protocol=" + protocol,
              "--file=" + script));
    }

    assertThat(runPsql("SELECT count(*) FROM visits")).containsExactly("18");
  }

  @Test
  void psycopgSqlAlchemyAndPandasWork() throws Exception {
    ClientPrograms.runProgram(
        cluster,
        "clients/bin/python",
        List.of(ClientPrograms.SCRIPTS.resolve("test_python_clients.py").toString()));
  }

  @Test
  void nodePostgresWorks() throws Exception {
    ClientPrograms.runProgram(
        cluster,
        "clients/bin/node",
        List.of(ClientPrograms.SCRIPTS.resolve("node-postgres.js").toString()));
  }

  @Test
  void jdbcDescribesTables() throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      execute(
          connection,
          "CREATE SCHEMA jdbc; CREATE TABLE jdbc.t (id uuid NOT NULL, price numeric(9, 3))");
      DatabaseMetaData metadata = connection.getMetaData();

      assertThat(readRows(metadata.getCatalogs(), "TABLE_CAT")).containsExactly("wharf");
      assertThat(readRows(metadata.getSchemas(), "TABLE_SCHEM")).contains("jdbc", "public");
      assertThat(
              readRows(metadata.getTables(null, "jdbc", "%", new String[] {"TABLE"}), "TABLE_NAME"))
          .containsExactly("t");
      assertThat(
              readRows(
                  metadata.getColumns(null, "jdbc", "t", "%"),
                  "COLUMN_NAME",
                  "TYPE_NAME",
                  "DECIMAL_DIGITS",
                  "IS_NULLABLE"))
          .containsExactly("id|uuid|0|NO", "price|numeric|3|YES");
      assertThat(readRows(metadata.getTypeInfo(), "TYPE_NAME", "DATA_TYPE"))
          .contains("int8|" + Types.BIGINT, "_text|" + Types.ARRAY);
      assertThat(readRows(metadata.getTablePrivileges(null, "jdbc", "t"), "PRIVILEGE"))
          .contains("SELECT");
      assertThat(metadata.getMaxTableNameLength()).isEqualTo(63);
      assertThat(metadata.getSQLKeywords()).contains("ilike");
      assertThat(metadata.getDefaultTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_READ_COMMITTED);
      for (ResultSet absentObjects :
          List.of(
              metadata.getPrimaryKeys(null, "jdbc", "t"),
              metadata.getImportedKeys(null, "jdbc", "t"),
              metadata.getIndexInfo(null, "jdbc", "t", false, true),
              metadata.getBestRowIdentifier(null, "jdbc", "t", 0, true),
              metadata.getFunctions(null, "jdbc", "%"),
              metadata.getProcedures(null, "jdbc", "%"),
              metadata.getUDTs(null, "jdbc", "%", null))) {
        assertThat(absentObjects.next()).isFalse();
      }
    }
  }

  @Test
  void jdbcAndPsqlDescribeKeysAndCommentsOnAnotherCoordinator() throws Exception {
    runPsql(
        "CREATE TABLE keyed (a int, b int, PRIMARY KEY (b, a))",
        "CREATE INDEX ON keyed (a)",
        "COMMENT ON TABLE keyed IS 'note'");
    try (Connection connection = cluster.connect(1)) {
      DatabaseMetaData metadata = connection.getMetaData();
      assertThat(
              readRows(metadata.getPrimaryKeys(null, "public", "keyed"), "COLUMN_NAME", "KEY_SEQ"))
          .containsExactly("b|1", "a|2");
      assertThat(
              readRows(
                  metadata.getIndexInfo(null, "public", "keyed", false, true),
                  "INDEX_NAME",
                  "COLUMN_NAME"))
          .containsExactly("keyed_pkey|b", "keyed_pkey|a", "keyed_a_idx|a");
      assertThat(readRows(metadata.getTables(null, "public", "keyed", null), "REMARKS"))
          .containsExactly("note");
    }
    assertThat(runPsql("\\di keyed*"))
        .containsExactly(
            "public|keyed_a_idx|index|wharf|keyed", "public|keyed_pkey|index|wharf|keyed");
    runPsql("\\d+ keyed*");
  }

  @Test
  void jdbcRunsBatchesAndArrayParameters() throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      execute(connection, "CREATE TABLE batched (id bigint)");
      try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO batched VALUES (?)");
          PreparedStatement delete =
              connection.prepareStatement("DELETE FROM batched WHERE id <> ALL (?)")) {
        for (long id = 0; id < 10; id++) {
          insert.setLong(1, id);
          insert.addBatch();
        }
        assertThat(insert.executeBatch()).hasSize(10).containsOnly(1);
        delete.setArray(1, connection.createArrayOf("int8", new Long[] {3L, null}));
        assertThat(delete.executeUpdate()).isZero();
        delete.setObject(1, new int[] {3, 4});
        assertThat(delete.executeUpdate()).isEqualTo(8);
      }
      assertThat(query(connection, "SELECT array_agg(id ORDER BY id) FROM batched"))
          .containsExactly("{3,4}");
    }
  }

  @Test
  void arraysFollowPostgresOrAreRefused() throws SQLException {
    try (Connection connection = cluster.connect(0)) {
      assertThat(
              query(
                  connection,
                  "SELECT array_agg(DISTINCT x ORDER BY x) FROM unnest(ARRAY[10, 9, 10, NULL]) x"))
          .containsExactly("{9,10,NULL}");
      assertThat(
              query(
                  connection,
                  "SELECT ARRAY(SELECT x FROM generate_series(1, 20) x ORDER BY -x LIMIT 2) || 7"))
          .containsExactly("{20,19,7}");
      assertThat(query(connection, "SELECT concat(unnest(ARRAY[1, 2]), unnest('{a}'::text[]))"))
          .containsExactly("1a", "2");
      assertThat(
              query(
                  connection,
                  "SELECT x = ANY (ARRAY[1, nullif(x, 3) - 1] || 5) FROM generate_series(1, 3) x ORDER BY x"))
          .containsExactly("t", "f", null);
      assertFails(connection, "SELECT ARRAY[ARRAY[9], ARRAY[10]]", "0A000");
    }
  }

  @Test
  void temporaryTableIsPrivateAndEndsWithItsSession() throws Exception {
    try (Connection other = cluster.connect(0)) {
      execute(other, "CREATE TABLE shadowed AS SELECT 'permanent' AS kind");
      try (Connection owner = cluster.connect(0)) {
        execute(owner, "CREATE TEMP TABLE shadowed AS SELECT 'temporary' AS kind");
        String schemaName = query(owner, "SELECT (current_schemas(true))[1]").getFirst();

        assertThat(query(owner, "TABLE shadowed")).containsExactly("temporary");
        assertThat(query(other, "TABLE shadowed")).containsExactly("permanent");
        assertThat(query(other, "SELECT schemaname FROM pg_tables WHERE tablename = 'shadowed'"))
            .containsExactly("public");
        assertFails(other, "TABLE " + schemaName + ".shadowed", "0A000");

        execute(owner, "DISCARD ALL");
        assertThat(query(owner, "TABLE shadowed")).containsExactly("permanent");
        execute(owner, "CREATE TEMP TABLE shadowed AS SELECT 'temporary' AS kind");
      }
      waitUntilNoTemporaryFiles(other);
    }
  }

  @Test
  void jdbcFailsOverAndRestartDropsTemporaryTables() throws Exception {
    try (Connection survivor = cluster.connect(1);
        Connection lost = DriverManager.getConnection(cluster.getFailoverUrl())) {
      execute(survivor, "CREATE TEMP TABLE kept AS SELECT 1 AS a");
      execute(
          lost, "CREATE TABLE durable AS SELECT 7 AS a; CREATE TEMP TABLE orphan AS SELECT 1 AS a");
      cluster.killNode("coordinator-0");
      try (Connection next = DriverManager.getConnection(cluster.getFailoverUrl())) {
        assertThat(query(next, "TABLE durable")).containsExactly("7");
      } finally {
        cluster.restartNodes();
      }

      assertThat(query(survivor, "TABLE kept")).containsExactly("1");
      execute(survivor, "DROP TABLE kept");
      waitUntilNoTemporaryFiles(survivor);
    }
  }

  private static void waitUntilNoTemporaryFiles(Connection connection) throws Exception {
    for (int attempt = 0;
        !query(connection, "SELECT table_name FROM system.files WHERE schema_name ~ '^pg_temp'")
            .isEmpty();
        attempt++) {
      assertThat(attempt).as("polls for the drop of temporary tables").isLessThan(600);
      Thread.sleep(100);
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static void assertFails(Connection connection, String sql, String sqlState) {
    assertThatThrownBy(() -> execute(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).isEqualTo(sqlState));
  }

  /** Returns the first column. */
  private static List<String> query(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      List<String> values = new ArrayList<>();
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      return values;
    }
  }

  private static List<String> readRows(ResultSet rows, String... columnNames) throws SQLException {
    List<String> lines = new ArrayList<>();
    while (rows.next()) {
      StringJoiner line = new StringJoiner("|");
      for (String name : columnNames) {
        line.add(rows.getString(name));
      }
      lines.add(line.toString());
    }
    return lines;
  }

  private static List<String> runPsql(String... commands) throws Exception {
    return ClientPrograms.runPsql(cluster, commands);
  }
}
