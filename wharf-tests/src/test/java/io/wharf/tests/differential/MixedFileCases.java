package io.wharf.tests.differential;

import java.util.ArrayList;
import java.util.List;

/**
 * Statements on a table whose files differ in NULLs and encoding, with join keys of other types.
 */
final class MixedFileCases {
  static final String CREATE_TABLE =
      "CREATE TABLE mixed (id int, account numeric(12, 0), city text, day date, customer text, at timestamptz, slots timestamptz[])";
  static final String TABLE_OPTIONS =
      " WITH (partitioning = 'bucket(account, 2)', auto_compaction = false)";

  private static final int INSERT_COUNT = 8;
  private static final int ROWS_PER_INSERT = 20_000;

  private MixedFileCases() {}

  static List<String> generateStatements(Choices choices) {
    List<String> statements = new ArrayList<>();
    for (int index = 0; index < INSERT_COUNT; index++) {
      statements.add(generateZoneChange(choices));
      statements.add(formatInsert(index));
    }
    for (String keys :
        List.of(
            "city, day, customer",
            "customer, account, city",
            "day, city, customer, at",
            "slots, city")) {
      statements.add(
          "SELECT n, count(*), sum(first_id) FROM (SELECT count(*) AS n, min(id) AS first_id FROM mixed GROUP BY %s) g GROUP BY n"
              .formatted(keys));
    }
    for (String keyType : List.of("smallint", "int", "bigint", "numeric(9, 2)", "float8")) {
      statements.addAll(
          List.of(
              generateZoneChange(choices),
              "CREATE TABLE keys AS SELECT %d::%s AS account"
                  .formatted(choices.nextInt(500), keyType),
              "UPDATE mixed m SET city = NULL FROM keys k WHERE m.account = k.account AND at = ANY (slots)",
              "DELETE FROM mixed WHERE account IN (TABLE keys) AND slots <> ARRAY[at]",
              "DROP TABLE keys"));
    }
    statements.add("SELECT count(*), count(city), sum(id) FROM mixed");
    return statements;
  }

  private static String generateZoneChange(Choices choices) {
    return "SET TIME ZONE '%s'"
        .formatted(choices.pickText("Europe/Berlin", "Asia/Kathmandu", "America/Havana"));
  }

  /** The customers have a dictionary, a dictionary and a few NULLs, or too many values for one. */
  private static String formatInsert(int index) {
    String customer =
        switch (index % 4) {
          case 1 -> "CASE WHEN g % 5003 > 0 THEN 'customer' || g % 3001 END";
          case 3 -> "md5(g::text)";
          default -> "'customer' || g % 3001";
        };
    return """
        INSERT INTO mixed
        SELECT g, g %% 500, 'city' || (g %% 3001 + g %% 3) %% 997, DATE '2024-01-01' + g / 7 %% 2, %s,
          DATE '2024-03-30' + g %% 3, ARRAY[DATE '2024-03-30' + g %% 7]::timestamptz[]
        FROM generate_series(%d, %d) g"""
        .formatted(customer, index * ROWS_PER_INSERT + 1, (index + 1) * ROWS_PER_INSERT);
  }
}
