package io.wharf.tests.differential;

import static io.wharf.tests.differential.Outcome.executeRequired;

import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Sends one seed's statements to Wharf and to PostgreSQL, in a schema of its own, and collects the
 * differences.
 */
final class DifferentialRun {
  private static final String DIVISION_BY_ZERO = "22012";
  private static final int INSERT_COUNT = 3;
  private static final int REPEATED_QUERY_COUNT = 6;
  private static final Table EDGE_VALUES =
      new Table("edge_values", "auto_compaction = false", 200, 0);

  final List<String> differences = new ArrayList<>();
  final List<String> comparedQueries = new ArrayList<>();

  /** The number of compared statements by PostgreSQL's SQLSTATE. */
  final Map<String, Integer> statementCounts = new TreeMap<>();

  private final Connection wharf;
  private final Connection postgres;
  private final long seed;
  private final int postgresTimeoutMillis;
  private final Choices choices;
  private final List<Table> tables;
  private final QueryGenerator queries;
  private final ChangeGenerator changes;
  private final EvaluationGenerator evaluations;

  DifferentialRun(
      Connection wharf, Connection postgres, long seed, int largeRowCount, int paddingRowCount) {
    this.wharf = wharf;
    this.postgres = postgres;
    this.seed = seed;
    postgresTimeoutMillis = 200 + largeRowCount / 100;
    choices = new Choices(seed);
    tables =
        List.of(
            new Table("tiny", "auto_compaction = false", 8, 0),
            new Table("small", "auto_compaction = true", 40, 0),
            new Table("partitioned", Table.generatePartitioning(choices), 120, 0),
            new Table(
                "sorted",
                "sorted_by = '%c, id', target_file_rows = 60, auto_compaction = false"
                    .formatted(
                        choices.pickElement(
                                Stream.of(SqlType.values()).filter(SqlType::canBeKey).toList())
                            .letter),
                300,
                0),
            new Table(
                "large",
                "sorted_by = '%s', index_columns = 'id, l, t, p', target_file_rows = %d"
                    .formatted(choices.pickText("i", "t", "p", "f", "n"), largeRowCount / 2),
                largeRowCount,
                0),
            new Table(
                "padded",
                "sorted_by = '%s', index_columns = 'id, l', auto_compaction = false"
                    .formatted(choices.pickText("i", "l", "t", "p", "f", "n")),
                150,
                paddingRowCount));
    queries = new QueryGenerator(choices, tables);
    changes = new ChangeGenerator(choices, queries);
    evaluations = new EvaluationGenerator(choices, queries);
  }

  void createTables() {
    String setUp =
        "CREATE SCHEMA seed_%d; SET search_path = seed_%d; SET TIME ZONE 'America/New_York'"
            .formatted(seed, seed);
    executeRequired(wharf, setUp + "; SET statement_timeout = '60s'");
    executeRequired(postgres, setUp);
    createTable(EDGE_VALUES, SqlType::listAllValues);
    tables.forEach(table -> createTable(table, SqlType::listOrdinaryValues));
    executeRequired(postgres, "SET statement_timeout = " + postgresTimeoutMillis);
  }

  /** Applies one operation to edge values, given as columns, literals or parameters. */
  void compareOperation() {
    boolean readsColumns = choices.nextChance(50);
    List<String> aliases = new ArrayList<>();
    String operation =
        Templates.expandTemplate(
            choices.pickElement(Templates.PARTIAL),
            choices,
            SqlType.INTEGER,
            choices.pickType(),
            type -> {
              if (!readsColumns || choices.nextChance(25)) {
                return type.formatConstant(choices.pickElement(type.listAllValues()));
              }
              aliases.add("e" + aliases.size());
              return aliases.getLast() + "." + type.letter;
            });
    String from =
        aliases.stream()
            .map(
                alias ->
                    "(SELECT * FROM edge_values WHERE id = %d) %s"
                        .formatted(1 + choices.nextInt(EDGE_VALUES.rowCount()), alias))
            .collect(Collectors.joining(", "));
    compareStatement("SELECT " + operation + (aliases.isEmpty() ? "" : " FROM " + from), false);
  }

