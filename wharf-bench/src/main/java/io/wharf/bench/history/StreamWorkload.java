package io.wharf.bench.history;

import static java.util.Objects.requireNonNull;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Call.Outcome;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Applies streams of upserts and deletes, in the batches of a change data capture sink, to a table
 * with a materialized view. Each stream has one writer, so the client knows each of its states.
 * Every coordinator is asked for a stream as soon as one of its writes is acknowledged.
 */
final class StreamWorkload implements Workload {
  /** Exceeds the 4,096 rows from which a write waits for the deltas of views. */
  private static final int ITEM_COUNT = 5000;

  private static final int AMOUNT_BOUND = 1 << 20;
  private static final int DAY_COUNT = 3;
  private static final int POLL_MILLIS = 200;
  private static final List<String> EMPTY_STATE = List.of("0", "0", "0");

  private static final String TOTALS =
      "SELECT stream, count(*), sum(amount), sum(amount * item) FROM history_streams%s GROUP BY 1";
  private static final String UPSERT =
      "INSERT INTO history_streams AS t %s ON CONFLICT (stream, item) DO UPDATE SET %s";
  private static final String OVERWRITE = "day = excluded.day, amount = excluded.amount";

  private final Recorder recorder;
  private final AtomicInteger lastStreamId = new AtomicInteger();
  private final Map<Integer, StateSequence> sequencesByStreamId = new ConcurrentHashMap<>();
  private final Map<RecordingSession, Writer> writersBySession = new ConcurrentHashMap<>();
  private final List<BlockingQueue<Integer>> writtenStreamIdsByCoordinator;

  private record Writer(int streamId, StateSequence sequence, Map<Long, Long> amountsByItem) {}

  private enum Operation {
    OVERWRITE_ROW(UPSERT.formatted("VALUES (?, ?, ?, ?)", OVERWRITE)),
    /** Its result depends on the order of one item's executions. */
    COMBINE_WITH_ROW(
        UPSERT.formatted("VALUES (?, ?, ?, ?)", "amount = t.amount / 2 + excluded.amount")),
    INSERT_IF_ABSENT("INSERT INTO history_streams VALUES (?, ?, ?, ?) ON CONFLICT DO NOTHING"),
    DELETE_ROW("DELETE FROM history_streams WHERE stream = ? AND item = ?");

    final String sql;

    Operation(String sql) {
      this.sql = sql;
    }

    /** Returns the row count that the execution has alone. */
    int applyTo(Map<Long, Long> amountsByItem, long item, long amount) {
      return switch (this) {
        case OVERWRITE_ROW -> {
          amountsByItem.put(item, amount);
          yield 1;
        }
        case COMBINE_WITH_ROW -> {
          amountsByItem.merge(item, amount, (old, added) -> old / 2 + added);
          yield 1;
        }
        case INSERT_IF_ABSENT -> amountsByItem.putIfAbsent(item, amount) == null ? 1 : 0;
        case DELETE_ROW -> amountsByItem.remove(item) == null ? 0 : 1;
      };
    }
  }

  private record Batch(Operation operation, List<List<Long>> parameters, int[] rowCounts) {}

