package io.wharf.tests.guarantees;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.rpc.ShardAssignment;
import io.wharf.schema.Bucketing;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.TableState;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Where writes and reclustering put the rows of a table with buckets, and what queries then move.
 */
class BucketLayoutTest extends ExternalFileTestBase {
  private static final String LAYOUT =
      "partitioning = 'day, bucket(customer, 4)', sorted_by = 'customer'";
  private static final String CHECKSUM =
      "SELECT count(*), sum(id * 31 + coalesce(customer, 7) + day + amount) FROM ";

  @AfterEach
  void dropCopy() {
    client.execute("DROP TABLE IF EXISTS plain");
  }

  private static void createTable(String options) {
    client.execute(
        "CREATE TABLE t (id bigint, customer bigint, day integer, amount integer) WITH (%s)"
            .formatted(options));
  }

  /**
   * One row in ten has the same customer, one in fifty has none, and the others' ids are sparse.
   */
  private static String selectRows(int firstId, int lastId, int dayCount) {
    return """
        SELECT id::bigint AS id, CASE WHEN id %% 50 = 3 THEN NULL WHEN id %% 10 = 1 THEN 42 ELSE (id::bigint * 7919 %% 250007 - 9000) * 40009 END AS customer,
          id / 7 %% %d AS day, id %% 101 AS amount
        FROM generate_series(%d, %d) g(id)"""
        .formatted(dayCount, firstId, lastId);
  }

  private static TableState getTable() {
    return requireNonNull(cluster.getCommits().getFreshSnapshot().findTable("public", "t"));
  }

  private static List<DataFile> listFiles() {
    return getTable().getFiles().stream().map(FileVersion::file).toList();
  }

  private static long countUnbucketedRows() {
    TableState table = getTable();
    Bucketing bucketing = requireNonNull(Bucketing.tryCreate(table.getDefinition(), 1));
    long rowCount =
        table.getFiles().stream()
            .filter(version -> version.file().findBucket(bucketing) == Bucketing.NO_BUCKET)
            .mapToLong(FileVersion::getLiveRowCount)
            .sum();
    assertThat(table.countUnbucketedRows(Map.of(), bucketing)).isEqualTo(rowCount);
    return rowCount;
  }

  private static void assertClustered() {
    TableState table = getTable();
    Bucketing bucketing = requireNonNull(Bucketing.tryCreate(table.getDefinition(), 1));
    assertThat(listFiles())
        .isNotEmpty()
        .allSatisfy(
            file -> {
              assertThat(file.partitionSpecId())
                  .isEqualTo(table.getDefinition().partitionSpecs().currentId());
              assertThat(ShardAssignment.getShard(file.id())).isEqualTo(file.findBucket(bucketing));
              assertThat(file.sortFieldIds()).isEqualTo(table.getDefinition().sortFieldIds());
            });
  }

  @Test
  void smallWriteMakesOneFileForEachDay() {
    createTable("partitioning = 'day, bucket(customer, 1024)', auto_compaction = false");

    client.execute("INSERT INTO t " + selectRows(1, 1000, 2));
    assertThat(listFiles()).hasSize(2);
    client.execute("UPDATE t SET amount = 0 WHERE id % 2 = 0");
    assertThat(listFiles()).hasSize(4);
    assertThat(countUnbucketedRows()).isEqualTo(1000);
  }

  @Test
  void largeWritePutsEachBucketIntoItsShard() {
    createTable(LAYOUT + ", auto_compaction = false");

    client.execute("INSERT INTO t " + selectRows(1, 500_000, 2));

    assertClustered();
  }

