package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Changes a table's columns and partitioning while amounts move between its rows. Every snapshot
 * must have each row once and the initial totals, and no NULL in a NOT NULL column.
 */
final class EvolutionWorkload implements Workload {
  /** Enough for an automatic view to serve the audit. */
  private static final int ROW_COUNT = 12_000;

  private static final int ACTIVE_ROW_COUNT = 40;
  private static final String NOT_NULL_VIOLATION = "23502";
  private static final String FEATURE_NOT_SUPPORTED = "0A000";

  /** The second attempt can meet another ALTER TABLE between its Parse and its Execute. */
  private static final int MAX_AUDIT_ATTEMPT_COUNT = 3;

  /** The type of {@code max(units)} changes twice in each cycle of {@link #ALTERATIONS}. */
  private static final String AUDIT =
      "SELECT count(*), sum(id), sum(balance), sum(weight)::int, count(*) FILTER (WHERE weight = -2), max(units) FROM history_evolving";

  private static final List<String> EXPECTED_AUDIT =
      IntStream.of(ROW_COUNT, ROW_COUNT * (ROW_COUNT - 1) / 2, 0, -2 * ROW_COUNT, ROW_COUNT, 1)
          .mapToObj(Integer::toString)
          .toList();
  private static final List<String> ALTERATIONS =
      List.of(
          "SET (partitioning = 'branch, bucket(id, 3)')",
          "ALTER weight TYPE numeric(30,2), ALTER id TYPE bigint, ALTER units TYPE bigint",
          "ALTER flag SET NOT NULL",
          "SET (partitioning = 'bucket(id, 2), branch')",
          "DROP weight, ADD weight numeric(9,2) NOT NULL DEFAULT -2, DROP units, ADD units integer DEFAULT 1",
          "ALTER flag DROP NOT NULL",
          "SET (partitioning = 'branch')");

  private final Recorder recorder;
  private final AtomicInteger alterationCount = new AtomicInteger();

  EvolutionWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    session.replaceTable(
        "history_evolving",
        "WITH (partitioning = 'branch') AS SELECT id, id %% 2 AS branch, 0 AS balance, (-2)::numeric(9,2) AS weight, 1 AS flag, 1 AS units FROM generate_series(0, %d) ids (id)"
            .formatted(ROW_COUNT - 1));
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(
            1500,
            session ->
                callAllowingNulls(
                    session,
                    "ALTER TABLE",
                    "ALTER TABLE history_evolving "
                        + ALTERATIONS.get(alterationCount.getAndIncrement() % ALTERATIONS.size()))),
        Actor.of(400, EvolutionWorkload::runUpdate),
        Actor.of(
            200,
            session ->
                session.call(
                    "evolution audit",
                    Category.OTHER,
                    () -> recorder.violations.addAll(check(session)))));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    List<String> audit = beginAudit(session);
    String lookupCount =
        session.queryValue(
            "SELECT count(*) FROM history_evolving WHERE id = "
                + ThreadLocalRandom.current().nextInt(ACTIVE_ROW_COUNT));
    // The planner may fold IS NULL on a NOT NULL column, so the client tests the value.
    boolean hasNull =
        session.query("SELECT flag FROM history_evolving WHERE id = 0").contains(List.of(""));
    String isNullable =
        session.queryValue(
            "SELECT is_nullable FROM information_schema.columns WHERE table_name = 'history_evolving' AND column_name = 'flag'");
    session.commit("COMMIT");
    return checkSnapshot(audit, Integer.parseInt(lookupCount), hasNull && isNullable.equals("NO"));
  }

  /**
   * Begins a transaction and returns the row of {@link #AUDIT}. As in PostgreSQL, the transaction
   * in which a prepared query meets a changed result type fails. The driver must then prepare the
   * query again, so that a retry on the same connection succeeds.
   */
  private static List<String> beginAudit(RecordingSession session) throws SQLException {
    for (int attemptCount = 1; ; attemptCount++) {
      session.begin("REPEATABLE READ");
      try {
        return session.query(AUDIT).getFirst();
      } catch (SQLException e) {
        if (!FEATURE_NOT_SUPPORTED.equals(e.getSQLState())
            || !String.valueOf(e.getMessage()).contains("must not change result type")
            || attemptCount == MAX_AUDIT_ATTEMPT_COUNT) {
          throw e;
        }
        session.execute("ROLLBACK");
      }
    }
  }

  static List<Violation> checkSnapshot(
      List<String> audit, int lookupCount, boolean violatesNotNull) {
    List<Violation> violations = new ArrayList<>();
    if (!audit.equals(EXPECTED_AUDIT)) {
      violations.add(
          new Violation(Promise.P4, AUDIT + " returned " + audit + ", expected " + EXPECTED_AUDIT));
    }
    if (lookupCount != 1) {
      violations.add(
          new Violation(
              Promise.P4,
              "a lookup in history_evolving found " + lookupCount + " rows, expected 1"));
    }
    if (violatesNotNull) {
      violations.add(
          new Violation(Promise.P4, "history_evolving.flag is NOT NULL, but has a NULL"));
    }
    return violations;
  }

  /** Only row 0 can get a NULL flag. */
  private static void runUpdate(RecordingSession session) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    callAllowingNulls(
        session,
        "evolution update",
        "UPDATE history_evolving SET balance = balance + CASE id WHEN 0 THEN 1 ELSE -1 END, branch = 1 - branch, flag = CASE WHEN id > 0 OR %b THEN 1 END WHERE id IN (0, %d)"
            .formatted(random.nextBoolean(), random.nextInt(1, ACTIVE_ROW_COUNT)));
  }

  /** A NOT NULL violation is an intended result of {@code sql}. */
  private static void callAllowingNulls(RecordingSession session, String kind, String sql) {
    session.call(
        kind,
        Category.OTHER,
        () -> {
          try {
            session.commit(sql);
          } catch (SQLException e) {
            if (!NOT_NULL_VIOLATION.equals(e.getSQLState())) {
              throw e;
            }
          }
        });
  }
}
