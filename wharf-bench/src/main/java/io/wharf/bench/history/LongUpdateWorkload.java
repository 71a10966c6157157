package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Increments the counters of all even ids in a table so large that the UPDATE reserves its rows.
 * Other statements add even ids with the counter of id 0, so in any serial order all even ids have
 * the same counter.
 */
final class LongUpdateWorkload implements Workload {
  private static final int ODD_ROW_COUNT = 1_050_000;
  private static final String AUDIT =
      "SELECT counter, count(*), count(DISTINCT id) FROM history_counters WHERE id % 2 = 0 GROUP BY counter";
  private static final String CURRENT_COUNTER =
      "(SELECT counter FROM history_counters WHERE id = 0)";

  private final Recorder recorder;
  private final AtomicInteger lastEvenId = new AtomicInteger();
  private final AtomicInteger acknowledgedIdCount = new AtomicInteger(1);

  LongUpdateWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    session.replaceTable(
        "history_counters",
        "WITH (sorted_by = 'id', target_file_rows = 100000) AS SELECT greatest(2 * i - 1, 0) AS id, 0 AS counter FROM generate_series(0, %d) indexes (i)"
            .formatted(ODD_ROW_COUNT));
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(1000, this::incrementCounters),
        Actor.of(500, this::insertEvenId),
        Actor.of(500, this::makeOddIdEven),
        Actor.of(
            1000,
            session ->
                session.call(
                    "counter audit",
                    Category.OTHER,
                    () -> recorder.violations.addAll(check(session)))));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    int minIdCount = acknowledgedIdCount.get();
    return checkCounters(session.query(AUDIT), minIdCount);
  }

  /** {@code minIdCount} even ids were acknowledged before the audit of {@code groups} was sent. */
  static List<Violation> checkCounters(List<List<String>> groups, int minIdCount) {
    String result = AUDIT + " returned " + groups;
    if (groups.size() != 1) {
      return List.of(new Violation(Promise.P4, result + ", expected one counter"));
    }
    List<String> group = groups.getFirst();
    if (!group.get(1).equals(group.get(2))) {
      return List.of(new Violation(Promise.P3, result + ", expected each id once"));
    }
    return Integer.parseInt(group.get(1)) < minIdCount
        ? List.of(new Violation(Promise.P1, result + ", expected at least " + minIdCount + " ids"))
        : List.of();
  }

  private void incrementCounters(RecordingSession session) {
    String sql = "UPDATE history_counters SET counter = counter + 1 WHERE id % 2 = 0";
    session.call("long UPDATE", Category.OTHER, () -> session.commit(sql));
  }

  private void insertEvenId(RecordingSession session) {
    addEvenId(
        session,
        "counter INSERT",
        "INSERT INTO history_counters SELECT %d, %s"
            .formatted(lastEvenId.addAndGet(2), CURRENT_COUNTER));
  }

  private void makeOddIdEven(RecordingSession session) {
    addEvenId(
        session,
        "counter id UPDATE",
        "UPDATE history_counters SET id = id + 1, counter = %s WHERE id = %d"
            .formatted(CURRENT_COUNTER, lastEvenId.addAndGet(2) - 1));
  }

  private void addEvenId(RecordingSession session, String kind, String sql) {
    session.call(
        kind,
        Category.OTHER,
        () -> acknowledgedIdCount.addAndGet(Math.toIntExact(session.commit(sql))));
  }
}