  @Test
  void maintenanceDividesRowsOnceTheyFillTheBuckets() throws IOException {
    createTable(LAYOUT);
    writeFile(
        "lake/a.parquet",
        "SELECT id, customer, 0 AS day, amount::integer AS amount FROM (%s) q"
            .formatted(selectRows(1, 10_000, 1)));
    client.execute(formatAddFiles("lake/"));
    assertThat(countUnbucketedRows()).isEqualTo(10_000);

    client.execute("INSERT INTO t " + selectRows(10_001, 17_000, 1));

    Concurrency.waitUntil("all rows have a bucket", () -> countUnbucketedRows() == 0);
    assertClustered();
    assertThat(client.query(CHECKSUM + "t"))
        .isEqualTo(client.query(CHECKSUM + "(%s) q".formatted(selectRows(1, 17_000, 1))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "partitioning = ''",
        "partitioning = 'amount'",
        "partitioning = 'day, bucket(id, 3)'",
        "partitioning = 'day, bucket(customer, 4)', sorted_by = 'id'"
      })
  void maintenanceReachesChangedLayout(String options) {
    createTable(options);
    client.execute("INSERT INTO t " + selectRows(1, 200_000, 2));
    String checksum = client.query(CHECKSUM + "t");

    client.execute("ALTER TABLE t SET (%s)".formatted(LAYOUT));

    // Fewer rows than fill each of a day's 4 buckets may stay without one.
    Concurrency.waitUntil(
        "the rows are reclustered",
        () ->
            countUnbucketedRows() < 2 * 4 * 4096
                && listFiles().stream()
                    .allMatch(
                        file ->
                            file.partitionValues().size() < 2
                                || List.of(2).equals(file.sortFieldIds())));
    assertThat(client.query(CHECKSUM + "t")).isEqualTo(checksum);
  }

  @Test
  void optimizeFullResumesAndKeepsRowIds() {
    createTable("partitioning = 'day', auto_compaction = false");
    client.execute(
        "INSERT INTO t " + selectRows(1, 3000, 3),
        "DELETE FROM t WHERE id % 13 = 0",
        "ALTER TABLE t SET (%s)".formatted(LAYOUT));
    long version = cluster.getCommits().getFreshSnapshot().getSequence();
    String rows = "TABLE t ORDER BY id";
    List<String> expectedRows = client.queryRows(rows);

    client.execute("OPTIMIZE t FULL WHERE false", "OPTIMIZE t FULL WHERE day >= 1 + 1");
    assertThat(countUnbucketedRows())
        .isEqualTo(client.queryLong("SELECT count(*) FROM t WHERE day < 2"));
    List<DataFile> finishedFiles =
        listFiles().stream().filter(file -> file.partitionValues().size() == 2).toList();
    client.execute("OPTIMIZE t FULL");

    assertClustered();
    assertThat(listFiles()).hasSize(3 * 5).containsAll(finishedFiles);
    assertThat(client.queryRows(rows)).isEqualTo(expectedRows);
    assertThat(
            client.queryRows(
                "SELECT * FROM table_changes('t', %d, %d)"
                    .formatted(version, cluster.getCommits().getFreshSnapshot().getSequence())))
        .isEmpty();
    assertThat(client.tryExecute("OPTIMIZE t FULL WHERE day IN (SELECT 1)")).isEqualTo("0A000");
    assertThat(client.tryExecute("OPTIMIZE t FULL WHERE missing = 1")).isEqualTo("42703");
  }

  /**
   * The sort exceeds the cluster's query memory, and the transaction's markers pass two rewrites.
   */
  @Test
  void optimizeFullCarriesConcurrentChanges() {
    createTable("auto_compaction = false");
    client.execute(
        "INSERT INTO t " + selectRows(1, 900_000, 2),
        "ALTER TABLE t SET (%s)".formatted(LAYOUT),
        "CREATE TABLE plain AS TABLE t");
    String change =
        "DELETE FROM %1$s WHERE id %% 1000 = %2$d; UPDATE %1$s SET amount = -amount WHERE id %% 1000 = 500 + %2$d";
    client.execute("BEGIN", change.formatted("t", 0));
    int changeCount = 1;
    try (SqlClient optimizer = cluster.connect(1);
        SqlClient writer = cluster.connect(1)) {
      CompletableFuture<String> optimization = optimizer.startExecution("OPTIMIZE t FULL");
      while (!optimization.isDone() && changeCount < 500) {
        writer.execute(change.formatted("t", changeCount++));
      }
      assertThat(optimization.join()).isEqualTo(SqlClient.SUCCESS);
    }
    client.execute("COMMIT");

    client.execute(
        "DELETE FROM plain WHERE id % 1000 < " + changeCount,
        "UPDATE plain SET amount = -amount WHERE id % 1000 - 500 BETWEEN 0 AND "
            + (changeCount - 1));
    assertThat(client.query(CHECKSUM + "t")).isEqualTo(client.query(CHECKSUM + "plain"));
    assertThat(countUnbucketedRows()).isLessThanOrEqualTo(900L * changeCount);
  }

  private static final List<String> QUERIES =
      List.of(
          "SELECT amount %% 5, count(DISTINCT customer), max(id), avg(amount) FROM %1$s WHERE amount > 30 GROUP BY 1 ORDER BY 1",
          "SELECT count(DISTINCT customer) FROM %1$s",
          "SELECT customer, sum(amount) FROM %1$s GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20",
          "SELECT count(*), sum(n * n) FROM (SELECT customer, day, count(*) AS n FROM %1$s GROUP BY 1, 2) q",
          "SELECT sum(r * id) FROM (SELECT id, row_number() OVER (PARTITION BY customer ORDER BY id) AS r FROM %1$s) q",
          "SELECT count(*), count(a.id), sum(b.id) FROM %1$s a FULL JOIN %1$s b ON a.customer = b.customer AND a.id + 250007 = b.id");

  private static void createBucketedAndPlainTables() {
    createTable(LAYOUT + ", auto_compaction = false");
    client.execute(
        "INSERT INTO t " + selectRows(1, 600_000, 3),
        "INSERT INTO t " + selectRows(600_001, 603_000, 3),
        "UPDATE t SET amount = 1000 WHERE id = 77",
        "DELETE FROM t WHERE id % 97 = 0",
        "CREATE TABLE plain AS TABLE t");
    assertThat(countUnbucketedRows()).isBetween(2000L, 3000L);
  }

  @Test
  void queriesOnTheKeyExchangeOnlyRowsWithoutBucket() {
    createBucketedAndPlainTables();
    long rangeUseCount = FastPath.KEY_RANGE_AGGREGATION.getUseCount();

    for (String query : QUERIES) {
      assertThat(String.join("\n", client.queryRows("EXPLAIN " + query.formatted("t"))))
          .as(query)
          .contains("[4 buckets of ", "[files without a bucket]")
          .doesNotContain("[hash");
      assertThat(client.query(query.formatted("t")))
          .as(query)
          .isEqualTo(client.query(query.formatted("plain")));
      client.queryRows("EXPLAIN ANALYZE " + query.formatted("t"));
    }
    assertThat(FastPath.KEY_RANGE_AGGREGATION.getUseCount()).isGreaterThan(rangeUseCount);
  }

  @Test
  void everyTaskScansSmallResidual() {
    createBucketedAndPlainTables();

    for (String query : QUERIES) {
      assertThat(String.join("\n", client.queryRows("EXPLAIN " + query.formatted("t"))))
          .as(query)
          .contains("[replicated] [files without a bucket]")
          .doesNotContain("[bucket by");
    }
    assertThat(
            String.join(
                "\n",
                client.queryRows(
                    "EXPLAIN "
                        + QUERIES.getFirst().formatted("(SELECT * FROM t WHERE customer > 0) q"))))
        .contains("[bucket by");
  }

  @Test
  void residualRowsReachBucketsWithoutFiles() {
    createTable(LAYOUT + ", auto_compaction = false");
    client.execute(
        "INSERT INTO t SELECT id, 42, 0, 1 FROM generate_series(1, 200000) g(id)",
        "INSERT INTO t " + selectRows(200_001, 203_000, 1),
        "CREATE TABLE plain AS TABLE t");
    long useCount = FastPath.REPLICATED_RESIDUAL.getUseCount();

    FastPath.BUCKETED_SCAN.setThreshold(1);
    try {
      for (String query : QUERIES.subList(0, 5)) {
        assertThat(client.query(query.formatted("t")))
            .as(query)
            .isEqualTo(client.query(query.formatted("plain")));
      }
    } finally {
      FastPath.BUCKETED_SCAN.setThreshold(FastPath.BUCKETED_SCAN.getDefaultThreshold());
    }
    assertThat(FastPath.REPLICATED_RESIDUAL.getUseCount()).isGreaterThan(useCount);
  }

  @Test
  void manyBucketsGetSmallerFiles() {
    createTable("partitioning = 'bucket(id, 128)', auto_compaction = false");

    client.execute("INSERT INTO t " + selectRows(1, 100_000, 1));

    assertThat(countUnbucketedRows()).isZero();
  }

  /** The residual exceeds a task's reply and the unsorted rows' limit, so it is fetched twice. */
  @Test
  void aggregatesManyRowsWithoutBucket() {
    createTable("partitioning = 'day', auto_compaction = false");
    client.execute(
        "INSERT INTO t " + selectRows(1, 450_000, 1),
        "ALTER TABLE t SET (%s)".formatted(LAYOUT),
        "INSERT INTO t " + selectRows(450_001, 1_000_000, 1),
        "CREATE TABLE plain AS TABLE t");

    for (String query : QUERIES.subList(0, 4)) {
      assertThat(String.join("\n", client.queryRows("EXPLAIN " + query.formatted("t"))))
          .contains("[4 buckets of ");
      assertThat(client.query(query.formatted("t")))
          .isEqualTo(client.query(query.formatted("plain")));
    }
  }

  @Test
  void purgeBesideReclusteringLeavesNoErasedRow() {
    createTable("partitioning = 'day', erase_key = 'customer', auto_compaction = false");
    client.execute(
        "INSERT INTO t " + selectRows(1, 300_000, 6), "ALTER TABLE t SET (%s)".formatted(LAYOUT));

    try (SqlClient optimizer = cluster.connect(1)) {
      CompletableFuture<String> optimization = optimizer.startExecution("OPTIMIZE t FULL");
      client.execute("ERASE FROM t WHERE customer = 42", "OPTIMIZE t PURGE");
      assertThat(optimization.join()).isEqualTo(SqlClient.SUCCESS);
    }

    assertClustered();
    assertThat(listFiles().stream().mapToLong(DataFile::rowCount).sum()).isEqualTo(270_000);
    assertThat(client.query("SELECT count(*), count(*) FILTER (WHERE customer = 42) FROM t"))
        .isEqualTo("270000 0");
  }

  @Test
  void bucketsMoveWholeWhenWorkerIsLost() throws IOException {
    createBucketedAndPlainTables();
    List<String> expected =
        QUERIES.stream().map(query -> client.query(query.formatted("plain"))).toList();

    for (String worker : List.of("worker-0", "worker-1")) {
      cluster.killNode(worker);
      assertThat(QUERIES.stream().map(query -> client.query(query.formatted("t"))))
          .isEqualTo(expected);
    }
    cluster.restartNodes();
  }

  @Test
  void mergeOnTheKeyLeavesTargetInItsBuckets() {
    createBucketedAndPlainTables();
    String merge =
        """
        MERGE INTO %s target USING (SELECT DISTINCT customer FROM (%s) q WHERE customer <> 42 UNION ALL SELECT 5) source ON target.customer = source.customer
        WHEN MATCHED AND target.amount < 50 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = -1
        WHEN NOT MATCHED THEN INSERT VALUES (0, source.customer, 0, 0)""";
    String source = selectRows(599_000, 604_000, 1);

    assertThat(String.join("\n", client.queryRows("EXPLAIN " + merge.formatted("t", source))))
        .contains("[4 buckets of ");
    assertThat(client.execute(merge.formatted("t", source)))
        .isEqualTo(client.execute(merge.formatted("plain", source)));
    assertThat(client.query(CHECKSUM + "t")).isEqualTo(client.query(CHECKSUM + "plain"));
  }
}
