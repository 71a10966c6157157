package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Call.Outcome;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Inserts batches at the ingest rate of {@code mixed}. Every snapshot must have a batch whole or
 * not at all.
 */
final class BatchWorkload implements Workload {
  private static final int ROW_COUNT = 1000;
  private static final List<String> EXPECTED_SUMS =
      List.of(Integer.toString(ROW_COUNT), Integer.toString(ROW_COUNT * (ROW_COUNT + 1) / 2));

  private final Recorder recorder;
  private final AtomicInteger lastBatch = new AtomicInteger();
  private final Map<String, Outcome> outcomesByBatch = new ConcurrentHashMap<>();

  BatchWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    session.replaceTable("history_batches", "(batch integer, row_index integer, note text)");
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(2000, this::runInsert),
        Actor.of(
            2000,
            session ->
                session.call(
                    "batch audit",
                    Category.FRESH_READ,
                    () -> recorder.violations.addAll(check(session)))));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    Map<String, Outcome> earlierOutcomes = Map.copyOf(outcomesByBatch);
    return checkBatches(
        session.query("SELECT batch, count(*), sum(row_index) FROM history_batches GROUP BY batch"),
        earlierOutcomes);
  }

  /** {@code outcomesByBatch} were known before the query of {@code rows} was sent. */
  static List<Violation> checkBatches(
      List<List<String>> rows, Map<String, Outcome> outcomesByBatch) {
    List<Violation> violations = new ArrayList<>();
    Set<String> visibleBatches = new HashSet<>();
    for (List<String> row : rows) {
      String batch = row.getFirst();
      visibleBatches.add(batch);
      if (!row.subList(1, row.size()).equals(EXPECTED_SUMS)) {
        violations.add(new Violation(Promise.P2, "a batch is partial or doubled: " + row));
      } else if (outcomesByBatch.get(batch) == Outcome.FAILED) {
        violations.add(new Violation(Promise.P2, "the refused batch " + batch + " is visible"));
      }
    }
    outcomesByBatch.forEach(
        (batch, outcome) -> {
          if (outcome == Outcome.SUCCEEDED && !visibleBatches.contains(batch)) {
            violations.add(
                new Violation(Promise.P1, "the acknowledged batch " + batch + " is missing"));
          }
        });
    return violations;
  }

  private void runInsert(RecordingSession session) {
    int batch = lastBatch.incrementAndGet();
    String sql =
        "INSERT INTO history_batches SELECT %d, r, md5(r::text) FROM generate_series(1, %d) indexes (r)"
            .formatted(batch, ROW_COUNT);
    Call call = session.call("batch INSERT", Category.OTHER, () -> session.commit(sql));
    outcomesByBatch.put(Integer.toString(batch), call.outcome());
  }
}
