package io.wharf.bench.overload;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;

/**
 * Draws valid statements that need much memory, disk or time. Sizes are log-uniform, so that some
 * fall just below each limit of the engine, and some far above it. Not thread-safe.
 */
final class LargeStatementGenerator {
  /** The ratio between the largest and the smallest size of a statement. */
  private static final double SIZE_RANGE = 1000;

  private final SplittableRandom random;
  private final List<LargeStatementKind> kinds;
  private final int rowCount;
  private final int sessionIndex;

  record LargeStatement(LargeStatementKind kind, String sql) {}

  LargeStatementGenerator(
      SplittableRandom random, List<LargeStatementKind> kinds, int rowCount, int sessionIndex) {
    this.kinds = kinds;
    this.random = random;
    this.rowCount = rowCount;
    this.sessionIndex = sessionIndex;
  }

  /** A statement names its input files as {@code $input}, and its output as {@code $output}. */
  LargeStatement drawStatement() {
    LargeStatementKind kind = kinds.get(random.nextInt(kinds.size()));
    return new LargeStatement(kind, drawSql(kind));
  }

  /** Returns a number from {@code max / SIZE_RANGE} to {@code max}, and at least 1. */
  int drawSize(int max) {
    return (int) Math.ceil(max / Math.pow(SIZE_RANGE, random.nextDouble()));
  }

