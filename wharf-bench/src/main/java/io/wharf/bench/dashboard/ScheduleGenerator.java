package io.wharf.bench.dashboard;

import io.wharf.bench.dashboard.Request.Kind;
import io.wharf.bench.suite.SqlScript.Section;
import io.wharf.bench.workload.DuckDb;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws all requests of a run before it starts. Equal arguments give equal requests, so every
 * engine receives the same statements at the same offsets.
 *
 * @param queryRate the dashboard queries per second
 */
public record ScheduleGenerator(
    DashboardWorkload workload, long seed, double queryRate, Duration warmUp, Duration duration) {
  private static final int ROWS_PER_INSERT = 100;
  private static final Pattern PARAMETER = Pattern.compile("\\$\\{(\\w+)}");

  private record Arrival(Kind kind, Section section, long nanos) {}

  /** Returns the requests in arrival order. The checksums are last. */
  public List<Request> generateRequests() throws SQLException {
    SplittableRandom random = new SplittableRandom(seed);
    List<Arrival> arrivals = drawArrivals(random);
    List<Request> requests = new ArrayList<>();
    try (Connection duckDb = DuckDb.connect("");
        Statement statement = duckDb.createStatement()) {
      workload.createMacros(duckDb);
      List<String> texts = new ArrayList<>();
      try (ResultSet parameters = statement.executeQuery(formatParameterQuery(arrivals, random))) {
        for (Arrival arrival : arrivals) {
          parameters.next();
          texts.add(substituteParameters(arrival.section().text(), parameters));
        }
      }
      for (int index = 0; index < arrivals.size(); index++) {
        Arrival arrival = arrivals.get(index);
        String name = arrival.section().name();
        requests.add(
            arrival.kind() == Kind.INSERT
                ? new Request(
                    Kind.INSERT,
                    "insert_" + name,
                    arrival.nanos(),
                    formatInsert(statement, name, texts.get(index)))
                : new Request(arrival.kind(), name, arrival.nanos(), texts.get(index)));
      }
    }
    return requests;
  }

  private List<Arrival> drawArrivals(SplittableRandom random) {
    double totalQueryWeight = findSections(Kind.QUERY).stream().mapToDouble(Section::weight).sum();
    List<Arrival> arrivals = new ArrayList<>();
    for (Kind kind : Kind.values()) {
      for (Section section : findSections(kind)) {
        List<Long> offsets =
            switch (kind) {
              case QUERY ->
                  drawPoissonOffsets(random, queryRate * section.weight() / totalQueryWeight);
              case WRITE, INSERT -> drawPoissonOffsets(random, section.weight());
              case MERGE -> List.of(duration.toNanos() / 2);
              case CHECKSUM -> List.of(duration.toNanos());
            };
        offsets.forEach(nanos -> arrivals.add(new Arrival(kind, section, nanos)));
      }
    }
    arrivals.sort(Comparator.comparingLong(Arrival::nanos));
    return arrivals;
  }

  private List<Long> drawPoissonOffsets(SplittableRandom random, double ratePerSecond) {
    List<Long> offsets = new ArrayList<>();
    long nanos = -warmUp.toNanos();
    while (true) {
      nanos += (long) (random.nextExponential() / ratePerSecond * 1e9);
      if (nanos >= duration.toNanos()) {
        return offsets;
      }
      offsets.add(nanos);
    }
  }

  private List<Section> findSections(Kind kind) {
    return workload.script.findSections(kind.name().toLowerCase(Locale.ROOT));
  }

  /** Returns a query with one row of parameters for each arrival. */
  private String formatParameterQuery(List<Arrival> arrivals, SplittableRandom random) {
    StringJoiner draws = new StringJoiner(", ");
    long insertedRowCount = 0;
    for (int index = 0; index < arrivals.size(); index++) {
      draws.add(
          "(%s, %s, get_initial_row_count() + %s)"
              .formatted(index, random.nextLong(Long.MAX_VALUE), insertedRowCount));
      insertedRowCount += arrivals.get(index).kind() == Kind.INSERT ? ROWS_PER_INSERT : 0;
    }
    return "SELECT row_count, row_count + %s AS next_row_count, %s FROM (VALUES %s) draws(draw_index, seed, row_count) ORDER BY draw_index"
        .formatted(
            ROWS_PER_INSERT,
            String.join(", ", workload.script.findTexts("parameters").values()),
            draws);
  }

  private static String substituteParameters(String template, ResultSet parameters)
      throws SQLException {
    StringBuilder sql = new StringBuilder();
    Matcher matcher = PARAMETER.matcher(template);
    while (matcher.find()) {
      String value = parameters.getString(matcher.group(1));
      if (value == null) {
        throw new IllegalArgumentException("parameter " + matcher.group() + " is NULL");
      }
      matcher.appendReplacement(sql, Matcher.quoteReplacement(value));
    }
    return matcher.appendTail(sql).toString();
  }

  /** Returns an INSERT that has the rows of the DuckDB query {@code rowQuery} as literals. */
  private static String formatInsert(Statement duckDb, String table, String rowQuery)
      throws SQLException {
    StringJoiner insert = new StringJoiner(", ", "INSERT INTO " + table + " VALUES ", "");
    try (ResultSet rows =
        duckDb.executeQuery("SELECT COLUMNS(*)::varchar FROM (" + rowQuery + ")")) {
      int columnCount = rows.getMetaData().getColumnCount();
      while (rows.next()) {
        StringJoiner row = new StringJoiner(", ", "(", ")");
        for (int column = 1; column <= columnCount; column++) {
          String value = rows.getString(column);
          row.add(value == null ? "NULL" : "'" + value.replace("'", "''") + "'");
        }
        insert.add(row.toString());
      }
    }
    return insert.toString();
  }
}
