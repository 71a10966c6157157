package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Call.Outcome;
import io.wharf.bench.history.ListOperation.ListKey;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Appends unique ids to lists with every kind of DML, and reads the lists in every read mode. A few
 * keys are hot at a time, so statements conflict and lists stay short.
 */
final class ListWorkload implements Workload {
  static final String LIST_READ = "list read";
  static final String DUPLICATE_MERGE = "duplicate-source MERGE";
  private static final List<ListTable> SMALL_TABLES =
      List.of(ListTable.INDEXED, ListTable.PARTITIONED, ListTable.ENTRIES);
  private static final int HOT_KEY_COUNT = 5;
  private static final int WRITES_PER_KEY = 40;
  private static final int KEY_STRIDE = 7919;
  private static final int MAX_IDEMPOTENT_ATTEMPT_COUNT = 6;

  /**
   * The large MERGE's source has too many keys to pass through a coordinator. Its files have
   * overlapping ranges, so workers must merge their runs.
   */
  private static final int SOURCE_ROW_COUNT = 280_000;

  private final Recorder recorder;
  private final Queue<ListOperation> operations = new ConcurrentLinkedQueue<>();
  private final AtomicInteger lastWriteId = new AtomicInteger();

  /** The version that was last read explicitly, which other clients read again. */
  private final AtomicLong sharedVersion = new AtomicLong();

  ListWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    for (ListTable table : ListTable.values()) {
      table.create(session);
    }
    session.replaceTable(
        "history_source",
        "WITH (partitioning = 'part') AS SELECT r AS source_index, r %% 6 AS part FROM generate_series(0, %d) indexes (r)"
            .formatted(SOURCE_ROW_COUNT - 1));
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(60, this::runSingleAppend),
        Actor.of(120, this::runMerge),
        Actor.of(500, this::runDuplicateMerge),
        Actor.of(200, this::runMultiTableTransaction),
        Actor.of(200, this::runReadThenAppend),
        Actor.of(300, this::runDeleteAndInsert),
        Actor.of(300, this::runIdempotentAppend),
        Actor.of(150, this::runUpsert),
        Actor.of(300, this::runUpsertBatch),
        Actor.of(3000, this::runBulkAppend),
        Actor.of(50, session -> runRead(session, LIST_READ, Category.FRESH_READ, getHotKeys())),
        Actor.of(
            500,
            session ->
                runRead(
                    session,
                    "bulk read",
                    Category.FRESH_READ,
                    getAllKeys(List.of(ListTable.BULK)))),
        Actor.ofLastKnown(
            200, session -> runRead(session, "last-known read", Category.STALE_READ, getHotKeys())),
        Actor.of(300, this::runVersionRead));
  }

  @Override
  public List<Violation> check(RecordingSession session) {
    Call finalRead =
        runRead(
            session, "final read", Category.FRESH_READ, getAllKeys(List.of(ListTable.values())));
    return finalRead.hasSucceeded()
        ? ListChecker.check(operations)
        : List.of(new Violation(Promise.P1, finalRead.toString()));
  }

  private void runSingleAppend(RecordingSession session) {
    ListKey key = drawKey(drawSmallTable());
    runWrite(
        session,
        key.table() == ListTable.ENTRIES ? "INSERT SELECT" : "UPDATE",
        Set.of(key),
        (writeId, _) ->
            requireRowCount(
                writeId,
                key.table().getAppendRowCount(),
                session.commit(key.table().formatAppend(key.value(), writeId))));
  }

  private void runMerge(RecordingSession session) {
    List<ListKey> keys =
        Stream.generate(() -> drawKey(ListTable.INDEXED)).distinct().limit(2).toList();
    runWrite(
        session,
        "MERGE",
        Set.copyOf(keys),
        (writeId, _) ->
            requireRowCount(
                writeId,
                2L * ListTable.INDEXED.rowsPerKey,
                session.commit(formatMerge(keys, writeId))));
  }

  /** It records no appended keys, so its id is a violation in any list. */
  private void runDuplicateMerge(RecordingSession session) {
    ListKey repeatedKey = drawKey(ListTable.INDEXED);
    List<ListKey> keys = List.of(repeatedKey, drawKey(ListTable.INDEXED), repeatedKey);
    String sql = formatMerge(keys, lastWriteId.incrementAndGet());
    session.call(
        DUPLICATE_MERGE,
        Category.OTHER,
        () -> {
          declareLists(session, keys, false);
          session.commit(sql);
        });
  }

  private void runMultiTableTransaction(RecordingSession session) {
    List<ListKey> keys = SMALL_TABLES.stream().map(this::drawKey).toList();
    runWrite(
        session,
        "multi-table transaction",
        Set.copyOf(keys),
        (writeId, _) -> {
          session.begin("READ COMMITTED");
          for (ListKey key : keys) {
            requireRowCount(
                writeId,
                key.table().getAppendRowCount(),
                session.execute(key.table().formatAppend(key.value(), writeId)));
          }
          ListReader.readLists(session, keys, "", recorder.violations::add)
              .forEach(
                  (key, ids) -> {
                    if (ids.isEmpty() || ids.getLast() != writeId) {
                      recorder.violations.add(
                          new Violation(
                              Promise.P3,
                              "transaction " + writeId + " read its own " + key + " as " + ids));
                    }
                  });
          session.commit("COMMIT");
        });
  }

  private void runUpsert(RecordingSession session) {
    ListKey key = drawKey(ListTable.UPSERTED);
    runWrite(
        session,
        "upsert",
        Set.of(key),
        (writeId, _) ->
            requireRowCount(
                writeId,
                1,
                session.commit(
                    ListTable.formatUpsert(
                        Integer.toString(key.value()), Integer.toString(writeId)))));
  }

  /** After a conflict, the coordinator runs the batch and the other append again. */
  private void runUpsertBatch(RecordingSession session) {
    List<ListKey> upsertedKeys =
        Stream.generate(() -> drawKey(ListTable.UPSERTED)).distinct().limit(3).toList();
    ListKey otherKey = drawKey(drawSmallTable());
    runWrite(
        session,
        "upsert batch",
        Stream.concat(upsertedKeys.stream(), Stream.of(otherKey)).collect(Collectors.toSet()),
        (writeId, _) -> {
          session.begin("READ COMMITTED");
          for (int rowCount :
              session.executeBatch(
                  ListTable.formatUpsert("?", "?"),
                  upsertedKeys.stream()
                      .map(key -> List.of((long) key.value(), (long) writeId, (long) writeId))
                      .toList())) {
            requireRowCount(writeId, 1, rowCount);
          }
          requireRowCount(
              writeId,
              otherKey.table().getAppendRowCount(),
              session.execute(otherKey.table().formatAppend(otherKey.value(), writeId)));
          session.commit("COMMIT");
        });
  }

  /** Two of these that each read what the other appends to would be write skew. */
  private void runReadThenAppend(RecordingSession session) {
    ListKey key = drawKey(drawSmallTable());
    runWrite(
        session,
        "serializable transaction",
        Set.of(key),
        (writeId, reads) -> {
          session.begin("SERIALIZABLE");
          reads.putAll(
              ListReader.readLists(
                  session, List.of(drawKey(drawSmallTable())), "", recorder.violations::add));
          session.execute(key.table().formatAppend(key.value(), writeId));
          session.commit("COMMIT");
        });
  }

  private void runDeleteAndInsert(RecordingSession session) {
    ListKey key = drawKey(ListTable.PARTITIONED);
    runWrite(
        session,
        "DELETE and INSERT",
        Set.of(key),
        (writeId, _) -> {
          session.begin("READ COMMITTED");
          List<List<String>> rows =
              session.query(
                  "DELETE FROM "
                      + key.table().getName()
                      + " WHERE list_key = "
                      + key.value()
                      + " RETURNING row_index, ids, digest");
          requireRowCount(writeId, key.table().rowsPerKey, rows.size());
          for (List<String> row : rows) {
            session.execute(
                "INSERT INTO %s VALUES (%d, %s, '%s', %d)"
                    .formatted(
                        key.table().getName(),
                        key.value(),
                        row.get(0),
                        row.get(0).equals("0") ? row.get(1) + " " + writeId : "",
                        ListTable.advanceDigest(Integer.parseInt(row.get(2)), writeId)));
          }
          session.commit("COMMIT");
        });
  }

  /**
   * Drops the connection around the time of the commit, and reruns the statement on each
   * coordinator in turn.
   */
  private void runIdempotentAppend(RecordingSession firstSession) {
    ListKey key = drawKey(ListTable.INDEXED);
    int writeId = lastWriteId.incrementAndGet();
    String sql =
        "SET LOCAL wharf.idempotency_key = '%s/%d'; %s"
            .formatted(recorder.startTime, writeId, formatMerge(List.of(key), writeId));
    List<Call> attempts = new ArrayList<>();
    do {
      try (RecordingSession session =
          new RecordingSession(
              recorder,
              (firstSession.coordinatorIndex + attempts.size()) % recorder.getCoordinatorCount(),
              Map.of())) {
        attempts.add(
            session.call(
                "idempotent MERGE",
                Category.OTHER,
                () -> {
                  declareLists(session, List.of(key), true);
                  requireRowCount(
                      writeId,
                      key.table().rowsPerKey,
                      attempts.isEmpty()
                          ? session.commit(sql, ThreadLocalRandom.current().nextInt(1, 40))
                          : session.commit(sql));
                }));
      }
    } while (attempts.size() < MAX_IDEMPOTENT_ATTEMPT_COUNT
        && (attempts.size() < 2 || !attempts.getLast().hasSucceeded()));
    Call decisive =
        attempts.stream()
            .filter(Call::hasSucceeded)
            .findFirst()
            .or(
                () ->
                    attempts.stream().filter(call -> call.outcome() == Outcome.UNKNOWN).findFirst())
            .orElse(attempts.getLast());
    Call whole =
        new Call(
            decisive.kind(),
            Category.WRITE,
            decisive.coordinatorIndex(),
            attempts.getFirst().sentNanos(),
            decisive.completedNanos(),
            decisive.outcome(),
            decisive.sqlState(),
            decisive.message());
    operations.add(new ListOperation(whole, Map.of(), writeId, Set.of(key), OptionalLong.empty()));
  }

  private void runBulkAppend(RecordingSession session) {
    ListTable table = ListTable.BULK;
    if (ThreadLocalRandom.current().nextInt(3) == 0) {
      runWrite(
          session,
          "full-table UPDATE",
          Set.copyOf(getAllKeys(List.of(table))),
          (writeId, _) ->
              requireRowCount(
                  writeId,
                  (long) table.keyCount * table.rowsPerKey,
                  session.commit(
                      "UPDATE "
                          + table.getName()
                          + " SET "
                          + ListTable.formatAssignments(writeId))));
    } else {
      ListKey key = drawKey(table);
      runWrite(
          session,
          "large MERGE",
          Set.of(key),
          (writeId, _) ->
              requireRowCount(
                  writeId,
                  table.rowsPerKey,
                  session.commit(
                      "MERGE INTO %s USING history_source ON list_key = %d AND row_index = source_index WHEN MATCHED THEN UPDATE SET %s"
                          .formatted(
                              table.getName(),
                              key.value(),
                              ListTable.formatAssignments(writeId)))));
    }
  }

  private Call runRead(
      RecordingSession session, String kind, Category category, List<ListKey> keys) {
    Map<ListKey, List<Integer>> reads = new HashMap<>();
    Call call =
        session.call(
            kind,
            category,
            () -> reads.putAll(ListReader.readLists(session, keys, "", recorder.violations::add)));
    operations.add(new ListOperation(call, reads, 0, Set.of(), OptionalLong.empty()));
    return call;
  }

  private void runVersionRead(RecordingSession session) {
    Map<ListKey, List<Integer>> reads = new HashMap<>();
    AtomicLong version = new AtomicLong(sharedVersion.get());
    Call call =
        session.call(
            "explicit-version read",
            Category.STALE_READ,
            () -> {
              if (version.get() == 0 || ThreadLocalRandom.current().nextInt(3) == 0) {
                version.set(
                    Long.parseLong(
                        session.queryValue(
                            "SELECT coalesce(max(sequence), 0) FROM system.commits")));
                sharedVersion.set(version.get());
              }
              if (version.get() > 0) {
                reads.putAll(
                    ListReader.readLists(
                        session,
                        getHotKeys(),
                        " FOR VERSION AS OF " + version,
                        recorder.violations::add));
              }
            });
    operations.add(new ListOperation(call, reads, 0, Set.of(), OptionalLong.of(version.get())));
  }

  private interface WriteBody {
    void run(int writeId, Map<ListKey, List<Integer>> reads) throws SQLException;
  }

  private void runWrite(RecordingSession session, String kind, Set<ListKey> keys, WriteBody body) {
    int writeId = lastWriteId.incrementAndGet();
    Map<ListKey, List<Integer>> reads = new HashMap<>();
    Call call =
        session.call(
            kind,
            Category.WRITE,
            () -> {
              declareLists(session, keys, true);
              try {
                body.run(writeId, reads);
              } finally {
                declareLists(session, reads.keySet(), false);
              }
            });
    operations.add(new ListOperation(call, reads, writeId, keys, OptionalLong.empty()));
  }

  private static void declareLists(
      RecordingSession session, Collection<ListKey> keys, boolean isWritten) {
    keys.forEach(key -> session.declareRow(key.table().getName(), key.value(), isWritten));
  }

  private void requireRowCount(int writeId, long expected, long actual) {
    if (actual != expected) {
      recorder.violations.add(
          new Violation(
              Promise.P3,
              "write " + writeId + " reported " + actual + " rows, expected " + expected));
    }
  }

  private static String formatMerge(List<ListKey> keys, int writeId) {
    return "MERGE INTO %s USING (VALUES %s) source (source_key) ON list_key = source_key WHEN MATCHED THEN UPDATE SET %s"
        .formatted(
            keys.getFirst().table().getName(),
            keys.stream().map(key -> "(" + key.value() + ")").collect(Collectors.joining(", ")),
            ListTable.formatAssignments(writeId));
  }

  private static ListTable drawSmallTable() {
    return SMALL_TABLES.get(ThreadLocalRandom.current().nextInt(SMALL_TABLES.size()));
  }

  private ListKey drawKey(ListTable table) {
    return getHotKey(table, ThreadLocalRandom.current().nextInt(HOT_KEY_COUNT));
  }

  private ListKey getHotKey(ListTable table, int offset) {
    return new ListKey(
        table,
        Math.floorMod(
            (long) (lastWriteId.get() / WRITES_PER_KEY + offset) * KEY_STRIDE, table.keyCount));
  }

  private List<ListKey> getHotKeys() {
    return Stream.concat(SMALL_TABLES.stream(), Stream.of(ListTable.UPSERTED))
        .flatMap(
            table ->
                IntStream.range(-1, HOT_KEY_COUNT).mapToObj(offset -> getHotKey(table, offset)))
        .toList();
  }

  private static List<ListKey> getAllKeys(List<ListTable> tables) {
    return tables.stream()
        .flatMap(
            table ->
                IntStream.range(0, table.keyCount).mapToObj(value -> new ListKey(table, value)))
        .toList();
  }
}