  void compareQuery() {
    List<SqlType> types = choices.generateList(4, choices::pickType);
    int depth = choices.pickElement(List.of(0, 1, 1, 2, 2, 3));
    int form = choices.nextInt(10);
    String sql =
        form == 0
            ? queries.generateInexactQuery()
            : form == 1
                ? queries.generateOrderedQuery(types, List.of(), depth)
                : queries.generateQuery(types, List.of(), depth);
    if (compareStatement(sql, form == 1)) {
      comparedQueries.add(sql);
    }
  }

  /** PostgreSQL's own plan sometimes evaluates a division early; such a query is skipped. */
  void compareEvaluation() {
    compareStatement(evaluations.generateQuery(), false, Set.of(DIVISION_BY_ZERO));
  }

  void changeTimeZone() {
    compareStatement("SET TIME ZONE '" + choices.pickTimeZone() + "'", false);
  }

  /** Creates a table from a query and a view on it, and reads both after changes around them. */
  void compareDefinitions() {
    List<SqlType> types = choices.generateList(4, choices::pickType);
    List<Column> columns = Column.nameOutputs(types);
    if (compareStatement(
        "CREATE TABLE derived AS SELECT 1 AS unused, * FROM (%s) q"
            .formatted(queries.generateOrderedQuery(types, List.of(), 0) + " LIMIT 50"),
        false)) {
      String values =
          types.stream().map(type -> String.valueOf(type.letter)).collect(Collectors.joining(", "));
      compareStatement("INSERT INTO derived SELECT 2, " + values + " FROM small", false);
      boolean selectsAll = choices.nextChance(50);
      compareStatement(
          Outcome.inlineConstants(
              "CREATE VIEW derived_view AS SELECT %s, timestamptz '2024-07-01 12:00' AS instant, %s AS computed FROM derived WHERE %s"
                  .formatted(
                      selectsAll ? "*" : Column.formatList(columns),
                      queries.expressions.generateExpression(choices.pickType(), columns, 0),
                      queries.expressions.generatePredicate(
                          Column.qualifyAll("derived", columns), 0))),
          false);
      changeTimeZone();
      compareStatement(
          "ALTER TABLE derived " + (selectsAll ? "ADD COLUMN extra int" : "DROP COLUMN unused"),
          false);
      compareStatement("SELECT * FROM derived", false);
      compareStatement("SELECT * FROM derived_view", false);
    }
    List.of(wharf, postgres)
        .forEach(
            connection ->
                executeRequired(
                    connection, "DROP VIEW IF EXISTS derived_view; DROP TABLE IF EXISTS derived"));
  }

  /**
   * Repeats a recent query, at times with other constants, so that cached plans and results must
   * follow the changes.
   */
  void compareRepeatedQuery() {
    if (comparedQueries.isEmpty()) {
      return;
    }
    String sql =
        comparedQueries.get(
            Math.max(0, comparedQueries.size() - 1 - choices.nextInt(REPEATED_QUERY_COUNT)));
    // A generator of its own keeps the later statements independent of which queries timed out.
    Choices replacements = new Choices(choices.nextInt(Integer.MAX_VALUE));
    int percent = choices.nextChance(30) ? 50 : 0;
    compareStatement(ExpressionGenerator.replaceConstants(sql, replacements, percent), false);
  }

  /** Changes a table, alone or in a transaction with savepoints, and compares all its rows. */
  void compareChange() {
    Table table = choices.pickElement(tables);
    int differenceCount = differences.size();
    if (choices.nextChance(75)) {
      compareStatement(changes.generateChange(table), false);
    } else {
      compareTransaction(table);
    }
    if (choices.nextChance(10)) {
      compareStatement(changes.generateAlteration(table), false);
    }
    if (table.name().equals("partitioned") && choices.nextChance(30)) {
      executeRequired(
          wharf, "ALTER TABLE partitioned SET (" + Table.generatePartitioning(choices) + ")");
    }
    if (table.paddingRowCount() == 0 && choices.nextChance(15)) {
      executeRequired(wharf, "OPTIMIZE " + table.name());
    }
    String content = "SELECT * FROM " + table.formatSource() + " t";
    compareStatement(content, false);
    if (differences.size() > differenceCount
        && Outcome.execute(postgres, content)
            .findDifference(Outcome.execute(wharf, content), false)
            .isPresent()) {
      throw new AssertionError(
          "the contents of table "
              + table.name()
              + " diverged: "
              + differences.subList(differenceCount, differences.size()));
    }
  }

