package io.wharf.sql.binder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Statement;
import io.wharf.sql.parser.Parser;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class PostgresConformanceTest {
  private static final Pattern TOKEN = Pattern.compile("'[^']*'|[\\w$]+|::|[<>=]+|\\S");

  private final FakeSession session = new FakeSession(readResource("schema.sql"));
  private final List<String> lines =
      readResource("statements.txt")
          .lines()
          .filter(line -> !line.isEmpty() && !line.startsWith("#"))
          .toList();

  @TestFactory
  Stream<DynamicTest> reportsTheColumnsAndErrorsThatPostgresReports() {
    return IntStream.range(0, lines.size() / 2)
        .mapToObj(
            index -> {
              String sql = lines.get(2 * index);
              return DynamicTest.dynamicTest(
                  sql,
                  () ->
                      assertThat("  -> " + describe(sql))
                          .as(sql)
                          .isEqualTo(lines.get(2 * index + 1)));
            });
  }

  @Test
  void givesAValidPlanOrASqlStateForMutatedStatements() {
    List<List<String>> statements =
        lines.stream()
            .filter(line -> !line.startsWith(" "))
            .map(line -> TOKEN.matcher(line).results().map(match -> match.group()).toList())
            .toList();
    SplittableRandom random = new SplittableRandom(1);
    int boundCount = 0;
    for (int iteration = 0; iteration < Integer.getInteger("iterations", 40_000); iteration++) {
      List<String> tokens = new ArrayList<>(statements.get(random.nextInt(statements.size())));
      for (int remaining = random.nextInt(1, 3); remaining > 0; remaining--) {
        List<String> donor = statements.get(random.nextInt(statements.size()));
        int start = random.nextInt(tokens.size() + 1);
        int donorStart = random.nextInt(donor.size());
        tokens.subList(start, Math.min(tokens.size(), start + random.nextInt(4))).clear();
        tokens.addAll(
            start,
            donor.subList(donorStart, Math.min(donor.size(), donorStart + random.nextInt(8))));
      }
      String sql = String.join(" ", tokens);
      try {
        for (Statement statement : Parser.parse(sql)) {
          PlanInvariants.check(Binder.bind(statement, session));
          boundCount++;
        }
      } catch (WharfException e) {
        assertThat(e.getSqlState()).as(sql).isNotEqualTo(SqlState.INTERNAL_ERROR);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(sql, e);
      }
    }
    assertThat(boundCount).isGreaterThan(500);
  }

  private String describe(String sql) {
    try {
      BoundStatement statement = session.bind(sql);
      PlanInvariants.check(statement);
      List<String> parts = new ArrayList<>();
      statement
          .parameterTypes()
          .forEach(type -> parts.add("$" + (parts.size() + 1) + " " + type.kind().getSqlName()));
      statement
          .resultColumns()
          .forEach(column -> parts.add(column.name() + " " + column.type().kind().getSqlName()));
      return parts.isEmpty() ? "ok" : String.join(", ", parts);
    } catch (WharfException e) {
      return e.getSqlState().getCode();
    }
  }

  private static String readResource(String name) {
    try (InputStream input =
        requireNonNull(PostgresConformanceTest.class.getResourceAsStream(name))) {
      return new String(input.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
