package io.wharf.sql.binder;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.wharf.error.WharfException;
import io.wharf.schema.Field;
import io.wharf.schema.PartitionField;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.TableProperty;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.LogicalStatement.Modification;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.type.Type;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BinderTest {
  private final FakeSession session =
      new FakeSession(
          """
          CREATE TABLE t (a bigint NOT NULL, b numeric(12,2), c varchar(5), d timestamptz)
            WITH (partitioning = 'c, month(d)', sorted_by = 'a', index_columns = 'a, c', auto_compaction = off);
          CREATE TABLE s (a bigint, x integer)""");

  @Test
  void storesTableOptionsByFieldId() {
    TableDefinition table = session.getTable("t");
    assertThat(table.partitioning())
        .containsExactly(
            new PartitionField(3, PartitionField.Transform.IDENTITY, 0),
            new PartitionField(4, PartitionField.Transform.MONTH, 0));
    assertThat(table.sortFieldIds()).containsExactly(1);
    assertThat(table.indexFieldIds()).containsExactly(1, 3);
    assertThat(table.getProperty(TableProperty.AUTO_COMPACTION)).isFalse();
    assertFails("CREATE TABLE x (a integer) WITH (partitioning = 'month(a)')", "42804");
    assertFails("CREATE TABLE x (a integer) WITH (sorted_by = 'b')", "42703");
    assertFails("CREATE TABLE x (a integer) WITH (target_file_rows = 0)", "22023");
    assertFails("ALTER TABLE t DROP COLUMN d", "2BP01");
  }

  @Test
  void neverReusesTheIdOfADroppedColumn() {
    session.execute(
        "ALTER TABLE s DROP COLUMN x; ALTER TABLE s ADD COLUMN x integer; ALTER TABLE s RENAME a TO k");
    assertThat(session.getTable("s").fields())
        .map(field -> field.id() + field.name())
        .containsExactly("1k", "3x");
    assertThat(session.getTable("s").schemaVersion()).isEqualTo(4);
  }

  @Test
  void refusesWhatItWouldOtherwiseIgnore() {
    for (String sql :
        List.of(
            "CREATE TABLE x (a integer PRIMARY KEY, b integer UNIQUE)",
            "CREATE TABLE x (a integer PRIMARY KEY, b integer) WITH (unique_key = 'b')",
            "CREATE TABLE x (a integer PRIMARY KEY DEFERRABLE)",
            "CREATE TABLE x (a integer, CONSTRAINT k UNIQUE NULLS NOT DISTINCT (a))",
            "CREATE UNIQUE INDEX ON t (a) WHERE a > 0",
            "CREATE UNIQUE INDEX ON t (lower(c))",
            "CREATE INDEX ON t USING gin (a)",
            "DECLARE c SCROLL CURSOR FOR TABLE t",
            "CREATE TABLE x (a integer CHECK (a > 0))",
            "CREATE TABLE x (a integer REFERENCES t)",
            "CREATE TABLE x (a serial)",
            "ALTER TABLE s ADD FOREIGN KEY (a) REFERENCES t",
            "ALTER TABLE s ADD COLUMN y integer DEFAULT random()",
            "ALTER TABLE t ALTER a TYPE date",
            "SELECT * FROM t FOR UPDATE",
            "SELECT c FROM t ORDER BY c COLLATE \"en_US\"",
            "SELECT * FROM (WITH x AS (DELETE FROM t RETURNING a) SELECT * FROM x) s")) {
      assertFails(sql, "0A000");
    }
    assertFails("DELETE FROM system.nodes", "42501");
  }

  @Test
  void keepsTheMeaningOfAViewUnderAnotherSearchPath() {
    session.execute(
        """
        CREATE VIEW inner_view AS SELECT x FROM s;
        CREATE VIEW v AS WITH c AS (SELECT * FROM inner_view) SELECT c.x FROM c, s;
        CREATE SCHEMA other; CREATE TABLE other.s (z date); SET search_path = other""");
    assertThat(PlanNodes.collect(session.bindLogical("TABLE public.v").root(), PlanNode.Scan.class))
        .map(PlanNode.Scan::tableId)
        .containsExactly(2L, 2L);
  }

  @Test
  void findsATemporaryTableBeforeAPermanentOne() {
    session.execute("CREATE TEMP TABLE s (z date)");
    assertThat(session.bind("TABLE s").resultColumns())
        .containsExactly(new ResultColumn("z", Type.DATE));
    assertFails("CREATE VIEW v AS TABLE pg_temp.s", "0A000");
  }

  @Test
  void joinsNoMoreRowsThanTheMergeClausesActOn() {
    String insert = " WHEN NOT MATCHED THEN INSERT (a) VALUES (1)";
    String delete = " WHEN NOT MATCHED BY SOURCE THEN DELETE";
    assertThat(getMergeJoinKind(" WHEN MATCHED THEN DELETE WHEN NOT MATCHED THEN DO NOTHING"))
        .isEqualTo(JoinKind.INNER);
    assertThat(getMergeJoinKind(insert)).isEqualTo(JoinKind.RIGHT);
    assertThat(getMergeJoinKind(delete)).isEqualTo(JoinKind.LEFT);
    assertThat(getMergeJoinKind(insert + delete)).isEqualTo(JoinKind.FULL);
  }

  private JoinKind getMergeJoinKind(String clauses) {
    BoundStatement.Modify merge =
        (BoundStatement.Modify) session.bind("MERGE INTO t USING s ON t.a = s.a" + clauses);
    PlanInvariants.check(merge);
    Modification modification = merge.modification();
    assertThat(modification.positionDeletes()).isNotNull();
    return PlanNodes.collect(modification.root(), PlanNode.Join.class).getFirst().kind();
  }

  @Test
  void evaluatesARepeatedVolatileOperandOnce() {
    for (String predicate :
        List.of(
            "random() BETWEEN SYMMETRIC 0.1 AND 0.2",
            "nullif(random() + x, 0) > 1",
            "CASE random() WHEN 0 THEN true WHEN 1 THEN false END",
            "(random(), 1) < (0.5, 2)",
            "random() < ANY (ARRAY[0.1, 0.2])")) {
      BoundStatement.Select select =
          (BoundStatement.Select) session.bind("SELECT 1 FROM s WHERE " + predicate);
      PlanInvariants.check(select);
      assertThat(select.query().root().toString()).containsOnlyOnce("RANDOM");
    }
  }

  @Test
  void marksStatementsThatReadSessionStateAsNotReusable() {
    assertThat(session.bind("SELECT now(), timestamptz '2026-01-01' FROM t").reusable()).isTrue();
    assertThat(session.bind("SELECT current_setting('timezone')").reusable()).isFalse();
    assertThat(session.bind("SELECT * FROM t FOR VERSION AS OF 3").reusable()).isFalse();
  }

  @Test
  void scansTheRequestedVersion() {
    PlanNode root =
        session
            .bindLogical(
                "SELECT 1 FROM t FOR VERSION AS OF 42 x, t AS y FOR TIMESTAMP AS OF '1970-01-01 00:00:01', t")
            .root();
    assertThat(PlanNodes.collect(root, PlanNode.Scan.class))
        .map(PlanNode.Scan::version)
        .containsExactly(
            new ScanVersion.Past(42),
            new ScanVersion.Past(1_000_000),
            PlanNode.Scan.CURRENT_VERSION);
    assertFails("SELECT 1 FROM t FOR VERSION AS OF -1", "22023");
  }

  @Test
  void bindsMaintenanceAndCopyStatements() {
    assertThat(session.bind("VACUUM RETAIN '1 day 1 hour' DRY RUN"))
        .isEqualTo(new BoundStatement.Vacuum(List.of(), Duration.ofHours(25), true, false));
    BoundStatement.CopyFrom copy =
        (BoundStatement.CopyFrom)
            session.bind("COPY t (c, a) FROM 'x.csv' WITH CSV HEADER DELIMITER AS ';'");
    PlanInvariants.check(copy);
    assertThat(copy.fields()).map(Field::name).containsExactly("c", "a");
    assertThat(copy.options())
        .isEqualTo(Map.of("format", "csv", "header", "true", "delimiter", ";"));
  }

  @Test
  void bindsLongListsWithoutRecursion() {
    PlanNode insert =
        session
            .bindLogical("INSERT INTO t VALUES (1, 2.5, 'a')" + ", (2, 3, NULL)".repeat(100_000))
            .root();
    assertThat(
            PlanNodes.getExpressions(PlanNodes.collect(insert, PlanNode.Values.class).getFirst()))
        .hasSize(300_003)
        .allMatch(Expression.Constant.class::isInstance);
    assertThat(session.bind("SELECT a IN (0" + ", 1".repeat(100_000) + ") FROM t").resultColumns())
        .hasSize(1);
    assertThat(
            session
                .bind("SELECT a = 0" + " OR a = 1 AND b = 2".repeat(20_000) + " FROM t")
                .resultColumns())
        .hasSize(1);
    assertThat(session.bind("SELECT 0" + " UNION ALL SELECT 1".repeat(5_000)).resultColumns())
        .hasSize(1);
  }

  @Test
  void refusesStatementsThatAreTooDeepOrExpandExponentially() {
    assertFails("SELECT 1" + " + 1".repeat(100_000), "54001");
    assertFails("SELECT 1" + "::integer".repeat(100_000), "54001");
    assertFails("SELECT 1" + " UNION SELECT 1 EXCEPT SELECT 1".repeat(10_000), "54001");
    assertFails("SELECT 1 FROM t" + " CROSS JOIN (SELECT)".repeat(10_000), "54001");
    assertFails("SELECT " + "nullif(".repeat(60) + "1 + 1" + ", 1)".repeat(60), "54001");
    String doubling =
        IntStream.range(0, 40)
            .mapToObj(
                index -> ", c%d AS (SELECT 1 FROM c%d x, c%d y)".formatted(index + 1, index, index))
            .collect(Collectors.joining());
    assertFails("WITH c0 AS (SELECT 1)" + doubling + " TABLE c40", "54001");
    session.execute("CREATE VIEW v AS SELECT 1; CREATE OR REPLACE VIEW v AS TABLE v");
    assertFails("TABLE v", "54001");
  }

  @Test
  void reportsThePositionOfAnUnknownName() {
    assertThatThrownBy(() -> session.bind("SELECT a + missing FROM t"))
        .isInstanceOfSatisfying(
            WharfException.class, error -> assertThat(error.getPosition()).isEqualTo(12));
  }

  private void assertFails(String sql, String expectedCode) {
    assertThatThrownBy(() -> session.bind(sql), "%.100s", sql)
        .isInstanceOfSatisfying(
            WharfException.class,
            error ->
                assertThat(error.getSqlState().getCode())
                    .as("%.100s", sql)
                    .isEqualTo(expectedCode));
  }
}
