package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.schema.ViewDefinition;
import io.wharf.table.Snapshot;
import io.wharf.table.commit.CommitRequest;
import io.wharf.table.model.Change;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A view keeps the rules of the release that stored it. */
class ViewDialectTest extends InProcessClusterTest {
  private static final String QUERY =
      "SELECT nullif(day, at) AS day, '2024-01-01 10:00' IN (day, at) AS is_listed, ('{a}'::bpchar[])[1] AS code FROM t";

  @Test
  void viewOfInitialDialectKeepsItsColumns() {
    first.execute(
        "CREATE TABLE t AS SELECT DATE '2024-01-01' AS day, TIMESTAMP '2024-01-02' AS at",
        "CREATE VIEW stored AS " + QUERY,
        "CREATE VIEW recreated AS " + QUERY);
    setDialectVersion("stored", 0);

    second.execute(
        "CREATE VIEW dependent AS TABLE stored",
        "CREATE OR REPLACE VIEW stored AS " + QUERY,
        "ALTER VIEW stored RENAME TO renamed",
        "ALTER VIEW renamed RENAME TO stored");

    String columns = "SELECT day::text, is_listed::text, (code = 'a ')::text FROM ";
    assertDurableResult(columns + "dependent", "2024-01-01 00:00:00 false false");
    assertDurableResult(columns + "recreated", "2024-01-01 true true");
    assertThat(first.query("SELECT day::text FROM (" + QUERY + ") q")).isEqualTo("2024-01-01");
  }

  @Test
  void viewOfDialectOneKeepsUntypedLiteralsAndVarcharArrays() {
    String query =
        """
        SELECT concat(label = N'a', label = ANY (ARRAY(SELECT code FROM t)), ARRAY[code],
          (SELECT array_agg(code) FROM t)) AS result FROM t""";
    first.execute(
        "CREATE TABLE t (code char(2), label varchar(9))",
        "INSERT INTO t VALUES ('a', 'a ')",
        "CREATE VIEW stored AS " + query,
        "CREATE VIEW recreated AS " + query);

    setDialectVersion("stored", 1);

    assertDurableResult("SELECT result FROM stored", "ff{a}{a}");
    assertDurableResult("SELECT result FROM recreated", "tt{\"a \"}{\"a \"}");
  }

  private void setDialectVersion(String viewName, int dialectVersion) {
    Snapshot snapshot = cluster.getCommits().getFreshSnapshot();
    ViewDefinition view = requireNonNull(snapshot.findView(getSchemaName(), viewName));
    ViewDefinition replacement =
        new ViewDefinition(
            view.schemaName(),
            view.name(),
            view.columnNames(),
            view.queryText(),
            view.sources(),
            dialectVersion,
            null);
    cluster
        .getCommits()
        .commit(
            CommitRequest.of(
                snapshot.getSequence(),
                "CREATE VIEW",
                new Change.ReplaceView(view.name(), replacement)),
            Duration.ZERO);
  }
}
