package io.wharf.bench.overload;

import static java.util.stream.Collectors.joining;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The roles, tables, views and files that the large statements use. */
final class OverloadSchema {
  /** The name of the user, and of its schema. */
  static final String NAME = "bench_overload";

  static final int ROLE_COUNT = 100;

  /** The number of the empty tables {@code report_1} and so on, which fill the catalog. */
  static final int TABLE_COUNT = 300;

  static final int COLUMN_COUNT = 50;

  /** The view {@code layer_n} expands to 2^n scans. */
  static final int VIEW_DEPTH = 12;

  private OverloadSchema() {}

  static String getRoleName(int roleNumber) {
    return NAME + "_role_" + roleNumber;
  }

  static List<String> listCreateUserStatements(String password, Path directory) {
    return List.of(
        "CREATE USER %s PASSWORD '%s'".formatted(NAME, password),
        "CREATE SCHEMA %1$s AUTHORIZATION %1$s".formatted(NAME),
        "GRANT ALL ON LOCATION '%s/' TO %s".formatted(directory, NAME),
        formatList(ROLE_COUNT, "; ", number -> "CREATE ROLE " + getRoleName(number)));
  }

  static List<String> listDropUserStatements(boolean userExists) {
    String dropSchema = "DROP SCHEMA IF EXISTS " + NAME + " CASCADE";
    return List.of(
        userExists ? dropSchema + "; DROP OWNED BY " + NAME : dropSchema,
        "DROP ROLE IF EXISTS %s, %s"
            .formatted(NAME, formatList(ROLE_COUNT, ", ", OverloadSchema::getRoleName)));
  }

  /** Returns the user's statements that create everything, with {@code rowCount} facts. */
  static List<String> listSetupStatements(int rowCount, Path inputDirectory) {
    List<String> statements = new ArrayList<>(listTableStatements(rowCount));
    statements.addAll(listViewStatements());
    statements.addAll(listExportStatements(inputDirectory));
    return statements;
  }

  private static List<String> listTableStatements(int rowCount) {
    String columns = formatList(COLUMN_COUNT, ", ", "c%d text"::formatted);
    return List.of(
        """
        CREATE TABLE facts AS
        SELECT i::bigint AS id, i::bigint * 7919 %% 1000003 AS account, date '2026-01-01' + i %% 365 AS sale_date,
          md5(i::text) AS note, (i %% 1000)::numeric(12,2) AS amount
        FROM generate_series(1, %d) i
        """
            .formatted(rowCount),
        "CREATE TABLE documents AS SELECT i AS id, i || repeat('lorem ipsum ', 80000) AS body FROM generate_series(1, 10) i",
        "CREATE TABLE partitioned (id bigint, account bigint, note text) WITH (partitioning = 'account')",
        "CREATE TABLE accounts AS SELECT i::bigint AS account, 'region ' || i % 50 AS region, i % 1000 AS tier FROM generate_series(0, 1000002) i",
        formatList(
            TABLE_COUNT, "; ", number -> "CREATE TABLE report_%d (%s)".formatted(number, columns)));
  }

  private static List<String> listViewStatements() {
    return List.of(
        "CREATE VIEW layer_0 AS SELECT id, note FROM facts",
        formatList(
            VIEW_DEPTH - 1,
            "; ",
            depth ->
                "CREATE VIEW layer_%d AS SELECT * FROM layer_%2$d UNION ALL SELECT id + 1, note FROM layer_%2$d"
                    .formatted(depth, depth - 1)),
        "CREATE VIEW listed_facts AS SELECT * FROM facts WHERE account IN (%s)"
            .formatted(formatList(10_000, ", ", Integer::toString)),
        "CREATE MATERIALIZED VIEW daily_amounts AS SELECT sale_date, amount, sum(account) AS total FROM facts GROUP BY 1, 2");
  }

  private static List<String> listExportStatements(Path inputDirectory) {
    return Stream.of(
            "COPY facts TO '$input/facts/' (FORMAT parquet)",
            "COPY (SELECT * FROM facts WHERE id <= 20000) TO '$input/partitions/' (FORMAT parquet, PARTITION_BY (amount))",
            "COPY (SELECT id, %s FROM facts WHERE id <= 5000) TO '$input/columns.parquet' (FORMAT parquet)"
                .formatted(formatList(1000, ", ", "id + %1$d AS c%1$d"::formatted)),
            "COPY documents TO '$input/documents.parquet' (FORMAT parquet)",
            "COPY (SELECT * FROM facts WHERE id <= 1000000) TO '$input/facts.csv' (FORMAT csv, HEADER)",
            "COPY documents TO '$input/documents.csv' (FORMAT csv, HEADER)")
        .map(sql -> sql.replace("$input", inputDirectory.toString()))
        .toList();
  }

  /** Joins the elements that {@code formatElement} gives for the numbers 1 to {@code size}. */
  static String formatList(int size, String separator, IntFunction<String> formatElement) {
    return IntStream.rangeClosed(1, size).mapToObj(formatElement).collect(joining(separator));
  }
}
