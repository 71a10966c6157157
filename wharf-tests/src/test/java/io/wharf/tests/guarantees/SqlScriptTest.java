package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import io.wharf.tests.differential.PostgresInstance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the cases of {@code resources/scripts/*.sql} on Wharf, and on PostgreSQL, which confirms the
 * expected values. docs/testing.md describes the format.
 */
class SqlScriptTest {
  private static final Path SCRIPT_DIRECTORY = Path.of("src/test/resources/scripts");
  private static final Pattern CASE_HEADER = Pattern.compile("-- (Wharf-only )?case: (.+)");
  private static final Pattern STATEMENT_END =
      Pattern.compile("(.*);(?: -- ((?:rows|count|error):.*))?");
  private static final String SUCCESS = "no error";

  private record Step(int lineNumber, String sql, String expectedOutcome) {}

  private record Case(String name, boolean runsOnPostgres, List<Step> steps) {}

  private static InProcessCluster cluster;

  /** Null unless the cases run on PostgreSQL. */
  private static PostgresInstance postgres;

  @TempDir static Path postgresDirectory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) throws IOException {
    cluster = new InProcessCluster(clusterDirectory);
  }

  @AfterAll
  static void stopServers() throws IOException {
    cluster.close();
    if (postgres != null) {
      postgres.close();
    }
  }

  @TestFactory
  List<DynamicTest> returnsExpectedOutcomes() throws IOException {
    return readCases().stream()
        .map(testCase -> dynamicTest(testCase.name(), () -> runOnWharf(testCase)))
        .toList();
  }

  @TestFactory
  @Tag("tools")
  List<DynamicTest> postgresConfirmsExpectedOutcomes() throws IOException {
    postgres = new PostgresInstance(postgresDirectory);
    return readCases().stream()
        .filter(Case::runsOnPostgres)
        .map(testCase -> dynamicTest(testCase.name(), () -> runOnPostgres(testCase)))
        .toList();
  }

  private static List<Case> readCases() throws IOException {
    List<Case> cases = new ArrayList<>();
    String glob = System.getProperty("wharf.scripts", "*") + ".sql";
    try (var scripts = Files.newDirectoryStream(SCRIPT_DIRECTORY, glob)) {
      for (Path script : scripts) {
        cases.addAll(parseScript(script));
      }
    }
    assertThat(cases).as("cases in %s", glob).isNotEmpty();
    return cases;
  }

  private static List<Case> parseScript(Path script) throws IOException {
    List<Case> cases = new ArrayList<>();
    StringBuilder sql = new StringBuilder();
    int lineNumber = 0;
    for (String line : Files.readAllLines(script)) {
      lineNumber++;
      Matcher header = CASE_HEADER.matcher(line);
      Matcher end = STATEMENT_END.matcher(line.stripTrailing());
      if (header.matches()) {
        String name = script.getFileName() + ": " + header.group(2);
        cases.add(new Case(name, header.group(1) == null, new ArrayList<>()));
      } else if (line.startsWith("--")) {
        assertThat(line).as("comment in %s", script).doesNotMatch("-- (rows|count|error):.*");
      } else if (end.matches()) {
        String expected = end.group(2) == null ? SUCCESS : end.group(2);
        cases.getLast().steps().add(new Step(lineNumber, (sql + end.group(1)).strip(), expected));
        sql.setLength(0);
      } else {
        assertThat(line).as("unknown expectation in %s", script).doesNotContainPattern("; *--");
        sql.append(line).append('\n');
      }
    }
    assertThat(sql).as("unterminated statement in %s", script).isBlank();
    return cases;
  }

  private static void runOnPostgres(Case testCase) throws SQLException {
    try (Connection connection = postgres.connect()) {
      runCase(testCase, "PostgreSQL", connection);
    }
  }

  private static void runOnWharf(Case testCase) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://127.0.0.1:" + cluster.getClientPort(0) + "/wharf?user=wharf")) {
      runCase(testCase, "Wharf", connection);
    }
  }

  private static void runCase(Case testCase, String serverName, Connection connection)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(
          "BEGIN; SET LOCAL wharf.ignore_erasures = on; DROP SCHEMA IF EXISTS script, other CASCADE; COMMIT");
      statement.execute("CREATE SCHEMA script");
      statement.execute("SET search_path = script");
      statement.execute("SET TIME ZONE 'UTC'");
      assertSoftly(
          softly -> {
            for (Step step : testCase.steps()) {
              String outcome = executeStep(statement, step);
              // An error is followed by its message, which only the failure shows.
              if (!outcome
                  .replaceFirst("(?s)^(error: \\w+).*", "$1")
                  .equals(step.expectedOutcome())) {
                softly.fail(
                    "FAILED on %s, %s, line %d: expected <%s> but got <%s> from %s",
                    serverName,
                    testCase.name(),
                    step.lineNumber(),
                    step.expectedOutcome(),
                    outcome,
                    step.sql());
              }
            }
          });
    }
  }

  private static String executeStep(Statement statement, Step step) {
    try {
      String outcome =
          statement.execute(step.sql())
              ? "rows: " + formatRows(statement.getResultSet())
              : "count: " + statement.getLargeUpdateCount();
      return step.expectedOutcome().equals(SUCCESS) ? SUCCESS : outcome.stripTrailing();
    } catch (SQLException e) {
      return "error: " + e.getSQLState() + " " + e.getMessage();
    }
  }

  private static String formatRows(ResultSet rows) throws SQLException {
    StringJoiner text = new StringJoiner(" ");
    while (rows.next()) {
      StringJoiner row = new StringJoiner("|");
      for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
        String value = rows.getString(column);
        row.add(value == null ? "NULL" : value);
      }
      text.add(row.toString());
    }
    return text.toString();
  }
}
