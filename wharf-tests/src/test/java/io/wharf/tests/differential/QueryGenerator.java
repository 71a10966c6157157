package io.wharf.tests.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates queries with exactly one right answer. Their columns are named as {@link
 * Column#nameOutputs} says.
 */
public final class QueryGenerator {
  /** A FROM entry, or a WITH query, and its columns. */
  record Relation(String sql, List<Column> columns) {}

  /** PostgreSQL runs a correlated subquery once for each row, so those read no larger table. */
  private static final int MAX_CORRELATED_ROW_COUNT = 500;

  public final ExpressionGenerator expressions;

  private final Choices choices;
  private final List<Table> tables;
  private final List<Relation> visibleCtes = new ArrayList<>();

  public QueryGenerator(Choices choices, List<Table> tables) {
    this.choices = choices;
    this.tables = tables;
    this.expressions = new ExpressionGenerator(choices, this);
  }

  /** The query may refer to {@code outer}, and nests at most {@code depth} levels. */
  public String generateQuery(List<SqlType> types, List<Column> outer, int depth) {
    int form = choices.nextInt(depth > 0 ? 100 : 72);
    if (form < 40) {
      Relation from = generateFilteredFrom(outer, depth);
      List<Column> scope =
          choices.nextChance(20) ? Column.concatenateLists(from.columns(), outer) : from.columns();
      return "SELECT "
          + choices.generateOptional(15, () -> "DISTINCT ")
          + formatItems(types, type -> expressions.generateExpression(type, scope, depth))
          + from.sql();
    }
    if (form < 62) {
      return generateAggregation(types, outer, depth, choices.nextChance(75));
    }
    if (form < 70) {
      return generateWindowQuery(types, outer, depth);
    }
    if (form < 72) {
      return "SELECT * FROM (VALUES "
          + String.join(
              ", ",
              choices.generateList(
                  4,
                  () ->
                      types.stream()
                          .map(type -> expressions.generateLeaf(type, outer))
                          .collect(Collectors.joining(", ", "(", ")"))))
          + ") v("
          + Column.formatList(Column.nameOutputs(types))
          + ")";
    }
    if (form < 82) {
      return "(%s) %s%s (%s)"
          .formatted(
              generateQuery(types, outer, depth - 1),
              choices.pickText("UNION", "UNION", "INTERSECT", "EXCEPT"),
              choices.pickText("", " ALL"),
              generateQuery(types, outer, depth - 1));
    }
    if (form < 89) {
      return generateOrderedQuery(types, outer, depth - 1)
          + choices.pickText(
              " LIMIT 0",
              " LIMIT 1",
              " LIMIT 5",
              " LIMIT «i17» OFFSET «i2»",
              " OFFSET 3",
              " FETCH FIRST 100 ROWS ONLY",
              " OFFSET 1 FETCH FIRST 3 ROWS WITH TIES",
              " LIMIT (SELECT count(*) FROM " + tables.getFirst().name() + ") % 7",
              " LIMIT abs(" + expressions.generateLeaf(SqlType.INTEGER, outer) + ")");
    }
    if (form < 93) {
      return "SELECT DISTINCT ON (c0) * FROM (%s) d ORDER BY %s"
          .formatted(
              generateQuery(types, outer, depth - 1), generateOrdering(Column.nameOutputs(types)));
    }
    if (choices.nextChance(30)) {
      return generateRecursion(types, depth - 1);
    }
    List<SqlType> cteTypes = choices.generateList(4, choices::pickType);
    String name = choices.createName("cte");
    String definition = generateQuery(cteTypes, outer, depth - 1);
    visibleCtes.add(new Relation(name, Column.nameOutputs(cteTypes)));
    String body = generateQuery(types, outer, depth - 1);
    visibleCtes.removeLast();
    return "WITH %s AS %s(%s) SELECT * FROM (%s) q"
        .formatted(name, choices.pickText("", "", "MATERIALIZED "), definition, body);
  }

  /** It is uncorrelated, as is every WITH query that it uses. Each iteration adds few rows. */
  private String generateRecursion(List<SqlType> types, int depth) {
    QueryGenerator isolated = new QueryGenerator(choices, tables);
    String name = choices.createName("cte");
    List<Column> columns = Column.qualifyAll(name, Column.nameOutputs(types));
    Relation edges = isolated.generateJoins(List.of(), depth, choices.nextInt(2));
    List<Column> scope = Column.concatenateLists(columns, edges.columns());
    String ordering = generateOrdering(Column.nameOutputs(types));
    return """
   WITH RECURSIVE %1$s AS ((SELECT %2$s, 0 AS level FROM (%3$s LIMIT 20) seed) UNION %4$s
   (SELECT %2$s, level FROM (SELECT %5$s, level + 1 AS level FROM %1$s %6$s JOIN %7$s ON %8$s WHERE level < 3 AND %9$s) step
   ORDER BY %10$s LIMIT 20)) SELECT %11$s FROM %1$s"""
        .formatted(
            name,
            // CASE removes a type's modifier, on which PostgreSQL needs both terms to agree.
            Column.nameOutputs(types).stream()
                .map(column -> "CASE WHEN true THEN %1$s END AS %1$s".formatted(column.sql()))
                .collect(Collectors.joining(", ")),
            isolated.generateOrderedQuery(types, List.of(), depth),
            choices.pickText("", "ALL"),
            formatItems(types, type -> isolated.expressions.generateLeaf(type, scope)),
            choices.pickText("INNER", "LEFT"),
            edges.sql(),
            isolated.expressions.generateJoinKey(columns, edges.columns()),
            choices.nextChance(50) ? "true" : isolated.expressions.generatePredicate(scope, depth),
            ordering,
            Column.formatList(Column.nameOutputs(types)));
  }

  public String generateOrderedQuery(List<SqlType> types, List<Column> outer, int depth) {
    return "SELECT * FROM ("
        + generateQuery(types, outer, depth)
        + ") o ORDER BY "
        + generateOrdering(Column.nameOutputs(types));
  }

  /** Returns a query of at most one row. */
  String generateScalarQuery(SqlType type, List<Column> outer, int depth) {
    return choices.nextChance(65)
        ? generateAggregation(List.of(type), outer, depth, false)
        : generateOrderedQuery(List.of(type), outer, depth) + " LIMIT 1";
  }

  /** Returns a query whose result is rounded, and so cannot be an input of another. */
  public String generateInexactQuery() {
    Relation from = generateFilteredFrom(List.of(), 1);
    String key = choices.pickElement(from.columns()).sql();
    String call = expressions.generateAggregate(Templates.INEXACT_AGGREGATES, from.columns());
    return switch (choices.nextInt(4)) {
      case 0 -> "SELECT " + call + " AS inexact" + from.sql();
      case 1 ->
          "SELECT DISTINCT %s, round(percent_rank() OVER w * 1e6), round(cume_dist() OVER w * 1e6)%s WINDOW w AS (ORDER BY %s)"
              .formatted(key, from.sql(), key);
      case 2 ->
          "SELECT %s, percentile_cont(0.3) WITHIN GROUP (ORDER BY %s)%s GROUP BY 1"
              .formatted(
                  key, expressions.generateLeaf(SqlType.NUMERIC, from.columns()), from.sql());
      default -> "SELECT " + key + ", " + call + " AS inexact" + from.sql() + " GROUP BY 1";
    };
  }

  Relation generateRelation(List<Column> outer, int depth) {
    String alias = choices.createName("r");
    if (!visibleCtes.isEmpty() && choices.nextChance(60)) {
      Relation cte = choices.pickElement(visibleCtes);
      return new Relation(cte.sql() + " " + alias, Column.qualifyAll(alias, cte.columns()));
    }
    if (depth > 0 && choices.nextChance(30)) {
      List<SqlType> types = choices.generateList(4, choices::pickType);
      return new Relation(
          "(" + generateQuery(types, outer, depth - 1) + ") " + alias,
          Column.qualifyAll(alias, Column.nameOutputs(types)));
    }
    if (choices.nextChance(4)) {
      return new Relation(
          "generate_series(%s %% 5, 6) %s(g)"
              .formatted(expressions.generateLeaf(SqlType.INTEGER, outer), alias),
          List.of(new Column(alias + ".g", SqlType.INTEGER)));
    }
    Table table =
        choices.pickElement(
            tables.stream()
                .filter(
                    candidate ->
                        outer.isEmpty() || candidate.rowCount() <= MAX_CORRELATED_ROW_COUNT)
                .toList());
    return new Relation(
        table.formatSource() + " " + alias, Column.qualifyAll(alias, Table.COLUMNS));
  }

  private Relation generateJoins(List<Column> outer, int depth, int joinCount) {
    if (joinCount == 0) {
      return generateRelation(outer, depth);
    }
    int rightJoinCount = choices.nextChance(25) ? choices.nextInt(joinCount) : 0;
    Relation left = generateJoins(outer, depth, joinCount - 1 - rightJoinCount);
    if (depth > 0 && choices.nextChance(12)) {
      String alias = choices.createName("r");
      List<SqlType> types = choices.generateList(3, choices::pickType);
      return new Relation(
          "(%s %s JOIN LATERAL (%s) %s ON true)"
              .formatted(
                  left.sql(),
                  choices.pickText("INNER", "LEFT"),
                  generateQuery(types, Column.concatenateLists(left.columns(), outer), depth - 1),
                  alias),
          Column.concatenateLists(
              left.columns(), Column.qualifyAll(alias, Column.nameOutputs(types))));
    }
    Relation right = generateJoins(outer, depth, rightJoinCount);
    List<Column> columns = Column.concatenateLists(left.columns(), right.columns());
    Supplier<String> key = () -> expressions.generateJoinKey(left.columns(), right.columns());
    String kind = choices.pickText("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
    String condition =
        choices.nextChance(7)
            ? expressions.generatePredicate(columns, 0)
            : key.get()
                + choices.generateOptional(
                    30, () -> choices.pickText(" AND ", " AND ", " AND ", " OR ") + key.get())
                + choices.generateOptional(
                    35,
                    () ->
                        " AND "
                            + expressions.generatePredicate(
                                choices.nextChance(15)
                                    ? Column.concatenateLists(columns, outer)
                                    : columns,
                                kind.equals("INNER") ? depth : 0))
                + choices.generateOptional(
                    depth > 0 && !kind.equals("FULL") ? 6 : 0,
                    () -> " AND " + expressions.generateSubqueryPredicate(columns, depth - 1));
    return new Relation(
        "(%s %s JOIN %s ON %s)".formatted(left.sql(), kind, right.sql(), condition), columns);
  }

  /** Returns the FROM and WHERE clauses. */
  private Relation generateFilteredFrom(List<Column> outer, int depth) {
    Relation from =
        generateJoins(
            outer,
            depth,
            choices.nextChance(outer.isEmpty() ? 45 : 75)
                ? 0
                : 1 + choices.nextInt(1 + choices.nextInt(3)));
    List<String> conditions = new ArrayList<>();
    if (!outer.isEmpty() && choices.nextChance(70)) {
      conditions.add(expressions.generateJoinKey(outer, from.columns()));
    }
    if (choices.nextChance(60)) {
      conditions.add(
          expressions.generatePredicate(
              choices.nextChance(50)
                  ? Column.concatenateLists(from.columns(), outer)
                  : from.columns(),
              depth));
    }
    return new Relation(
        " FROM "
            + from.sql()
            + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions)),
        from.columns());
  }

  private String generateAggregation(
      List<SqlType> types, List<Column> outer, int depth, boolean isGrouped) {
    Relation from = generateFilteredFrom(outer, depth);
    List<Column> keys =
        isGrouped ? choices.generateList(3, () -> choices.pickElement(from.columns())) : List.of();
    List<Column> scope = new ArrayList<>(keys);
    for (SqlType type : types) {
      scope.add(new Column(generateGroupAggregate(type, from.columns()), type));
    }
    String anyKey = isGrouped ? choices.pickElement(keys).sql() : "";
    if (isGrouped && choices.nextChance(25)) {
      scope.add(
          new Column("grouping(" + anyKey + ", " + keys.getFirst().sql() + ")", SqlType.INTEGER));
    }
    String grouping =
        !isGrouped
            ? "()"
            : choices.nextChance(70)
                ? Column.formatList(keys)
                : choices
                    .pickText(
                        "ROLLUP (KEYS)",
                        "CUBE (KEYS)",
                        "GROUPING SETS ((KEYS), (), (ANY))",
                        "ANY, ROLLUP (KEYS)")
                    .replace("KEYS", Column.formatList(keys))
                    .replace("ANY", anyKey);
    return "SELECT "
        + formatItems(
            types,
            type ->
                choices.nextChance(70)
                    ? expressions.generateLeaf(type, scope)
                    : expressions.generateExpression(type, scope, 0))
        + from.sql()
        + " GROUP BY "
        + grouping
        + choices.generateOptional(25, () -> " HAVING " + expressions.generatePredicate(scope, 0));
  }

  private String generateGroupAggregate(SqlType type, List<Column> scope) {
    String argument = Outcome.inlineConstants(expressions.generateLeaf(type, scope));
    if (choices.nextChance(70) && !Templates.AGGREGATES.get(type).isEmpty()) {
      return expressions.generateAggregate(Templates.AGGREGATES.get(type), scope);
    }
    return switch (type) {
      case BIGINT ->
          choices.pickText(
              "count(DISTINCT " + choices.pickElement(scope).sql() + ")",
              "count(DISTINCT (%s, %s))"
                  .formatted(choices.pickElement(scope).sql(), choices.pickElement(scope).sql()),
              "sum(DISTINCT " + expressions.generateLeaf(SqlType.INTEGER, scope) + ")");
      case TEXT ->
          "left(string_agg("
              + choices.pickText("", "DISTINCT ")
              + argument
              + ", ',' ORDER BY "
              + argument
              + " DESC), 50)";
      case JSONB -> "(jsonb_agg(%1$s ORDER BY %1$s) -> 1)".formatted(argument);
      case INTEGER_ARRAY, TIMESTAMPTZ_ARRAY, TEXT_ARRAY ->
          choices.pickText("min(", "max(") + argument + ")";
      default ->
          choices.pickText("mode()", "percentile_disc(0.5)")
              + " WITHIN GROUP (ORDER BY "
              + argument
              + ")";
    };
  }

  /** The window {@code total} orders by every input column, so its peers cannot be told apart. */
  private String generateWindowQuery(List<SqlType> types, List<Column> outer, int depth) {
    Relation from = generateFilteredFrom(outer, depth);
    List<SqlType> inputTypes =
        Stream.concat(Stream.of(SqlType.INTEGER, choices.pickType()), types.stream()).toList();
    List<Column> inputs = Column.qualifyAll("w", Column.nameOutputs(inputTypes));
    Supplier<String> partitioning =
        () ->
            choices.generateOptional(70, () -> "PARTITION BY " + choices.pickElement(inputs).sql());
    return "SELECT %s FROM (SELECT %s%s) w WINDOW total AS (%s ORDER BY %s)"
        .formatted(
            formatItems(
                types,
                type ->
                    choices.nextChance(30)
                        ? expressions.generateLeaf(type, inputs)
                        : generateWindowCall(type, inputs, partitioning.get())),
            formatItems(inputTypes, type -> expressions.generateLeaf(type, from.columns())),
            from.sql(),
            partitioning.get(),
            generateOrdering(inputs));
  }

  private String generateWindowCall(SqlType type, List<Column> inputs, String partitioning) {
    String ordering = " ORDER BY " + generateOrdering(List.of(choices.pickElement(inputs)));
    if (type == SqlType.BIGINT && choices.nextChance(50)) {
      return choices.pickText(
          "row_number() OVER total",
          "ntile(4) OVER total::int8",
          "rank() OVER (" + partitioning + ordering + ")",
          "dense_rank() OVER (" + partitioning + ordering + ")");
    }
    if (Templates.AGGREGATES.get(type).isEmpty() || choices.nextChance(35)) {
      return Templates.expandTemplate(
              choices.pickText(
                  "lag({*})",
                  "lead({*}, 2)",
                  "lag({*}, {s}, {*})",
                  "first_value({*})",
                  "last_value({*})",
                  "nth_value({*}, 2)"),
              choices,
              type,
              type,
              operand -> expressions.generateLeaf(operand, inputs))
          + " OVER (total ROWS"
          // PostgreSQL 18.6 picks a wrong row if such a frame does not contain the current row.
          + generateFrame("2").replaceFirst("(FOLLOWING AND .*|AND 2 PRECEDING) EXCLUDE TIES", "$1")
          + ")";
    }
    return expressions.generateAggregate(Templates.AGGREGATES.get(type), inputs)
        + " OVER ("
        + switch (choices.nextInt(5)) {
          case 0 -> partitioning;
          case 1 -> partitioning + ordering;
          case 2 -> partitioning + ordering + " GROUPS" + generateFrame("1");
          case 3 -> partitioning + generateRangeFrame(inputs);
          default -> "total ROWS" + generateFrame("3");
        }
        + ")";
  }

  private String generateRangeFrame(List<Column> inputs) {
    Column key =
        choices.pickElement(
            inputs.stream()
                .filter(column -> "silrfnwdpzv".indexOf(column.type().letter) >= 0)
                .toList());
    return " ORDER BY "
        + generateOrdering(List.of(key))
        + " RANGE"
        + generateFrame(
            "dpzv".indexOf(key.type().letter) >= 0
                ? choices.pickText("interval '1 mon'", "interval '36 hours'")
                : "2");
  }

  private String generateFrame(String offset) {
    List<String> bounds =
        List.of(
            "UNBOUNDED PRECEDING",
            offset + " PRECEDING",
            "CURRENT ROW",
            offset + " FOLLOWING",
            "UNBOUNDED FOLLOWING");
    int start = choices.nextInt(4);
    return " BETWEEN "
        + bounds.get(start)
        + " AND "
        + choices.pickElement(bounds.subList(Math.max(1, start), 5))
        + choices.generateOptional(
            30, () -> " EXCLUDE " + choices.pickText("CURRENT ROW", "GROUP", "TIES"));
  }

  private String generateOrdering(List<Column> columns) {
    return columns.stream()
        .map(
            column ->
                column.sql()
                    + choices.pickText("", "", " DESC", " NULLS FIRST", " DESC NULLS LAST"))
        .collect(Collectors.joining(", "));
  }

  private static String formatItems(List<SqlType> types, Function<SqlType, String> item) {
    return Column.nameOutputs(types).stream()
        .map(column -> item.apply(column.type()) + " AS " + column.sql())
        .collect(Collectors.joining(", "));
  }
}