  private void compareTransaction(Table table) {
    compareStatement("BEGIN; SAVEPOINT a", false);
    for (int step = choices.nextInt(6); step >= 0; step--) {
      String sql =
          switch (choices.nextInt(8)) {
            case 0 ->
                choices.pickText("SAVEPOINT a", "ROLLBACK TO a", "ROLLBACK TO a; SELECT 1 / 0");
            case 1 -> queries.generateQuery(List.of(choices.pickType()), List.of(), 1);
            case 2 -> changes.generateAlteration(table);
            default -> changes.generateChange(table);
          };
      if (!compareStatement(sql, false)) {
        List.of(wharf, postgres)
            .forEach(connection -> executeRequired(connection, "ROLLBACK TO a"));
      }
    }
    compareStatement(choices.pickText("COMMIT", "COMMIT", "ROLLBACK"), false);
  }

  /**
   * Returns whether the statement succeeded on both servers. One that PostgreSQL cannot answer is
   * not sent to Wharf.
   */
  private boolean compareStatement(String sql, boolean isOrdered) {
    return compareStatement(sql, isOrdered, Set.of());
  }

  private boolean compareStatement(String sql, boolean isOrdered, Set<String> skippedSqlStates) {
    boolean usesParameters = choices.nextChance(30) && sql.contains("«");
    // A documented refusal must be known before PostgreSQL changes its table.
    Outcome plan =
        sql.matches("(?s)(SELECT|WITH|INSERT|UPDATE|DELETE|MERGE|\\().*(\\(SELECT|random).*")
            ? Outcome.execute(wharf, "EXPLAIN " + sql, usesParameters)
            : null;
    if (plan != null && plan.isDocumentedRefusal()) {
      statementCounts.merge("refused", 1, Integer::sum);
      return false;
    }
    Outcome expected = Outcome.execute(postgres, sql, usesParameters);
    if (expected.isInconclusive() || skippedSqlStates.contains(expected.sqlState())) {
      statementCounts.merge("skipped", 1, Integer::sum);
      return false;
    }
    statementCounts.merge(expected.sqlState(), 1, Integer::sum);
    Outcome actual =
        plan == null || plan.isSuccess() ? Outcome.execute(wharf, sql, usesParameters) : plan;
    expected
        .findDifference(actual, isOrdered)
        .ifPresent(
            difference ->
                differences.add(
                    "seed %d%s: %s\n  %s"
                        .formatted(
                            seed,
                            usesParameters ? " with parameters" : "",
                            difference,
                            Outcome.inlineConstants(sql))));
    return expected.isSuccess() && actual.isSuccess();
  }

  private void createTable(Table table, Function<SqlType, List<String>> valuesOfType) {
    executeRequired(wharf, table.formatCreate() + " WITH (" + table.options() + ")");
    executeRequired(postgres, table.formatCreate());
    UnaryOperator<String> insert = table.prepareInsert(choices, valuesOfType);
    // The files of the INSERTs have overlapping ranges.
    for (int first = 1; first <= INSERT_COUNT; first++) {
      executeRequired(
          wharf,
          insert.apply(
              first
                  + ", "
                  + (table.rowCount() + (first == 1 ? INSERT_COUNT * table.paddingRowCount() : 0))
                  + ", "
                  + INSERT_COUNT));
      executeRequired(
          postgres, insert.apply(first + ", " + table.rowCount() + ", " + INSERT_COUNT));
    }
    executeRequired(postgres, "ANALYZE " + table.name());
  }
}
