package io.wharf.bench.history;

import io.wharf.bench.history.Call.Category;
import io.wharf.bench.history.Violation.Promise;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Changes and reclusters two tables with the same buckets, and reclusters those of other workloads.
 * Each customer has one row in one table, and two rows whose amounts cancel in the other. A query
 * that misses, repeats or misplaces a row finds a customer for which that is false.
 */
final class BucketWorkload implements Workload {
  /** Exceeds the 100,000 keys from which the planner uses buckets. */
  private static final int CUSTOMER_COUNT = 120_000;

  private static final int LARGE_CHANGE_CUSTOMER_COUNT = 20_000;

  /** For each eight workers, since the planner ignores fewer buckets than half of the workers. */
  private static final List<Integer> BUCKET_COUNTS = List.of(4, 4, 8, 6);

  /** Each returns the number of consistent customers, and the number of all that it found. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT count(*) FILTER (WHERE n = 2 AND total = 0), count(*) FROM (SELECT customer, count(*) AS n, sum(amount) AS total FROM history_postings GROUP BY 1) g",
          "SELECT count(*) / 2, count(DISTINCT customer) FROM history_postings",
          "SELECT count(*) FILTER (WHERE n = 2 AND total = 0), count(*) FROM (SELECT side, count(*) OVER w AS n, sum(amount) OVER w AS total FROM history_postings WINDOW w AS (PARTITION BY customer)) g WHERE side = 1",
          "SELECT count(*) FILTER (WHERE e.amount = c.amount), count(*) FROM history_postings e JOIN history_customers c USING (customer) WHERE side = 1");

  private final Recorder recorder;
  private int bucketFactor;

  BucketWorkload(Recorder recorder) {
    this.recorder = recorder;
  }

  @Override
  public void createTables(RecordingSession session) throws SQLException {
    String workerCount =
        session
            .query("SELECT count(*) FROM system.nodes WHERE role = 'worker'")
            .getFirst()
            .getFirst();
    bucketFactor = Math.max(1, Math.ceilDiv(Integer.parseInt(workerCount), 8));
    String options =
        "WITH (partitioning = 'bucket(customer, %d)', sorted_by = 'customer') AS "
            .formatted(bucketFactor * BUCKET_COUNTS.getFirst());
    session.replaceTable(
        "history_customers",
        options
            + "SELECT customer, customer AS amount FROM generate_series(0, %d) customers (customer)"
                .formatted(CUSTOMER_COUNT - 1));
    session.replaceTable(
        "history_postings",
        options
            + "SELECT customer, side, side * amount AS amount, 0 AS revision FROM history_customers, (VALUES (1), (-1)) sides (side)");
  }

  @Override
  public List<Actor> getActors() {
    return List.of(
        Actor.of(600, BucketWorkload::runChange),
        Actor.of(20_000, this::runReclustering),
        new Actor(2000, Map.of("wharf.result_cache", "off"), this::runAudit),
        Actor.of(4000, this::runAudit));
  }

  @Override
  public List<Violation> check(RecordingSession session) throws SQLException {
    List<Violation> violations = new ArrayList<>();
    for (String query : QUERIES) {
      violations.addAll(checkCounts(query, session.query(query).getFirst()));
    }
    return violations;
  }

  static List<Violation> checkCounts(String query, List<String> counts) {
    String expected = Integer.toString(CUSTOMER_COUNT);
    return counts.equals(List.of(expected, expected))
        ? List.of()
        : List.of(
            new Violation(
                Promise.P6,
                "%s returned %s, expected %s twice".formatted(query, counts, expected)));
  }

  private void runAudit(RecordingSession session) {
    String query = QUERIES.get(ThreadLocalRandom.current().nextInt(QUERIES.size()));
    session.call(
        "bucket audit",
        Category.OTHER,
        () -> {
          String plan = session.query("EXPLAIN " + query).toString();
          recorder.violations.addAll(checkCounts(query, session.query(query).getFirst()));
          recorder.recordUseIf(Mechanism.BUCKETED_SCAN, plan.contains("buckets of customer"));
          recorder.recordUseIf(
              Mechanism.UNBUCKETED_FILE_SCAN, plan.contains("files without a bucket"));
        });
  }

  /**
   * A change of one side puts a customer's rows into different kinds of file. An exchange of keys
   * moves rows between buckets.
   */
  private static void runChange(RecordingSession session) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int customerCount = random.nextInt(20) == 0 ? LARGE_CHANGE_CUSTOMER_COUNT : 4;
    int first = random.nextInt(CUSTOMER_COUNT - customerCount + 1);
    int last = first + customerCount - 1;
    String condition = " WHERE customer BETWEEN %d AND %d".formatted(first, last);
    String exchange = " SET customer = %d - customer%s".formatted(first + last, condition);
    List<String> statements =
        switch (random.nextInt(3)) {
          case 0 ->
              List.of(
                  "UPDATE history_postings SET revision = revision + 1%s AND side = 1"
                      .formatted(condition));
          case 1 ->
              List.of("UPDATE history_postings" + exchange, "UPDATE history_customers" + exchange);
          default ->
              List.of(
                  "UPDATE history_customers SET amount = amount + 1" + condition,
                  "MERGE INTO history_postings e USING (SELECT * FROM history_customers%s) c ON e.customer = c.customer WHEN MATCHED THEN UPDATE SET amount = side * c.amount"
                      .formatted(condition));
        };
    session.call(
        "bucket change",
        Category.OTHER,
        () -> {
          session.begin("READ COMMITTED");
          for (String statement : statements) {
            session.execute(statement);
          }
          session.commit("COMMIT");
        });
  }

  private void runReclustering(RecordingSession session) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int bucketCount = bucketFactor * BUCKET_COUNTS.get(random.nextInt(BUCKET_COUNTS.size()));
    Map<String, String> partitioningsByTable =
        random.nextBoolean()
            ? Map.of(
                "history_customers", "bucket(customer, %d)",
                "history_postings", "bucket(customer, %d)")
            : Map.of(
                "history_streams",
                "day, bucket(item, %d)",
                ListTable.UPSERTED.getName(),
                "bucket(list_key, %d)");
    partitioningsByTable.forEach(
        (table, partitioning) ->
            session.call(
                "reclustering",
                Category.OTHER,
                () -> {
                  session.execute(
                      "ALTER TABLE %s SET (partitioning = '%s')"
                          .formatted(table, partitioning.formatted(bucketCount)));
                  session.execute("OPTIMIZE " + table + " FULL");
                }));
  }
}
