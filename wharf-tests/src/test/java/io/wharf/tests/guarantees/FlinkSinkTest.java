package io.wharf.tests.guarantees;

import static org.assertj.core.api.Assertions.assertThat;

import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.connector.jdbc.JdbcExecutionOptions;
import org.apache.flink.connector.jdbc.core.table.sink.JdbcOutputFormatBuilder;
import org.apache.flink.connector.jdbc.internal.JdbcOutputFormat;
import org.apache.flink.connector.jdbc.internal.JdbcOutputSerializer;
import org.apache.flink.connector.jdbc.internal.options.InternalJdbcConnectionOptions;
import org.apache.flink.connector.jdbc.internal.options.JdbcDmlOptions;
import org.apache.flink.table.api.DataTypes;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.data.StringData;
import org.apache.flink.table.data.TimestampData;
import org.apache.flink.table.types.DataType;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Writes changelogs with the output format of Flink's JDBC table sink, without its retries. */
class FlinkSinkTest extends InProcessClusterTest {
  private static final int TASK_COUNT = 4;
  private static final int EVENTS_PER_TASK = 3000;
  private static final int KEYS_PER_TASK = 1500;
  private static final int CUSTOMER_COUNT = 10;
  private static final int ERASED_CUSTOMER = 3;
  private static final String CONTENT =
      "SELECT id, customer, status, charge, extract(epoch FROM seen_at)::bigint FROM t ORDER BY id";

  /** A null {@code status} or {@code charge} is NULL. */
  private record Event(
      RowKind kind,
      long id,
      @Nullable String status,
      @Nullable BigDecimal charge,
      long seenSecond) {
    int getCustomer() {
      return (int) (id % CUSTOMER_COUNT);
    }

    RowData toRow() {
      return GenericRowData.ofKind(
          kind,
          id,
          getCustomer(),
          StringData.fromString(status),
          charge == null ? null : DecimalData.fromBigDecimal(charge, 12, 2),
          TimestampData.fromEpochMillis(1000 * seenSecond));
    }

    String formatRow() {
      return "%d %d %s %s %d".formatted(id, getCustomer(), status, charge, seenSecond);
    }
  }

  @Test
  void appliesChangelogsAndTheirRedelivery() {
    first.execute(
        "CREATE TABLE t (id bigint PRIMARY KEY, customer integer, status text, charge numeric(12, 2), seen_at timestamp) WITH (sorted_by = 'id', erase_key = 'customer')");
    List<List<Event>> changelogs =
        IntStream.range(0, TASK_COUNT).mapToObj(FlinkSinkTest::generateEvents).toList();
    Map<Long, Event> lastEvents = new TreeMap<>();
    changelogs.forEach(events -> events.forEach(event -> lastEvents.put(event.id(), event)));
    lastEvents.values().removeIf(event -> event.kind() == RowKind.DELETE);
    long previousBatchCount = FastPath.STATEMENT_BATCH.getUseCount();

    writeConcurrently(changelogs);

    assertThat(first.queryRows(CONTENT))
        .isEqualTo(lastEvents.values().stream().map(Event::formatRow).toList());
    assertThat(FastPath.STATEMENT_BATCH.getUseCount()).isGreaterThan(previousBatchCount);

    // After a failure, Flink sends the events since its last checkpoint again.
    second.execute("ERASE FROM t WHERE customer = " + ERASED_CUSTOMER);
    writeConcurrently(
        changelogs.stream()
            .map(events -> events.subList(EVENTS_PER_TASK / 2, EVENTS_PER_TASK))
            .toList());

    lastEvents.values().removeIf(event -> event.getCustomer() == ERASED_CUSTOMER);
    assertDurableResult(
        CONTENT,
        lastEvents.values().stream().map(Event::formatRow).collect(Collectors.joining(", ")));
  }

  /** As after Flink's partitioning by key, each task has its own ids. */
  private static List<Event> generateEvents(int taskIndex) {
    Random random = new Random(taskIndex);
    return IntStream.range(0, EVENTS_PER_TASK)
        .mapToObj(
            index ->
                new Event(
                    random.nextInt(5) == 0 ? RowKind.DELETE : RowKind.UPDATE_AFTER,
                    (long) TASK_COUNT * random.nextInt(1 + random.nextInt(KEYS_PER_TASK))
                        + taskIndex,
                    random.nextInt(10) == 0 ? null : "s" + random.nextInt(5),
                    random.nextInt(10) == 0 ? null : BigDecimal.valueOf(random.nextInt(100_000), 2),
                    index))
        .toList();
  }

  private void writeConcurrently(List<List<Event>> changelogs) {
    IntStream.range(0, changelogs.size())
        .mapToObj(
            index ->
                CompletableFuture.runAsync(
                    () -> writeEvents(index % 2, changelogs.get(index)),
                    Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);
  }

  private void writeEvents(int coordinatorIndex, List<Event> events) {
    InternalJdbcConnectionOptions connection =
        InternalJdbcConnectionOptions.builder()
            .setDBUrl(
                "jdbc:postgresql://127.0.0.1:%d/wharf?user=wharf&currentSchema=%s"
                    .formatted(cluster.getClientPort(coordinatorIndex), getSchemaName()))
            .setTableName("t")
            .build();
    try (JdbcOutputFormat<RowData, ?, ?> sink =
        new JdbcOutputFormatBuilder()
            .setJdbcOptions(connection)
            .setJdbcExecutionOptions(
                JdbcExecutionOptions.builder().withBatchSize(500).withMaxRetries(0).build())
            .setJdbcDmlOptions(
                JdbcDmlOptions.builder()
                    .withTableName(connection.getTableName())
                    .withDialect(connection.getDialect())
                    .withFieldNames("id", "customer", "status", "charge", "seen_at")
                    .withKeyFields("id")
                    .build())
            .setFieldDataTypes(
                new DataType[] {
                  DataTypes.BIGINT(),
                  DataTypes.INT(),
                  DataTypes.STRING(),
                  DataTypes.DECIMAL(12, 2),
                  DataTypes.TIMESTAMP(3)
                })
            .build()) {
      // Without object reuse, the sink copies no row.
      sink.open(JdbcOutputSerializer.of((TypeSerializer<RowData>) null, false));
      for (Event event : events) {
        sink.writeRecord(event.toRow());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
