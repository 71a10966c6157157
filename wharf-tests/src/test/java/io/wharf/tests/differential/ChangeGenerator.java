package io.wharf.tests.differential;

import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates INSERT, UPDATE, DELETE and MERGE statements whose effect does not depend on the plan.
 */
public final class ChangeGenerator {
  private static final List<Column> TARGET = Column.qualifyAll("target", Table.COLUMNS);

  private final Choices choices;
  private final QueryGenerator queries;
  private final ExpressionGenerator expressions;

  public ChangeGenerator(Choices choices, QueryGenerator queries) {
    this.choices = choices;
    this.queries = queries;
    this.expressions = queries.expressions;
  }

  public String generateChange(Table table) {
    String target = table.name() + " AS target";
    String guard = table.formatGuard("target");
    // Deletions take a fraction of the rows, so that the table does not become empty.
    String fraction = "target.id % 7 = " + choices.nextInt(7);
    return switch (choices.nextInt(9)) {
      case 0 ->
          "INSERT INTO %s (%s) VALUES %s%s"
              .formatted(
                  target,
                  Column.formatList(Table.COLUMNS),
                  String.join(
                      ", ",
                      choices.generateList(
                          4,
                          () ->
                              "("
                                  + choices.nextInt(table.rowCount() + 1)
                                  + ", "
                                  + generateValues(
                                      Table.COLUMNS.subList(1, Table.COLUMNS.size()), List.of(), 0)
                                  + ")")),
                  generateReturning(TARGET));
      case 1 -> {
        QueryGenerator.Relation source = generateSource();
        List<Column> columns = pickColumns();
        yield "INSERT INTO %s (id, %s) SELECT source.c0, %s FROM %s WHERE source.c0 IS NOT NULL ORDER BY 1 LIMIT %d%s"
            .formatted(
                target,
                Column.formatList(columns),
                generateValues(columns, source.columns(), 0),
                source.sql(),
                1 + table.rowCount() / 5,
                generateReturning(TARGET));
      }
      case 2 ->
          "UPDATE %s SET %s WHERE %s AND %s%s"
              .formatted(
                  target,
                  generateAssignments(TARGET, 1, choices.pickText("ROW(", "(SELECT ")),
                  guard,
                  expressions.generatePredicate(TARGET, 1),
                  generateReturning(TARGET));
      case 3 -> {
        QueryGenerator.Relation source = generateSource();
        List<Column> scope = Column.concatenateLists(TARGET, source.columns());
        yield "UPDATE %s SET %s FROM %s WHERE %s AND %s%s"
            .formatted(
                target,
                generateAssignments(scope, 0, "(SELECT "),
                source.sql(),
                guard,
                generateMatch(scope),
                generateReturning(scope));
      }
      case 4 ->
          "DELETE FROM %s WHERE %s AND %s AND %s%s"
              .formatted(
                  target,
                  guard,
                  choices.nextChance(70)
                      ? fraction
                      : "target.id = «i" + choices.nextInt(table.rowCount() + 1) + "»",
                  expressions.generatePredicate(TARGET, 2),
                  generateReturning(TARGET));
      case 5 -> {
        QueryGenerator.Relation source = queries.generateRelation(List.of(), 1);
        yield "DELETE FROM %s USING %s WHERE %s AND %s AND %s%s"
            .formatted(
                target,
                source.sql(),
                guard,
                fraction,
                expressions.generateJoinKey(source.columns(), TARGET),
                generateReturning(TARGET));
      }
      default -> generateMerge(target, guard, fraction, table.rowCount());
    };
  }

  public String generateAlteration(Table table) {
    return choices
        .pickText(
            "ADD COLUMN extra int",
            "DROP COLUMN extra",
            "ALTER COLUMN i SET DEFAULT 5",
            "ALTER COLUMN i DROP DEFAULT",
            "DROP IF EXISTS price, DROP IF EXISTS counter, DROP IF EXISTS ratio, DROP IF EXISTS code, ADD price numeric(12,2) DEFAULT -1.5, ADD counter int2 NOT NULL DEFAULT 3, ADD ratio real DEFAULT 0.1, ADD code varchar(3) DEFAULT 'new'; UPDATE TABLE_NAME SET price = n, ratio = r, code = left(t, 3) WHERE id % 3 = 0 AND NOT is_padding",
            "ALTER price TYPE numeric(30,2), ALTER counter TYPE int8, ALTER ratio TYPE float8, ALTER code TYPE text",
            "ALTER price SET NOT NULL",
            "ALTER counter DROP NOT NULL; ALTER TABLE TABLE_NAME ALTER counter SET NOT NULL",
            "RENAME COLUMN extra TO renamed",
            "DROP COLUMN IF EXISTS renamed",
            "ADD COLUMN fresh text; UPDATE TABLE_NAME SET fresh = t WHERE id % 2 = 0 AND NOT is_padding; ALTER TABLE TABLE_NAME DROP COLUMN IF EXISTS copied; ALTER TABLE TABLE_NAME RENAME fresh TO copied")
        .transform(
            action -> ("ALTER TABLE TABLE_NAME " + action).replace("TABLE_NAME", table.name()));
  }

