package io.wharf.bench.driver;

import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.workload.Write;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * The erase domain of {@code --erase-domain}, whose members are {@code shipments} and tables with
 * {@link #ROWS_PER_CUSTOMER} rows for each customer. Thread-safe.
 */
public final class EraseDomain {
  private static final String NAME = "bench_customer";
  private static final String MEMBER_PREFIX = "shipments_member_";
  private static final int ROWS_PER_CUSTOMER = 10;

  /** Without {@code shipments}; 0 if there is no domain. */
  private final int otherMemberCount;

  private final Set<Long> erasedCustomers = ConcurrentHashMap.newKeySet();
  private final LongAdder requestCount = new LongAdder();

  /** {@code memberCount} is 0 for a run without a domain. */
  public EraseDomain(int memberCount) {
    otherMemberCount = Math.max(0, memberCount - 1);
  }

  /** Drops the domain of an earlier run, and all its members. */
  public static void dropTables(Statement statement) throws SQLException {
    String names =
        queryText(
            statement,
            "SELECT string_agg(table_name, ', ') FROM information_schema.tables WHERE table_schema = current_schema() AND table_name ~ '^%s[0-9]+$'"
                .formatted(MEMBER_PREFIX));
    if (!names.isEmpty()) {
      statement.execute(
          "SET LOCAL wharf.ignore_erasures = on; DROP TABLE IF EXISTS shipments, %s; DROP ERASE DOMAIN IF EXISTS %s"
              .formatted(names, NAME));
    }
  }

  /** Follows the load of {@code shipments} and {@code customers}. */
  public void createTables(Statement statement) throws SQLException {
    if (otherMemberCount == 0) {
      return;
    }
    statement.execute("CREATE ERASE DOMAIN %s AS bigint".formatted(NAME));
    for (int index = 0; index < otherMemberCount; index++) {
      statement.execute(
          "CREATE TABLE %s%d WITH (erase_key = 'customer_id', erase_domain = '%s', index_columns = 'customer_id') AS SELECT customer_id, n, name FROM customers, generate_series(1, %d) n"
              .formatted(MEMBER_PREFIX, index, NAME, ROWS_PER_CUSTOMER));
    }
    statement.execute("ALTER TABLE shipments SET (erase_domain = '%s')".formatted(NAME));
  }

  String getSql(Write write) {
    return isRequest(write)
        ? "ERASE FROM DOMAIN %s WHERE VALUE = ? REQUEST 'bench'".formatted(NAME)
        : write.getSql();
  }

  /**
   * Returns the committed {@code event} with the row count of {@code shipments}, which the oracle
   * checks.
   */
  WriteEvent recordCommit(WriteEvent event) {
    if (!isRequest(event.write())) {
      return event;
    }
    requestCount.increment();
    boolean isFirst = erasedCustomers.add(((Write.DeleteCustomer) event.write()).customer());
    long rowCount =
        event.rowCount().orElseThrow()
            - (isFirst ? (long) otherMemberCount * ROWS_PER_CUSTOMER : 0);
    return new WriteEvent(
        event.write(),
        event.sentNanos(),
        event.completedNanos(),
        OptionalLong.of(rowCount),
        event.position());
  }

  /**
   * Returns a message for each member, and for the list of requests, that has a wrong row count.
   */
  public List<String> checkTables(Statement statement, long customerCount) throws SQLException {
    Map<String, Long> expectedCounts = new LinkedHashMap<>();
    for (int index = 0; index < otherMemberCount; index++) {
      expectedCounts.put(
          MEMBER_PREFIX + index, (customerCount - erasedCustomers.size()) * ROWS_PER_CUSTOMER);
    }
    if (otherMemberCount > 0) {
      // The requests of an earlier run's domain concern dropped tables, which have no deadline.
      expectedCounts.put(
          "system.erasure_requests WHERE domain_name = '%s' AND purge_deadline IS NOT NULL"
              .formatted(NAME),
          requestCount.sum() * (otherMemberCount + 1));
    }
    List<String> errors = new ArrayList<>();
    for (Map.Entry<String, Long> expected : expectedCounts.entrySet()) {
      long rowCount =
          Long.parseLong(queryText(statement, "SELECT count(*) FROM " + expected.getKey()));
      if (rowCount != expected.getValue()) {
        errors.add(
            "%s has %d rows, expected %d"
                .formatted(expected.getKey(), rowCount, expected.getValue()));
      }
    }
    return errors;
  }

  private boolean isRequest(Write write) {
    return otherMemberCount > 0 && write instanceof Write.DeleteCustomer;
  }

  private static String queryText(Statement statement, String sql) throws SQLException {
    try (ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return Objects.toString(row.getString(1), "");
    }
  }
}