  private String drawSql(LargeStatementKind kind) {
    String facts =
        "(SELECT * FROM facts WHERE id <= %d)"
            .formatted(random.nextBoolean() ? rowCount : drawSize(rowCount));
    String template =
        switch (kind) {
          case WIDE_VALUES -> drawWideQuery();
          case LONG_LIST -> drawListQuery();
          case LARGE_PLAN -> drawLargePlan();
          case MANY_GROUPS ->
              drawOneOf(
                  "SELECT note, account, count(*), avg(amount) FROM $facts f GROUP BY 1, 2 ORDER BY 3, 1 LIMIT 10",
                  "SELECT count(DISTINCT note), count(DISTINCT account), sum(amount) FROM $facts f",
                  "SELECT count(*) FROM (SELECT 1 FROM $facts f GROUP BY CUBE (id, account, sale_date, note)) g",
                  "SELECT count(*) FROM (SELECT note FROM $facts f EXCEPT SELECT md5(note) FROM facts) e",
                  "SELECT count(*) FROM (SELECT DISTINCT md5(i::text) FROM generate_series(1, $series) i) d");
          case LARGE_AGGREGATE ->
              "SELECT id %% $groups, %s FROM $facts f GROUP BY 1 ORDER BY 2 LIMIT 10"
                  .formatted(
                      drawOneOf(
                          "length(string_agg(note, ',' ORDER BY account))",
                          "length(string_agg($wide, ','))",
                          "cardinality(array_agg(note))",
                          "percentile_cont(0.5) WITHIN GROUP (ORDER BY account)",
                          "count(DISTINCT note)"));
          case LARGE_JOIN ->
              drawOneOf(
                  "SELECT count(*), max(a.note), max(b.note) FROM $facts a JOIN facts b ON a.account = b.id",
                  "SELECT max(a.note || b.note) FROM $facts a JOIN facts b ON a.id % $groups = b.id % $groups",
                  "SELECT count(*) FROM $facts a FULL JOIN facts b USING (note) JOIN facts c ON c.sale_date = a.sale_date",
                  "SELECT count(*) FROM $facts a JOIN facts b ON a.account < b.id",
                  "SELECT max(length(d.body || f.note)) FROM $facts f JOIN documents d ON d.id = f.id % 10",
                  "SELECT count(*) FROM facts WHERE note NOT IN (SELECT md5(note) FROM $facts f)");
          case LARGE_WINDOW ->
              "SELECT max(length(w::text)) FROM (SELECT %s OVER (PARTITION BY id %% $groups %s) AS w FROM $facts f) s"
                  .formatted(
                      drawOneOf(
                          "string_agg(note, ',')",
                          "max(note)",
                          "sum(amount)",
                          "rank()",
                          "lag($wide)"),
                      drawOneOf(
                          "",
                          "ORDER BY note",
                          "ORDER BY id ROWS BETWEEN 5000 PRECEDING AND 5000 FOLLOWING"));
          case LARGE_SORT ->
              drawOneOf(
                  "SELECT a.note, b.note FROM $facts a, facts b ORDER BY 1, 2",
                  "SELECT * FROM $facts f ORDER BY note LIMIT 10 OFFSET $series",
                  "SELECT DISTINCT ON (account) * FROM $facts f ORDER BY account, note");
          case LARGE_RESULT ->
              drawOneOf("SELECT * FROM $facts f", "SELECT * FROM $facts a, facts b");
          case LONG_COMPUTATION ->
              drawOneOf(
                  "SELECT max(md5(md5(i::text))) FROM generate_series(1, $series) i",
                  "SELECT count(*) FROM $facts f WHERE $wide LIKE '%a%b%c%z'",
                  "SELECT count(*) FROM $facts f WHERE $wide ~ '[a-f]+[0-9]+z'",
                  "WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n + 1 FROM r WHERE n < $series) SELECT count(*) FROM r",
                  "WITH RECURSIVE r(n, s) AS (SELECT 1, 'x'::text UNION ALL SELECT n + 1, s || s FROM r WHERE n < 40) SELECT max(length(s)) FROM r");
          case ROLLED_BACK_WRITE ->
              drawOneOf(
                  "INSERT INTO partitioned SELECT id, account, note FROM $facts f",
                  "INSERT INTO partitioned SELECT id, account % $groups, note FROM $facts f",
                  "CREATE TEMP TABLE copied AS SELECT id, $wide AS body FROM $facts f",
                  "UPDATE facts SET note = note || note WHERE id IN (SELECT account FROM $facts f)",
                  "MERGE INTO facts t USING $facts s ON t.note = s.note WHEN MATCHED THEN DELETE");
          // These rows give automatic compaction wide values to rewrite.
          case COMMITTED_WRITE ->
              "INSERT INTO documents SELECT i, i || repeat('lorem ipsum ', %d) FROM generate_series(1, 30) i"
                  .formatted(drawSize(100_000));
          case IDLE_CURSOR ->
              drawOneOf(
                  "SELECT * FROM facts",
                  "SELECT * FROM facts ORDER BY note",
                  "SELECT * FROM facts a JOIN facts b USING (note)");
          // Repetition creates automatic views, bucket slices and kept join tables.
          case REPEATED_QUERY ->
              drawOneOf(
                  "SELECT account, sum(amount) FROM facts GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10",
                  "SELECT sale_date, count(DISTINCT account) FROM facts WHERE amount < $groups GROUP BY 1",
                  "SELECT sale_date, sum(amount) FROM facts WHERE amount < $groups GROUP BY 1",
                  "SELECT a.region, sum(amount) FROM facts JOIN accounts a USING (account) WHERE a.tier < $groups GROUP BY 1");
          case VIEW_QUERY ->
              drawOneOf(
                  "SELECT max(note) FROM layer_%d WHERE id < $groups"
                      .formatted(random.nextInt(OverloadSchema.VIEW_DEPTH)),
                  drawList(100, " UNION ALL ", "SELECT count(*) + %d FROM listed_facts"::formatted),
                  "SELECT count(*), max(total) FROM daily_amounts WHERE amount < $groups");
          case MATERIALIZED_VIEW ->
              "DROP MATERIALIZED VIEW IF EXISTS summary_%1$d; CREATE MATERIALIZED VIEW summary_%1$d AS %2$s"
                  .formatted(
                      sessionIndex,
                      drawOneOf(
                          "SELECT sale_date, account % $groups AS branch, sum(amount) FROM facts GROUP BY 1, 2",
                          "SELECT account, count(*), max(note) FROM facts GROUP BY 1",
                          "SELECT id, count(*), max(body) FROM documents GROUP BY 1",
                          "SELECT * FROM $facts f ORDER BY note LIMIT $groups"));
          case SYSTEM_TABLE -> drawSystemQuery();
          case FILE_FUNCTION ->
              drawOneOf(
                      "SELECT count(*) FROM $files a JOIN $files b USING (id)",
                      "SELECT * FROM $files f",
                      "SELECT count(*) FROM (SELECT DISTINCT * FROM $files f) d",
                      drawList(200, " UNION ALL ", _ -> "SELECT max(id) FROM $files f"),
                      "CREATE TEMP TABLE loaded AS SELECT * FROM $files f")
                  .replace("$files", drawFileFunction());
          case FILE_EXPORT ->
              "COPY (%s) TO %s"
                  .formatted(
                      drawExportedQuery(),
                      drawOneOf(
                          "'$output/rows.csv' (FORMAT csv)",
                          "'$output/rows.parquet' (FORMAT parquet)",
                          "'$output/' (FORMAT csv, PARTITION_BY (branch))",
                          "'$output/' (FORMAT parquet, PARTITION_BY (branch))"));
          case CLIENT_EXPORT ->
              "COPY (%s) TO STDOUT (FORMAT %s)"
                  .formatted(drawExportedQuery(), drawOneOf("csv", "binary", "parquet"));
          case GRANT -> drawPrivilegeChange();
          case TEMPORARY_OBJECTS -> drawTemporaryObjects();
        };
    return template
        .replace("$facts", facts)
        .replace("$wide", "repeat(note, %d)".formatted(drawSize(32_768)))
        .replace("$groups", Integer.toString(drawSize(1000)))
        .replace("$series", Integer.toString(drawSize(1_000_000_000)));
  }