  private String generateMerge(String target, String guard, String fraction, int rowCount) {
    QueryGenerator.Relation source = generateSource();
    List<Column> scope = Column.concatenateLists(TARGET, source.columns());
    List<String> clauses =
        choices.generateList(
            5,
            () ->
                switch (choices.nextInt(5)) {
                  case 0, 1 ->
                      "WHEN MATCHED AND "
                          + expressions.generatePredicate(scope, choices.nextInt(2))
                          + generateAction(scope, fraction);
                  case 2 ->
                      "WHEN NOT MATCHED BY SOURCE AND "
                          + guard
                          + " AND "
                          + expressions.generatePredicate(TARGET, 0)
                          + generateAction(TARGET, fraction);
                  default -> {
                    List<Column> columns = pickColumns();
                    yield "WHEN NOT MATCHED AND source.c0 < "
                        + rowCount
                        + " AND "
                        + expressions.generatePredicate(source.columns(), 0)
                        + (choices.nextChance(15)
                            ? " THEN DO NOTHING"
                            : " THEN INSERT (id, "
                                + Column.formatList(columns)
                                + ") VALUES (source.c0, "
                                + generateValues(columns, source.columns(), choices.nextInt(2))
                                + ")");
                  }
                });
    String returning = generateReturning(scope);
    return "MERGE INTO %s USING %s ON %s AND %s %s%s%s"
        .formatted(
            target,
            source.sql(),
            guard,
            generateMatch(scope),
            String.join(" ", clauses),
            choices.generateOptional(
                40,
                () -> " WHEN MATCHED THEN UPDATE SET " + generateAssignments(scope, 0, "(SELECT ")),
            returning.isEmpty() ? "" : returning + ", merge_action()");
  }

  /**
   * PostgreSQL 18 confuses the {@code (a, b) = (SELECT ...)} assignments of two WHEN clauses, so
   * these have none.
   */
  private String generateAction(List<Column> scope, String fraction) {
    return choices.nextChance(60)
        ? " THEN UPDATE SET " + generateAssignments(scope, choices.nextInt(2), "ROW(")
        : choices.pickText(" THEN DO NOTHING", " AND " + fraction + " THEN DELETE");
  }

  /**
   * Returns a relation whose {@code c0} is unique, so that a target row matches at most one of its
   * rows.
   */
  private QueryGenerator.Relation generateSource() {
    List<SqlType> types =
        Stream.concat(
                Stream.of(SqlType.INTEGER), choices.generateList(4, choices::pickType).stream())
            .toList();
    List<Column> columns = Column.nameOutputs(types);
    return new QueryGenerator.Relation(
        "(SELECT DISTINCT ON (c0) * FROM (%s) q ORDER BY %s) source"
            .formatted(
                queries.generateQuery(types, List.of(), choices.nextInt(2)),
                Column.formatList(columns)),
        Column.qualifyAll("source", columns));
  }

  private String generateMatch(List<Column> scope) {
    return choices.pickText("target.id", "target.id", "target.i", "target.l")
        + " = source.c0"
        + choices.generateOptional(35, () -> " AND " + expressions.generatePredicate(scope, 0));
  }

  private String generateAssignments(List<Column> scope, int depth, String rowPrefix) {
    List<Column> columns = pickColumns();
    return choices.nextChance(20)
        ? "("
            + Column.formatList(columns)
            + ") = "
            + rowPrefix
            + generateValues(columns, scope, 0)
            + ")"
        : columns.stream()
            .map(
                column ->
                    column.sql()
                        + " = "
                        + (choices.nextChance(5)
                            ? "DEFAULT"
                            : generateValues(List.of(column), scope, depth)))
            .collect(Collectors.joining(", "));
  }

  /** Bounds the values that could grow with each statement. */
  private String generateValues(List<Column> columns, List<Column> scope, int depth) {
    return columns.stream()
        .map(
            column -> {
              String value = expressions.generateExpression(column.type(), scope, depth);
              return switch (column.type()) {
                case INTEGER, NUMERIC -> value + " % 30000";
                case INTEGER_ARRAY, TEXT_ARRAY -> "(" + value + ")[1:6]";
                case TEXT, BYTEA -> "substr(" + value + ", 1, 40)";
                default -> value;
              };
            })
        .collect(Collectors.joining(", "));
  }

  private List<Column> pickColumns() {
    return choices
        .generateList(5, () -> choices.pickElement(Table.COLUMNS.subList(1, Table.COLUMNS.size())))
        .stream()
        .distinct()
        .toList();
  }

  private String generateReturning(List<Column> scope) {
    return choices.generateOptional(
        35,
        () ->
            " RETURNING "
                + choices.pickText(
                    "target.*",
                    "target.id, "
                        + expressions.generateExpression(choices.pickType(), scope, 0)
                        + " AS c0"));
  }
}
