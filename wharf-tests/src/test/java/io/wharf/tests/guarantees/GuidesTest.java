package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the SQL examples of the manual, with psql's {@code \gset} and variables, and checks their
 * {@code -- returns:} and {@code -- fails with:} comments.
 */
class GuidesTest extends InProcessClusterTest {
  private static final Pattern BLOCK = Pattern.compile("(?s)```sql\n(.*?)```");
  private static final Pattern STATEMENT =
      Pattern.compile("(?s)(.*?)(;|\\\\gset)\n(?:-- (returns|fails with): ([^\n]*)\n)?");
  private static final Pattern EXPECTATION = Pattern.compile("(?m)^-- (returns|fails)");
  private static final Pattern VARIABLE = Pattern.compile("(?<= ):(\\w+)");

  @ParameterizedTest
  @CsvSource({
    "guides/change-data-capture.md, false",
    "guides/nightly-merge.md, false",
    "guides/nightly-merge.md, true",
    "guides/erase-domains.md, false",
    "guides/privacy-request.md, false",
    "guides/privacy-request.md, true",
    "erase.md, false",
    "nested-data.md, false",
    "purge.md, false",
    "rebuilding-tables.md, false",
    "row-policies.md, false",
    "schema-changes.md, false",
    "transactions.md, false",
    "undo.md, false",
    "unique-keys.md, false"
  })
  void guideReturnsWhatItSays(String fileName, boolean hasOtherWriters)
      throws IOException, SQLException {
    String guide = Files.readString(Path.of(System.getProperty("wharf.root"), "docs", fileName));
    String script =
        BLOCK
            .matcher(guide)
            .results()
            .map(block -> block.group(1))
            .collect(Collectors.joining())
            .replace("'corrections-", "'" + getSchemaName())
            .replace("SCHEMA practice", "SCHEMA " + getSchemaName());
    Map<String, String> variables = new HashMap<>();
    int checkedCount = 0;
    for (Matcher statement = STATEMENT.matcher(script); statement.find(); ) {
      String sql =
          VARIABLE
              .matcher(statement.group(1))
              .replaceAll(variable -> variables.get(variable.group(1)));
      if (statement.group(3) != null) {
        String result =
            statement.group(3).equals("returns") ? first.query(sql) : first.tryExecute(sql);
        assertThat(result).as(sql).isEqualTo(statement.group(4));
        checkedCount++;
      } else if (hasOtherWriters && (sql.equals("COMMIT") || sql.startsWith("ERASE"))) {
        commitBesideOtherWriters(sql);
      } else if (statement.group(2).equals(";")) {
        first.execute(sql);
      } else {
        storeVariables(sql, variables);
      }
    }
    assertThat(checkedCount)
        .isGreaterThanOrEqualTo(3)
        .isEqualTo((int) EXPECTATION.matcher(guide).results().count());
  }

  private void storeVariables(String sql, Map<String, String> variables) throws SQLException {
    try (Statement statement = first.getConnection().createStatement();
        ResultSet row = statement.executeQuery(sql)) {
      assertThat(row.next()).as(sql).isTrue();
      for (int column = 1; column <= row.getMetaData().getColumnCount(); column++) {
        variables.put(row.getMetaData().getColumnLabel(column), row.getString(column));
      }
    }
  }

  /** Offers {@code sql} and other writes of its table to one log entry, and then undoes those. */
  private void commitBesideOtherWriters(String sql) {
    List<SqlClient> writers = Stream.generate(() -> connect(0)).limit(4).toList();
    InProcessCluster.Pause pause = cluster.pauseNextCall(InProcessCluster.StoreCall::appendsToLog);
    List<CompletableFuture<String>> writes = new ArrayList<>();
    writes.add(connect(0).startExecution("CREATE TABLE earlier (id integer)"));
    pause.awaitCall();
    writes.add(first.startExecution(sql));
    for (SqlClient writer : writers) {
      writes.add(
          writer.startExecution(
              "INSERT INTO shipments VALUES (%1$d, %1$d, '2026-03-01')"
                  .formatted(100 + writes.size())));
      Concurrency.waitUntil(
          "all commits are submitted",
          () -> cluster.getCommits().countRunnableCommits() >= writes.size());
    }
    pause.resume();
    assertThat(writes).map(CompletableFuture::join).containsOnly(SqlClient.SUCCESS);
    second.execute("DELETE FROM shipments WHERE shipment_id >= 100");
  }
}
