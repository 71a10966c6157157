package io.wharf.tests.differential;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A table with a unique {@code id} and a column of each type.
 *
 * @param paddingRowCount rows that exist only in Wharf and that {@link #formatGuard} hides. They
 *     make the planner choose the plans of large tables, and spread the other rows over pages and
 *     row groups, while PostgreSQL answers quickly.
 */
public record Table(String name, String options, int rowCount, int paddingRowCount) {
  public static final List<Column> COLUMNS =
      Stream.concat(
              Stream.of(new Column("id", SqlType.INTEGER)),
              Arrays.stream(SqlType.values())
                  .map(type -> new Column(String.valueOf(type.letter), type)))
          .toList();

  public static String generatePartitioning(Choices choices) {
    return "partitioning = '%s'"
        .formatted(
            choices.pickText(
                "b, year(d)",
                "s",
                "month(z)",
                "r",
                "u",
                "day(d)",
                "",
                "hour(z)",
                "bucket(i, 4), bucket(t, 3)",
                "bucket(n, 3), bucket(u, 2)",
                "bucket(w, 3), bucket(d, 2)"));
  }

  public String formatCreate() {
    return Arrays.stream(SqlType.values())
        .map(type -> type.letter + " " + type.getColumnType())
        .collect(
            Collectors.joining(
                ", ",
                "CREATE TABLE " + name + " (id int NOT NULL, is_padding bool DEFAULT false, ",
                ")"));
  }

  /**
   * Returns an INSERT that lacks only the arguments of its series. An id above {@code rowCount} is
   * padding.
   */
  UnaryOperator<String> prepareInsert(
      Choices choices, Function<SqlType, List<String>> valuesOfType) {
    String values =
        Arrays.stream(SqlType.values())
            .map(type -> formatValue(choices, type, valuesOfType.apply(type)))
            .collect(Collectors.joining(", "));
    return series ->
        "INSERT INTO %s (is_padding, %s) SELECT g > %d, g, %s FROM generate_series(%s) g"
            .formatted(name, Column.formatList(COLUMNS), rowCount, values, series);
  }

  /**
   * Returns a condition that hides the padding, and that the planner estimates to be true for most
   * rows.
   */
  String formatGuard(String alias) {
    return paddingRowCount == 0
        ? "true"
        : "(NOT "
            + alias
            + ".is_padding OR "
            + alias
            + ".id / 2 = "
            + alias
            + ".id + 7777777) IS NOT FALSE";
  }

  String formatSource() {
    return paddingRowCount == 0
        ? name
        : "(SELECT * FROM " + name + " WHERE " + formatGuard(name) + ")";
  }

  /** Mixes the type's values, NULL, and for some types values that are almost unique. */
  public static String formatValue(Choices choices, SqlType type, List<String> values) {
    StringBuilder sql =
        new StringBuilder(
            "CASE g::int8 * %d %% 1009 %% %d"
                .formatted(1 + choices.nextInt(1000), values.size() * 3 / 2 + 2));
    for (int index = 0; index < values.size(); index++) {
      sql.append(" WHEN ")
          .append(index)
          .append(" THEN ")
          .append(type.formatLiteral(values.get(index)));
    }
    return sql + " WHEN " + values.size() + " THEN NULL ELSE " + formatDistinctValue(type) + " END";
  }

  /** Returns an expression of {@code g} that is almost unique, or else the type's first value. */
  public static String formatDistinctValue(SqlType type) {
    return switch (type) {
      case INTEGER -> "g * 37 % 20011";
      case BIGINT -> "g::int8 * 3";
      case DOUBLE -> "g::float8 / 4";
      case NUMERIC -> "g * 0.25";
      case WHOLE_NUMERIC -> "g";
      case DATE -> "date '2024-01-31' + g % 5";
      case JSONB -> "jsonb_build_object('a', g)";
      case INTEGER_ARRAY -> "ARRAY[g % 3, g]";
      case TEXT, LABEL -> "'k' || g";
      case TIMESTAMP -> "timestamp '2024-01-01' + g * interval '1 hour'";
      default -> type.formatLiteral(type.listOrdinaryValues().getFirst());
    };
  }
}