  private String drawWideQuery() {
    String value =
        drawOneOf(
            "$wide",
            "$wide || $wide",
            "upper($wide)",
            "lpad(note, %d, note)".formatted(drawSize(10_000_000)),
            "replace($wide, 'a', note)",
            "regexp_replace($wide, '[0-9]', note, 'g')",
            "array_to_string(string_to_array($wide, 'a'), note)");
    return drawOneOf(
            "SELECT max(length($value)) FROM $facts f",
            "SELECT count(DISTINCT $value) FROM $facts f",
            "SELECT length(v) FROM (SELECT $value AS v FROM $facts f ORDER BY 1 LIMIT 1000) s",
            "SELECT length(max($value)) FROM $facts f GROUP BY id % $groups",
            "SELECT id, length(max(body)) FROM documents GROUP BY 1")
        .replace("$value", value);
  }

  private String drawListQuery() {
    return switch (random.nextInt(5)) {
      case 0 ->
          "SELECT count(*) FROM facts WHERE account IN (%s)"
              .formatted(drawList(100_000, ", ", i -> Integer.toString(7 * i)));
      case 1 ->
          "SELECT count(*) FROM facts WHERE (id, account) IN (%s)"
              .formatted(drawList(20_000, ", ", i -> "(%d, %d)".formatted(i, 7 * i)));
      case 2 ->
          "SELECT count(*) FROM facts WHERE note = ANY (ARRAY[%s])"
              .formatted(drawList(100_000, ", ", "'n%d'"::formatted));
      case 3 ->
          "SELECT count(*) FROM facts JOIN (VALUES %s) v(id, name) USING (id)"
              .formatted(drawList(100_000, ", ", "(%1$d, 'n%1$d')"::formatted));
      default ->
          "SELECT max(CASE %s END) FROM facts"
              .formatted(
                  drawList(10_000, " ", "WHEN account = %1$d THEN note || '%1$d'"::formatted));
    };
  }

