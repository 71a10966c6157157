package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;

/**
 * Changes the tables of two materialized views. In every snapshot, a query through a view must
 * return what it returns from the tables.
 */
final class ViewWorkload implements Workload {
  private static final int ROW_COUNT = 600;

  private static final List<String> DEFINITIONS =
      List.of(
          "SELECT kind, count(*), sum(amount), max(amount) FROM history_events GROUP BY 1",
          "SELECT label, count(*), sum(amount) FROM history_events JOIN history_kinds USING (kind) GROUP BY 1");

  /** The last one gets an automatic view, of a table that {@link BucketWorkload} changes. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT kind, count(*), sum(amount), max(amount) FROM history_events GROUP BY 1 ORDER BY 1",
          "SELECT day, sum(amount) FROM history_events WHERE kind > 1 GROUP BY 1 ORDER BY 1",
          "SELECT * FROM history_view_1 ORDER BY 1",
          "SELECT side, count(*), sum(amount), sum(revision), max(amount) FROM history_postings GROUP BY 1 ORDER BY 1");

  private static final Pattern DECLARED_VIEW_USE =
      Pattern.compile("materialized view public\\S+ covers [1-9]");
  private static final Pattern AUTOMATIC_VIEW_USE =
      Pattern.compile("materialized view automatic\\S+ covers [1-9]");

  private final Recorder recorder;

  ViewWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    for (int index = 0; index < DEFINITIONS.size(); index++) {
      session.execute("DROP MATERIALIZED VIEW IF EXISTS history_view_" + index);
    }
    session.replaceTable(
        "history_events",
        "WITH (partitioning = 'day') AS SELECT id, id %% 4 AS day, id %% 5 AS kind, id AS amount FROM generate_series(1, %d) ids (id)"
            .formatted(ROW_COUNT));
    session.replaceTable(
        "history_kinds",
        "AS SELECT kind, kind % 2 AS label FROM generate_series(0, 4) kinds (kind)");
    for (int index = 0; index < DEFINITIONS.size(); index++) {
      session.execute(
          "CREATE MATERIALIZED VIEW history_view_%d WITH (incremental = true) AS %s"
              .formatted(index, DEFINITIONS.get(index)));
    }
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(
            300,
            session ->
                session.call("view change", Category.OTHER, () -> session.execute(drawChange()))),
        Actor.of(
            300,
            session ->
                runAudit(
                    session, QUERIES.get(ThreadLocalRandom.current().nextInt(QUERIES.size() - 1)))),
        Actor.of(500, session -> runAudit(session, QUERIES.getLast())));
  }

  private void runAudit(RecordingSession session, String query) {
    session.call(
        "view audit",
        Category.OTHER,
        () -> recorder.violations.addAll(compareWithTables(session, query)));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    List<Violation> violations = new ArrayList<>();
    for (String query : QUERIES) {
      violations.addAll(compareWithTables(session, query));
    }
    return violations;
  }

  private List<Violation> compareWithTables(RecordingSession session, String query)
      throws SQLException {
    session.begin("REPEATABLE READ");
    String plan = session.query("EXPLAIN " + query).toString();
    List<List<String>> rewritten = session.query(query);
    session.execute("SET LOCAL wharf.result_cache = off");
    List<List<String>> direct = session.query(query);
    session.commit("COMMIT");
    recorder.recordUseIf(Mechanism.DECLARED_VIEW, DECLARED_VIEW_USE.matcher(plan).find());
    recorder.recordUseIf(Mechanism.AUTOMATIC_VIEW, AUTOMATIC_VIEW_USE.matcher(plan).find());
    return rewritten.equals(direct)
        ? List.of()
        : List.of(
            new Violation(
                Promise.P4,
                "%s returned %s through a view, but %s from the tables"
                    .formatted(query, rewritten, direct)));
  }

  private static String drawChange() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int id = 1 + random.nextInt(ROW_COUNT);
    int choice = random.nextInt(40);
    if (choice == 0) {
      return "UPDATE history_kinds SET label = (label + 1) % 3 WHERE kind = " + random.nextInt(5);
    }
    if (choice < 8) {
      return "DELETE FROM history_events WHERE id = " + id;
    }
    return choice < 16
        ? "INSERT INTO history_events VALUES (%d, %d, %d, %d)"
            .formatted(id, random.nextInt(5), random.nextInt(6), random.nextInt(ROW_COUNT))
        : "UPDATE history_events SET amount = amount + 1, day = (day + 1) %% 5, kind = (kind + 1) %% 5 WHERE id BETWEEN %d AND %d"
            .formatted(id, id + 3);
  }
}
