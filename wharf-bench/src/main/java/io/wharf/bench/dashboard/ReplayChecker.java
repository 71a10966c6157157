package io.wharf.bench.dashboard;

import io.wharf.bench.driver.Session;
import io.wharf.bench.driver.Session.Endpoints;
import io.wharf.bench.driver.SessionPool;
import io.wharf.bench.oracle.ReportedOrder;
import io.wharf.bench.suite.Rows;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Repeats a run in an in-memory DuckDB, in the {@link ReportedOrder}. Each read must return the
 * same rows in the same order, and each write the same row count.
 */
public final class ReplayChecker {
  private static final int READER_COUNT = 8;

  private ReplayChecker() {}

  /** Describes each wrong result and order violation. Every response must have a position. */
  public static List<String> findWrongAnswers(DashboardWorkload workload, List<Response> responses)
      throws IOException, SQLException {
    List<Response> ordered = ReportedOrder.sortByPosition(responses);
    if (ordered.size() != responses.size()) {
      throw new IllegalArgumentException(
          "only %d of %d responses have a log position"
              .formatted(ordered.size(), responses.size()));
    }
    Queue<String> faults =
        new ConcurrentLinkedQueue<>(
            ReportedOrder.findViolations(ordered, Response::describePosition));
    Endpoints duckDb =
        new Endpoints(List.of("jdbc:duckdb:memory:replay-" + UUID.randomUUID()), Map.of());
    try (Session writer = new Session(duckDb, 0);
        SessionPool readers = new SessionPool(duckDb, READER_COUNT)) {
      workload.loadTables(writer);
      List<CompletableFuture<?>> reads = new ArrayList<>();
      for (Response response : ordered) {
        if (response.request().kind().isRead()) {
          reads.add(
              readers.submit(reader -> findDifference(reader, response).ifPresent(faults::add)));
        } else {
          reads.forEach(CompletableFuture::join);
          reads.clear();
          findDifference(writer, response).ifPresent(faults::add);
        }
      }
      reads.forEach(CompletableFuture::join);
    }
    return List.copyOf(faults);
  }

  private static Optional<String> findDifference(Session duckDb, Response actual) {
    try {
      return Rows.findDifference(
              Response.executeRequest(duckDb, actual.request()).rows(), actual.rows())
          .map(
              difference ->
                  "%s: %s, in: %.2000s"
                      .formatted(actual.describePosition(), difference, actual.request().sql()));
    } catch (SQLException e) {
      throw new IllegalStateException(
          "DuckDB could not replay %s: %s".formatted(actual.describePosition(), e.getMessage()), e);
    }
  }
}
