package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Increments the counters of all even ids in a table so large that the UPDATE reserves its rows,
 * while other statements add even ids. Once a snapshot has an even id, each later UPDATE must
 * change it exactly once, so its counter keeps its offset from that of id 0.
 */
final class LongUpdateWorkload implements Workload {
  private static final int ODD_ROW_COUNT = 1_050_000;

  /** Statistics exclude no file from this predicate. */
  private static final String IS_EVEN = "id % 2 = 0";

  private final Recorder recorder;
  private final AtomicInteger lastEvenId = new AtomicInteger();
  private final Map<String, Long> offsetsById = new ConcurrentHashMap<>(Map.of("0", 0L));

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
        createWriter(1000, "long UPDATE", LongUpdateWorkload::formatLongUpdate),
        createWriter(
            1500,
            "counter INSERT",
            id -> "INSERT INTO history_counters VALUES (%d, 0)".formatted(id)),
        createWriter(
            1500,
            "counter id UPDATE",
            id -> "UPDATE history_counters SET id = id + 1 WHERE id = " + (id - 1)));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    Set<String> earlierIds = Set.copyOf(offsetsById.keySet());
    return checkCounters(
        session.query(
            "SELECT id, count(*), sum(counter) FROM history_counters WHERE "
                + IS_EVEN
                + " GROUP BY id"),
        earlierIds,
        offsetsById);
  }

  /**
   * Adds the new ids of {@code rows} to {@code offsetsById}. {@code earlierIds} were read before
   * the query of {@code rows} was sent.
   */
  static List<Violation> checkCounters(
      List<List<String>> rows, Set<String> earlierIds, Map<String, Long> offsetsById) {
    Map<String, Long> countersById = new HashMap<>();
    for (List<String> row : rows) {
      if (!row.get(1).equals("1")) {
        return List.of(
            new Violation(
                Promise.P3,
                "history_counters has %s rows with id %s".formatted(row.get(1), row.getFirst())));
      }
      countersById.put(row.getFirst(), Long.parseLong(row.getLast()));
    }
    List<String> missingIds =
        earlierIds.stream().filter(id -> !countersById.containsKey(id)).toList();
    Long updateCount = countersById.get("0");
    if (updateCount == null || !missingIds.isEmpty()) {
      return List.of(new Violation(Promise.P1, "history_counters lacks the ids " + missingIds));
    }
    List<Violation> violations = new ArrayList<>();
    countersById.forEach(
        (id, counter) -> {
          long offset = updateCount - counter;
          Long expectedOffset = offsetsById.put(id, offset);
          if (expectedOffset != null && expectedOffset != offset) {
            violations.add(
                new Violation(
                    Promise.P4,
                    "id %s of history_counters has counter %d after %d UPDATEs, expected %d"
                        .formatted(id, counter, updateCount, updateCount - expectedOffset)));
          }
        });
    return violations;
  }

  /**
   * Each statement differs, because Wharf takes equal writes around another session's retry of an
   * idempotency key for that retry.
   */
  private static String formatLongUpdate(int unusedId) {
    return "UPDATE history_counters SET counter = counter + 1 WHERE %s AND id <> %d"
        .formatted(IS_EVEN, unusedId);
  }

  /** {@code formatSql} gets an unused even id. An audit follows, to see that id's first counter. */
  private Actor createWriter(int pauseMillis, String kind, IntFunction<String> formatSql) {
    return Actor.of(
        pauseMillis,
        session -> {
          String sql = formatSql.apply(lastEvenId.addAndGet(2));
          session.call(kind, Category.OTHER, () -> session.commit(sql));
          session.call(
              "counter audit", Category.OTHER, () -> recorder.violations.addAll(check(session)));
        });
  }
}
