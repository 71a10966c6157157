package io.wharf.bench.dashboard;

import io.wharf.bench.dashboard.Request.Kind;
import io.wharf.bench.driver.Client;
import io.wharf.bench.driver.Latencies;
import io.wharf.bench.driver.Session;
import io.wharf.bench.driver.Session.Endpoints;
import io.wharf.bench.driver.SessionPool;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/**
 * One open-loop run of a schedule. Latency counts from the scheduled arrival, and includes retries
 * after refusals. Any other error is a failure.
 */
public final class DashboardRun {
  private static final int READER_COUNT = 32;
  private static final int WRITER_COUNT = 16;

  /** A request that waits longer for a connection fails, so that an overloaded run ends. */
  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(60);

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final LongAdder refusalCount = new LongAdder();
  private final LongAdder mergeRefusalCount = new LongAdder();
  private long startNanos;

  /**
   * Sends {@code requests} at their arrival times, and the checksums after all others have ended.
   */
  public void sendRequests(Endpoints endpoints, List<Request> requests) throws SQLException {
    try (SessionPool readers = new SessionPool(endpoints, READER_COUNT);
        SessionPool writers = new SessionPool(endpoints, WRITER_COUNT)) {
      startNanos = System.nanoTime() - requests.getFirst().arrivalNanos();
      List<CompletableFuture<?>> tasks = new ArrayList<>();
      for (Request request : requests) {
        long arrivalNanos = getArrivalNanos(request);
        while (System.nanoTime() < arrivalNanos) {
          LockSupport.parkNanos(arrivalNanos - System.nanoTime());
        }
        if (request.kind() == Kind.CHECKSUM) {
          tasks.forEach(CompletableFuture::join);
        }
        long queuedNanos = System.nanoTime();
        SessionPool pool = request.kind().isRead() ? readers : writers;
        tasks.add(pool.submit(session -> sendRequest(session, request, queuedNanos)));
      }
      tasks.forEach(CompletableFuture::join);
    }
  }

  private void sendRequest(Session session, Request request, long queuedNanos) {
    if (System.nanoTime() - queuedNanos > QUEUE_TIMEOUT.toNanos()) {
      failures.add(
          "%s waited over %d s for a connection"
              .formatted(request.name(), QUEUE_TIMEOUT.toSeconds()));
      return;
    }
    for (int attempt = 0; ; attempt++) {
      try {
        responses.add(Response.executeRequest(session, request));
        return;
      } catch (SQLException error) {
        if (!session.dialect.isRefusal(error)
            || System.nanoTime() - queuedNanos > Client.RETRY_TIMEOUT.toNanos()) {
          failures.add(
              "%s failed with SQLSTATE %s: %s"
                  .formatted(request.name(), error.getSQLState(), error.getMessage()));
          return;
        }
        (request.kind() == Kind.MERGE ? mergeRefusalCount : refusalCount).increment();
        Client.sleepBeforeRetry(attempt);
      }
    }
  }

  public List<Response> getResponses() {
    return List.copyOf(responses);
  }

  /** Returns a message for each request that has no response. */
  public List<String> getFailures() {
    return List.copyOf(failures);
  }

  /** Returns the latencies after the warm-up, by statement name. */
  public Latencies getStatementLatencies() {
    Latencies latencies = new Latencies();
    findTimedResponses()
        .forEach(
            response -> latencies.record(response.request().name(), getLatencyNanos(response)));
    return latencies;
  }

  /**
   * Returns a line for each response: its name, arrival and latency in ms, and text, with tabs
   * between.
   */
  public List<String> formatStatementLog() {
    return responses.stream()
        .sorted(Comparator.comparingLong(response -> response.request().arrivalNanos()))
        .map(
            response ->
                String.format(
                    Locale.ROOT,
                    "%s\t%.1f\t%.2f\t%s",
                    response.request().name(),
                    (double) response.request().arrivalNanos() / 1e6,
                    (double) getLatencyNanos(response) / 1e6,
                    response.request().sql().replaceAll("[\t\n]", " ")))
        .toList();
  }

  /** Returns the metrics of the whole run. */
  public Map<String, Object> summarizeRun() {
    List<Response> merges =
        responses.stream().filter(response -> response.request().kind() == Kind.MERGE).toList();
    Latencies latencies = new Latencies();
    for (Response response : findTimedResponses()) {
      long nanos = getLatencyNanos(response);
      if (response.request().kind() == Kind.QUERY) {
        latencies.record("dashboard", nanos);
        if (merges.stream().anyMatch(merge -> areConcurrent(merge, response))) {
          latencies.record("dashboard_during_merge", nanos);
        }
      } else if (response.request().kind() != Kind.MERGE) {
        latencies.record("commit", nanos);
      }
    }
    Map<String, Object> metrics = new LinkedHashMap<>(latencies.summarize());
    for (Response merge : merges) {
      metrics.put("merge_seconds", (double) getLatencyNanos(merge) / 1e9);
      metrics.put(
          "merge_last_attempt_seconds",
          (double) (merge.completedNanos() - merge.sentNanos()) / 1e9);
      metrics.put("merge_rows", merge.rows().getFirst().getFirst());
    }
    metrics.put("merge_refusals", mergeRefusalCount.sum());
    metrics.put("other_refusals", refusalCount.sum());
    metrics.put("failed_statements", (long) failures.size());
    return metrics;
  }

  private List<Response> findTimedResponses() {
    return responses.stream()
        .filter(
            response ->
                response.request().arrivalNanos() >= 0
                    && response.request().kind() != Kind.CHECKSUM)
        .toList();
  }

  private boolean areConcurrent(Response first, Response second) {
    return getArrivalNanos(first.request()) <= second.completedNanos()
        && getArrivalNanos(second.request()) <= first.completedNanos();
  }

  private long getArrivalNanos(Request request) {
    return startNanos + request.arrivalNanos();
  }

  private long getLatencyNanos(Response response) {
    return response.completedNanos() - getArrivalNanos(response.request());
  }
}
