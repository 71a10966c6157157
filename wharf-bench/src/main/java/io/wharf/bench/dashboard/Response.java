package io.wharf.bench.dashboard;

import io.wharf.bench.driver.OrderReports;
import io.wharf.bench.driver.Session;
import io.wharf.bench.oracle.LogPosition;
import io.wharf.bench.oracle.TimedEvent;
import io.wharf.bench.suite.Rows;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Optional;

/**
 * The result of a request.
 *
 * @param rows the answer of a read, or one row with the row count of a write
 */
public record Response(
    Request request,
    long sentNanos,
    long completedNanos,
    List<List<Object>> rows,
    Optional<LogPosition> position)
    implements TimedEvent {

  static Response executeRequest(Session session, Request request) throws SQLException {
    boolean isRead = request.kind().isRead();
    boolean reportsOrder = session.dialect.reportsOrder();

    try (Statement statement = session.getConnection().createStatement()) {
      long sentNanos = System.nanoTime();
      List<List<Object>> rows =
          isRead
              ? Rows.read(statement, request.sql())
              : List.of(
                  List.of(
                      reportsOrder
                          ? OrderReports.executeKeyedWrite(statement, request.sql())
                          : statement.executeLargeUpdate(request.sql())));
      long completedNanos = System.nanoTime();
      Optional<LogPosition> position =
          reportsOrder
              ? Optional.of(
                  isRead ? OrderReports.getSnapshot(statement) : OrderReports.getCommit(statement))
              : Optional.empty();
      return new Response(request, sentNanos, completedNanos, rows, position);
    }
  }

  String describePosition() {
    return request.name() + " at " + position.orElseThrow();
  }
}
