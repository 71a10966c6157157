package io.wharf.bench.driver;

import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Shipment;
import io.wharf.bench.workload.Table;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Closed loops of batched upserts of whole shipments, as the tasks of a CDC connector send them.
 * Each connection has its own keys, and commits each batch.
 */
public final class UpsertRun {
  private static final int HOT_KEY_COUNT = 100;
  private static final int HOT_PERCENT = 10;
  private static final int NEW_PERCENT = 20;
  private static final String SQL = formatStatement();

  private final Session.Endpoints endpoints;
  private final Dataset dataset;
  private final int connectionCount;
  private final int batchSize;
  private final long firstId;
  private final SplittableRandom seeds;
  private final Map<Long, Integer> revisionsById = new ConcurrentHashMap<>();

  /** The upserts go to the last {@code dayCount} days. */
  public UpsertRun(
      Session.Endpoints endpoints,
      Dataset dataset,
      int connectionCount,
      int batchSize,
      int dayCount) {
    this.endpoints = endpoints;
    this.dataset = dataset;
    this.connectionCount = connectionCount;
    this.batchSize = batchSize;
    firstId = dataset.getFirstId(Math.max(0, Dataset.DAY_COUNT - dayCount));
    seeds = new SplittableRandom(dataset.seed());
  }

  private static String formatStatement() {
    List<String> columns =
        Stream.of(Table.SHIPMENTS.getColumnDefinitions().split(",\\s"))
            .map(definition -> definition.strip().substring(0, definition.strip().indexOf(' ')))
            .toList();
    return "INSERT INTO shipments VALUES (%s) ON CONFLICT (shipment_id) DO UPDATE SET %s"
        .formatted(
            String.join(", ", Collections.nCopies(columns.size(), "?")),
            columns.stream()
                .skip(1)
                .map(column -> column + " = excluded." + column)
                .collect(Collectors.joining(", ")));
  }

  /**
   * Runs while {@code shouldContinue}, and returns the metrics.
   *
   * @param changesValues whether to insert rows and change revisions, which {@link #verifyChanges}
   *     checks. Otherwise each row is replaced by an equal one, so that the oracle's answers hold.
   */
  public Map<String, Object> runBatches(BooleanSupplier shouldContinue, boolean changesValues) {
    Latencies latencies = new Latencies();
    LongAdder rowCount = new LongAdder();
    long startNanos = System.nanoTime();
    List<CompletableFuture<Void>> loops = new ArrayList<>();
    for (int index = 0; index < connectionCount; index++) {
      Loop loop = new Loop(index, seeds.split(), changesValues);
      loops.add(
          CompletableFuture.runAsync(
              () -> loop.run(shouldContinue, latencies, rowCount),
              task -> Thread.ofPlatform().start(task)));
    }
    loops.forEach(CompletableFuture::join);
    Map<String, Object> metrics = new TreeMap<>(latencies.summarize());
    metrics.put(
        "upserts_per_second",
        (double) rowCount.sum() * 1e9 / (double) (System.nanoTime() - startNanos));
    return metrics;
  }

  /**
   * Returns a description of the difference, unless each key has one row with its last revision.
   */
  public Optional<String> verifyChanges(Statement statement) throws SQLException {
    long insertedCount =
        revisionsById.keySet().stream().filter(id -> id > dataset.rowCount()).count();
    List<Long> expected =
        List.of(
            dataset.rowCount() + insertedCount,
            revisionsById.entrySet().stream()
                .mapToLong(entry -> (entry.getKey() % 97 + 1) * entry.getValue())
                .sum());
    try (ResultSet result =
        statement.executeQuery(
            "SELECT count(*), sum((shipment_id % 97 + 1) * revision) FROM shipments")) {
      result.next();
      List<Long> actual = List.of(result.getLong(1), result.getLong(2));
      return actual.equals(expected)
          ? Optional.empty()
          : Optional.of(
              "wrong answer: the row count and checksum after the upserts are %s, expected %s"
                  .formatted(actual, expected));
    }
  }

  /** One connection, which has the ids that equal its index modulo the number of connections. */
  private final class Loop {
    private final int index;
    private final SplittableRandom random;
    private final boolean changesValues;
    private final Shipment shipment = new Shipment(dataset);
    private long insertedCount;

    Loop(int index, SplittableRandom random, boolean changesValues) {
      this.index = index;
      this.random = random;
      this.changesValues = changesValues;
    }

    void run(BooleanSupplier shouldContinue, Latencies latencies, LongAdder rowCount) {
      try (Session session = new Session(endpoints, index)) {
        if (session.dialect == Dialect.WHARF) {
          // No connector asks for a notice for each statement.
          session.bind("SET wharf.report_versions = off", List.of()).execute();
        }
        session.getConnection().setAutoCommit(false);
        while (shouldContinue.getAsBoolean()) {
          long startNanos = System.nanoTime();
          PreparedStatement statement = addUpsert(session);
          for (int count = 1; count < batchSize; count++) {
            statement = addUpsert(session);
          }
          int[] rowCounts = statement.executeBatch();
          if (Arrays.stream(rowCounts).anyMatch(count -> count != 1)) {
            throw new IllegalStateException(
                "expected the row count 1 for each upsert, got " + Arrays.toString(rowCounts));
          }
          session.getConnection().commit();
          latencies.record("batch", System.nanoTime() - startNanos);
          rowCount.add(batchSize);
        }
      } catch (SQLException e) {
        throw new IllegalStateException("a batch of upserts failed with " + e.getSQLState(), e);
      }
    }

    private PreparedStatement addUpsert(Session session) throws SQLException {
      long id = drawId();
      List<@Nullable Object> values = shipment.reset(id).getValues();
      if (changesValues) {
        values.set(values.size() - 1, revisionsById.merge(id, 1, Integer::sum));
      }
      PreparedStatement statement = session.bind(SQL, values);
      statement.addBatch();
      return statement;
    }

    private long drawId() {
      int percent = random.nextInt(100);
      if (changesValues && percent >= 100 - NEW_PERCENT) {
        return dataset.getFirstIngestedId(0) + connectionCount * insertedCount++ + index;
      }
      long keyCount = Math.max(1, (dataset.rowCount() - firstId + 1) / connectionCount);
      long rank =
          percent < HOT_PERCENT
              ? keyCount * random.nextInt(1 + random.nextInt(HOT_KEY_COUNT)) / HOT_KEY_COUNT
              : random.nextLong(keyCount);
      return dataset.rowCount() - rank * connectionCount - index;
    }
  }
}
