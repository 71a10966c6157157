package io.wharf.tests.differential;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Runs one sqllogictest file, as the engine "postgresql". Where Wharf's answer is not the recorded
 * one, which is SQLite's, it must be PostgreSQL's. Indexes and unique constraints are left out,
 * since they change no answer.
 */
final class LogicTestRun {
  enum Verdict {
    RECORDED_ANSWER,
    POSTGRES_ANSWER,
    UNSUPPORTED,
    WRONG
  }

  private static final Pattern INDEX_STATEMENT =
      Pattern.compile("(CREATE|DROP) (UNIQUE )?INDEX .*", Pattern.DOTALL);

  final Map<Verdict, Integer> recordCounts = new EnumMap<>(Verdict.class);

  /** A description of each record that is {@link Verdict#WRONG} or {@link Verdict#UNSUPPORTED}. */
  final List<String> failures = new ArrayList<>();

  private final Connection wharf;
  private final Connection postgres;

  LogicTestRun(Connection wharf, Connection postgres) {
    this.wharf = wharf;
    this.postgres = postgres;
  }

  /**
   * Runs every statement, and one in {@code queryInterval} queries, in a schema that it drops at
   * the end.
   */
  void runScript(String name, String script, int queryInterval) {
    String schema = name.replaceAll("\\W", "_");
    runStatement(name, "CREATE SCHEMA " + schema + "; SET search_path = " + schema, true);
    int queryCount = 0;
    for (String record : script.split("\\R{2,}", -1)) {
      List<String> lines = record.lines().filter(line -> !line.startsWith("#")).toList();
      boolean isSkipped =
          lines.stream()
              .anyMatch(
                  line ->
                      line.startsWith("skipif postgresql")
                          || (line.startsWith("onlyif") && !line.startsWith("onlyif postgresql")));
      lines =
          lines.stream()
              .dropWhile(line -> line.startsWith("skipif") || line.startsWith("onlyif"))
              .toList();
      if (isSkipped || lines.isEmpty()) {
        continue;
      }
      List<String> header = List.of(lines.getFirst().split(" "));
      String sql =
          lines.stream()
              .skip(1)
              .takeWhile(line -> !line.equals("----"))
              .collect(Collectors.joining("\n"));
      if (header.getFirst().equals("halt")) {
        break;
      } else if (header.getFirst().equals("statement") && !INDEX_STATEMENT.matcher(sql).matches()) {
        runStatement(name, sql.replaceAll(" PRIMARY KEY| UNIQUE", ""), header.get(1).equals("ok"));
      } else if (header.getFirst().equals("query") && queryCount++ % queryInterval == 0) {
        Outcome actual = Outcome.execute(wharf, sql);
        List<String> recorded =
            lines.stream().dropWhile(line -> !line.equals("----")).skip(1).toList();
        judgeRecord(
            name,
            sql,
            actual,
            actual.isSuccess() && matchesRecorded(actual, header, recorded),
            () -> Outcome.execute(postgres, sql));
      }
    }
    runStatement(name, "DROP SCHEMA " + schema + " CASCADE", true);
  }

  private void runStatement(String name, String sql, boolean expectsSuccess) {
    Outcome expected = Outcome.execute(postgres, sql);
    Outcome actual = Outcome.execute(wharf, sql);
    judgeRecord(name, sql, actual, actual.isSuccess() == expectsSuccess, () -> expected);
  }

  private void judgeRecord(
      String name,
      String sql,
      Outcome actual,
      boolean isRecordedAnswer,
      Supplier<Outcome> postgresOutcome) {
    Verdict verdict = Verdict.RECORDED_ANSWER;
    if (!isRecordedAnswer) {
      Optional<String> difference = postgresOutcome.get().findDifference(actual, false);
      verdict =
          difference.isEmpty()
              ? Verdict.POSTGRES_ANSWER
              : actual.sqlState().equals("0A000") ? Verdict.UNSUPPORTED : Verdict.WRONG;
      difference.ifPresent(text -> failures.add(name + ": " + text + "\n  " + sql));
    }
    recordCounts.merge(verdict, 1, Integer::sum);
  }

  /** {@code header} is "query", a letter for the type of each column, and the sort mode. */
  private static boolean matchesRecorded(
      Outcome outcome, List<String> header, List<String> recorded) {
    String types = header.get(1);
    if (types.length() != outcome.columns().size()) {
      return false;
    }
    Stream<String[]> rows =
        outcome.rows().stream()
            .map(
                row ->
                    IntStream.range(0, row.size())
                        .mapToObj(index -> formatValue(types.charAt(index), row.get(index)))
                        .toArray(String[]::new));
    Stream<String> unsorted =
        (header.contains("rowsort") ? rows.sorted(Arrays::compare) : rows).flatMap(Arrays::stream);
    List<String> values = (header.contains("valuesort") ? unsorted.sorted() : unsorted).toList();
    return values.equals(recorded)
        || recorded.equals(List.of(values.size() + " values hashing to " + hashValues(values)));
  }

  private static String formatValue(char type, String value) {
    if (type == 'T' || !value.matches("-?\\d[\\d.e+-]*")) {
      return value.isEmpty() ? "(empty)" : value;
    }
    return new BigDecimal(value)
        .setScale(type == 'I' ? 0 : 3, type == 'I' ? RoundingMode.DOWN : RoundingMode.HALF_UP)
        .toPlainString();
  }

  private static String hashValues(List<String> values) {
    try {
      MessageDigest digest = MessageDigest.getInstance("MD5");
      values.forEach(value -> digest.update((value + "\n").getBytes(StandardCharsets.UTF_8)));
      return HexFormat.of().formatHex(digest.digest());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