  StreamWorkload(Recorder recorder) {
    this.recorder = recorder;
    writtenStreamIdsByCoordinator =
        Stream.<BlockingQueue<Integer>>generate(() -> new LinkedBlockingQueue<>(1))
            .limit(recorder.getCoordinatorCount())
            .toList();
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    session.execute("DROP MATERIALIZED VIEW IF EXISTS history_stream_totals");
    session.replaceTable(
        "history_streams",
        "(stream bigint, item bigint, day bigint, amount bigint, PRIMARY KEY (stream, item)) WITH (partitioning = 'day')");
    session.execute(
        "CREATE MATERIALIZED VIEW history_stream_totals (stream, row_count, total, weighted_total) WITH (incremental = true) AS "
            + TOTALS.formatted(""));
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(150, this::runWrite),
        Actor.of(1, this::readWrittenStream),
        Actor.of(400, session -> runAudit(session, "SELECT * FROM history_stream_totals")),
        new Actor(
            1000,
            Map.of("wharf.result_cache", "off"),
            session -> runAudit(session, TOTALS.formatted(""))),
        Actor.of(1000, this::findInlineFiles));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    List<Violation> violations =
        new ArrayList<>(checkTotals(session, TOTALS.formatted(""), sequencesByStreamId));
    session.execute("SET wharf.result_cache = off");
    violations.addAll(checkTotals(session, TOTALS.formatted(""), sequencesByStreamId));
    sequencesByStreamId
        .values()
        .forEach(sequence -> violations.addAll(sequence.checkRefusedWrites()));
    return violations;
  }

  /** A stream ends at its first unknown outcome, because that write may take effect at any time. */
  private void runWrite(RecordingSession session) {
    Writer writer = writersBySession.computeIfAbsent(session, _ -> createWriter());
    Map<Long, Long> amountsByItem = new HashMap<>(writer.amountsByItem());
    int choice = ThreadLocalRandom.current().nextInt(40);
    boolean isBatched = choice >= 24;
    RecordingSession.Body write =
        isBatched
            ? drawBatches(session, writer.streamId(), amountsByItem)
            : drawUpsert(session, writer.streamId(), choice == 0 ? ITEM_COUNT : 1, amountsByItem);
    writer.sequence().beginWrite(computeState(amountsByItem));
    Outcome outcome =
        session.call(isBatched ? "stream batch" : "stream upsert", Category.OTHER, write).outcome();
    writer.sequence().endWrite(outcome);
    switch (outcome) {
      case SUCCEEDED -> {
        writtenStreamIdsByCoordinator.forEach(streamIds -> streamIds.offer(writer.streamId()));
        writersBySession.put(
            session, new Writer(writer.streamId(), writer.sequence(), amountsByItem));
      }
      case UNKNOWN -> writersBySession.remove(session);
      case FAILED -> {}
    }
  }

  private Writer createWriter() {
    int streamId = lastStreamId.incrementAndGet();
    StateSequence sequence = new StateSequence("stream " + streamId, EMPTY_STATE);
    sequencesByStreamId.put(streamId, sequence);
    return new Writer(streamId, sequence, Map.of());
  }

  /** Applies the returned write to {@code amountsByItem}. */
  private static RecordingSession.Body drawUpsert(
      RecordingSession session, int streamId, int rowCount, Map<Long, Long> amountsByItem) {
    long firstItem = ThreadLocalRandom.current().nextInt(ITEM_COUNT - rowCount + 1);
    long amount = drawAmount();
    LongStream.range(firstItem, firstItem + rowCount)
        .forEach(item -> amountsByItem.put(item, amount + item));
    String source =
        "SELECT %d, i, (i + %d) %% %d, %2$d + i FROM generate_series(%d, %d) items (i)"
            .formatted(streamId, amount, DAY_COUNT, firstItem, firstItem + rowCount - 1);
    return () -> session.commit(UPSERT.formatted(source, OVERWRITE));
  }

  /**
   * Applies the returned transaction to {@code amountsByItem}. Its last batch overwrites rows, so
   * its state is new.
   */
  private RecordingSession.Body drawBatches(
      RecordingSession session, int streamId, Map<Long, Long> amountsByItem) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long firstItem = random.nextInt(ITEM_COUNT);
    List<Batch> batches = new ArrayList<>();
    for (int index = random.nextInt(3); index >= 0; index--) {
      Operation operation =
          index == 0
              ? Operation.OVERWRITE_ROW
              : Operation.values()[random.nextInt(Operation.values().length)];
      batches.add(drawBatch(operation, streamId, firstItem, amountsByItem));
    }
    return () -> {
      session.begin("READ COMMITTED");
      for (Batch batch : batches) {
        int[] rowCounts = session.executeBatch(batch.operation().sql, batch.parameters());
        if (!Arrays.equals(rowCounts, batch.rowCounts())) {
          recorder.violations.add(
              new Violation(
                  Promise.P3,
                  "a batch of %s on stream %d reported %s rows, expected %s"
                      .formatted(
                          batch.operation(),
                          streamId,
                          Arrays.toString(rowCounts),
                          Arrays.toString(batch.rowCounts()))));
        }
      }
      session.commit("COMMIT");
    };
  }

  /** The items repeat. The large size takes several of the driver's Sync messages. */
  private static Batch drawBatch(
      Operation operation, long streamId, long firstItem, Map<Long, Long> amountsByItem) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int[] rowCounts = new int[random.nextInt(8) == 0 ? 600 : random.nextInt(2, 20)];
    List<List<Long>> parameters = new ArrayList<>();
    for (int index = 0; index < rowCounts.length; index++) {
      long item = (firstItem + random.nextInt(2 * rowCounts.length)) % ITEM_COUNT;
      long amount = drawAmount();
      rowCounts[index] = operation.applyTo(amountsByItem, item, amount);
      parameters.add(
          operation == Operation.DELETE_ROW
              ? List.of(streamId, item)
              : List.of(streamId, item, amount % DAY_COUNT, amount));
    }
    return new Batch(operation, parameters, rowCounts);
  }

  private static long drawAmount() {
    return ThreadLocalRandom.current().nextLong(1, AMOUNT_BOUND);
  }

  private static List<String> computeState(Map<Long, Long> amountsByItem) {
    return LongStream.of(
            amountsByItem.size(),
            amountsByItem.values().stream().mapToLong(amount -> amount).sum(),
            amountsByItem.entrySet().stream()
                .mapToLong(entry -> entry.getKey() * entry.getValue())
                .sum())
        .mapToObj(Long::toString)
        .toList();
  }

  private void readWrittenStream(RecordingSession session) {
    Integer streamId;
    try {
      streamId =
          writtenStreamIdsByCoordinator
              .get(session.coordinatorIndex)
              .poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return;
    }
    if (streamId != null) {
      session.call(
          "read after write",
          Category.OTHER,
          () ->
              recorder.violations.addAll(
                  checkTotals(
                      session,
                      TOTALS.formatted(" WHERE stream = " + streamId),
                      Map.of(streamId, requireNonNull(sequencesByStreamId.get(streamId))))));
    }
  }

  private void runAudit(RecordingSession session, String query) {
    session.call(
        "stream audit",
        Category.OTHER,
        () -> recorder.violations.addAll(checkTotals(session, query, sequencesByStreamId)));
  }

  private void findInlineFiles(RecordingSession session) {
    session.call(
        "inline file probe",
        Category.OTHER,
        () ->
            recorder.recordUseIf(
                Mechanism.INLINE_FILE,
                !session
                    .query(
                        "SELECT 1 FROM system.files WHERE is_inline AND table_name = 'history_streams' LIMIT 1")
                    .isEmpty()));
  }

  private static List<Violation> checkTotals(
      RecordingSession session, String query, Map<Integer, StateSequence> sequencesByStreamId)
      throws SQLException {
    Map<Integer, Integer> minIndexesByStreamId = new HashMap<>();
    sequencesByStreamId.forEach(
        (streamId, sequence) -> minIndexesByStreamId.put(streamId, sequence.getMinIndex()));
    Map<Integer, List<String>> statesByStreamId =
        session.query(query).stream()
            .collect(
                Collectors.toMap(
                    row -> Integer.parseInt(row.getFirst()), row -> row.subList(1, row.size())));
    List<Violation> violations = new ArrayList<>();
    minIndexesByStreamId.forEach(
        (streamId, minIndex) ->
            violations.addAll(
                requireNonNull(sequencesByStreamId.get(streamId))
                    .checkRead(
                        query + " on coordinator " + session.coordinatorIndex,
                        minIndex,
                        statesByStreamId.getOrDefault(streamId, EMPTY_STATE))));
    return violations;
  }
}