  private String drawLargePlan() {
    return switch (random.nextInt(5)) {
      case 0 ->
          drawList(
              2000, " UNION ALL ", "SELECT max(note) FROM facts WHERE account > %d"::formatted);
      case 1 ->
          "SELECT count(*) FROM facts f "
              + drawList(60, " ", "JOIN facts f%1$d ON f%1$d.id = f.account + %1$d"::formatted);
      case 2 ->
          "SELECT %s FROM $facts f GROUP BY account ORDER BY 1 LIMIT 1"
              .formatted(drawList(1500, ", ", "sum(amount * id + %d)"::formatted));
      case 3 ->
          "SELECT count(*) FROM facts WHERE "
              + drawList(10_000, " OR ", "(id > %1$d AND note LIKE '%%%1$d%%z')"::formatted);
      default ->
          "SELECT "
              + drawList(
                  1000, ", ", "(SELECT count(DISTINCT note) FROM facts WHERE id > %d)"::formatted);
    };
  }

  private String drawSystemQuery() {
    String table =
        drawOneOf(
            "system.files",
            "system.privileges",
            "system.column_privileges",
            "system.commits",
            "system.queries",
            "system.query_history",
            "system.audit_log",
            "pg_class",
            "pg_attribute",
            "pg_views",
            "information_schema.columns",
            "information_schema.table_privileges");
    return drawOneOf(
            "SELECT * FROM $table",
            "SELECT count(*) FROM (SELECT * FROM $table EXCEPT SELECT a.* FROM $table a, $table b) e",
            drawList(
                200, " UNION ALL ", _ -> "SELECT count(*) FROM (SELECT DISTINCT * FROM $table) t"))
        .replace("$table", table);
  }

  private String drawFileFunction() {
    return drawOneOf(
        "read_parquet('$input/facts/')",
        "read_parquet('$input/partitions/')",
        "read_parquet('$input/columns.parquet')",
        "read_parquet('$input/documents.parquet')",
        "read_csv('$input/facts.csv')",
        "read_csv('$input/documents.csv')");
  }

  /** The limits keep an export below about 100 MB of disk. */
  private String drawExportedQuery() {
    return drawOneOf(
        "SELECT *, account %% $groups AS branch FROM facts WHERE id <= %d"
            .formatted(drawSize(1_000_000)),
        "SELECT id % $groups AS branch, $wide AS body FROM facts WHERE id <= 100",
        "SELECT id %% 10 AS branch, %s FROM facts WHERE id <= 10000"
            .formatted(drawList(1500, ", ", "id + %1$d AS c%1$d"::formatted)));
  }

  private String drawPrivilegeChange() {
    String target =
        drawOneOf(
            "ALL ON ALL TABLES IN SCHEMA " + OverloadSchema.NAME,
            "SELECT (%s) ON %s"
                .formatted(
                    drawList(OverloadSchema.COLUMN_COUNT, ", ", "c%d"::formatted),
                    drawList(OverloadSchema.TABLE_COUNT, ", ", "report_%d"::formatted)));
    return drawOneOf("GRANT %s TO %s", "REVOKE %s FROM %s")
        .formatted(target, drawList(OverloadSchema.ROLE_COUNT, ", ", OverloadSchema::getRoleName));
  }

  private String drawTemporaryObjects() {
    return switch (random.nextInt(4)) {
      case 0 -> drawList(1000, "; ", "CREATE TEMP TABLE copy_%1$d (LIKE report_1)"::formatted);
      case 1 ->
          drawList(1000, "; ", "CREATE TEMP VIEW view_%d AS SELECT * FROM report_1"::formatted);
      case 2 ->
          "CREATE TEMP VIEW listed AS SELECT * FROM facts WHERE account IN (%s)"
              .formatted(drawList(100_000, ", ", Integer::toString));
      default ->
          "CREATE TEMP TABLE branches (id bigint, branch bigint) WITH (partitioning = 'branch'); "
              + "INSERT INTO branches SELECT id, id % $groups FROM facts WHERE id <= 100000";
    };
  }

  private String drawList(int maxSize, String separator, IntFunction<String> formatElement) {
    return OverloadSchema.formatList(drawSize(maxSize), separator, formatElement);
  }

  private String drawOneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
