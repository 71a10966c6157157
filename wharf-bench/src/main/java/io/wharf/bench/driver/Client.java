package io.wharf.bench.driver;

import io.wharf.bench.oracle.Answer;
import io.wharf.bench.oracle.History;
import io.wharf.bench.oracle.History.ReadEvent;
import io.wharf.bench.oracle.History.WriteEvent;
import io.wharf.bench.oracle.LogPosition;
import io.wharf.bench.workload.Dataset;
import io.wharf.bench.workload.Query;
import io.wharf.bench.workload.Write;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Executes statements and records them in a history. Refusals and lost connections are retried,
 * except that a write whose outcome is unknown is never sent again. Thread-safe.
 */
public final class Client {
  public static final Duration RETRY_TIMEOUT = Duration.ofMinutes(2);

  public final History history = new History();
  public final LongAdder refusalCount = new LongAdder();
  public final LongAdder connectionErrorCount = new LongAdder();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private final Map<UUID, WriteEvent> unknownWritesByKey = new ConcurrentHashMap<>();
  private final AtomicLong inFlightWriteCount = new AtomicLong();
  private final LongAccumulator maxInFlightWriteCount = new LongAccumulator(Math::max, 0);
  private final Dataset dataset;
  private final EraseDomain domain;

  public Client(Dataset dataset) {
    this(dataset, new EraseDomain(0));
  }

  public Client(Dataset dataset, EraseDomain domain) {
    this.domain = domain;
    this.dataset = dataset;
  }

  /** Returns whether the query was answered. */
  public boolean read(Session session, Query query) {
    return read(session, query, _ -> false);
  }

  /** An error for which {@code errorHandler} returns true is neither retried nor recorded. */
  boolean read(Session session, Query query, Predicate<SQLException> errorHandler) {
    long startNanos = System.nanoTime();
    for (int attempt = 0; ; attempt++) {
      try {
        PreparedStatement statement = session.bind(query.getSql(), query.getParameters(dataset));
        long sentNanos = System.nanoTime();
        try (ResultSet resultSet = statement.executeQuery()) {
          String text = Answer.readText(resultSet);
          long completedNanos = System.nanoTime();
          Optional<LogPosition> position =
              session.dialect.reportsOrder()
                  ? Optional.of(OrderReports.getSnapshot(statement))
                  : Optional.empty();
          history.add(new ReadEvent(query, sentNanos, completedNanos, new Answer(text), position));
          return true;
        }
      } catch (SQLException error) {
        if (errorHandler.test(error) || !prepareRetry(session, query, error, attempt, startNanos)) {
          return false;
        }
      }
    }
  }

  /** Returns whether the write was acknowledged. */
  public boolean write(Session session, Write write) {
    long startNanos = System.nanoTime();
    for (int attempt = 0; ; attempt++) {
      UUID key = UUID.randomUUID();
      OptionalLong sentNanos = OptionalLong.empty();
      try {
        session.closeIfBroken(connectionErrorCount.sum());
        PreparedStatement statement =
            session.dialect.reportsOrder()
                ? OrderReports.bindKeyedWrite(
                    session, key, domain.getSql(write), write.getParameters(dataset))
                : session.bind(write.getSql(), write.getParameters(dataset));
        sentNanos = OptionalLong.of(System.nanoTime());
        long rowCount = executeWrite(statement, session.dialect.reportsOrder());
        long completedNanos = System.nanoTime();
        Optional<LogPosition> position =
            session.dialect.reportsOrder()
                ? Optional.of(OrderReports.getCommit(statement))
                : Optional.empty();
        history.add(
            domain.recordCommit(
                new WriteEvent(
                    write,
                    sentNanos.orElseThrow(),
                    completedNanos,
                    OptionalLong.of(rowCount),
                    position)));
        return true;
      } catch (SQLException error) {
        boolean isUnknown = sentNanos.isPresent() && isConnectionError(error);
        if (isUnknown) {
          WriteEvent event =
              new WriteEvent(
                  write,
                  sentNanos.orElseThrow(),
                  System.nanoTime(),
                  OptionalLong.empty(),
                  Optional.empty());
          if (session.dialect.reportsOrder()) {
            unknownWritesByKey.put(key, event);
          } else {
            history.add(event);
          }
        }
        if (!prepareRetry(session, write, error, attempt, startNanos) || isUnknown) {
          return false;
        }
      }
    }
  }

  /**
   * Learns the outcome of each write that lost its connection, and records those that committed.
   * Call it after the last write, and before the final reads. It is not done earlier because it
   * fences the write, which would hide commits that outlive their connections.
   */
  public void resolveUnknownWrites(Session session) {
    unknownWritesByKey.forEach((key, event) -> resolveWrite(session, key, event));
    unknownWritesByKey.clear();
  }

  /** Returns the number of writes that await {@link #resolveUnknownWrites}. */
  public int getUnknownWriteCount() {
    return unknownWritesByKey.size();
  }

  /** Returns whether {@code write} was acknowledged, or has an unknown outcome. */
  public boolean mayHaveCommitted(Write write) {
    return Stream.concat(history.getWrites().stream(), unknownWritesByKey.values().stream())
        .anyMatch(event -> event.write().equals(write));
  }

  /** Returns the largest number of writes that were sent and unanswered at one time. */
  public long getMaxInFlightWriteCount() {
    return maxInFlightWriteCount.get();
  }

  /** Returns a message for each statement that ended in an error. */
  public List<String> getFailures() {
    return List.copyOf(failures);
  }

  private long executeWrite(PreparedStatement statement, boolean hasKey) throws SQLException {
    maxInFlightWriteCount.accumulate(inFlightWriteCount.incrementAndGet());
    try {
      return hasKey ? OrderReports.executeKeyedWrite(statement) : statement.executeLargeUpdate();
    } finally {
      inFlightWriteCount.decrementAndGet();
    }
  }

  private void resolveWrite(Session session, UUID key, WriteEvent event) {
    long startNanos = System.nanoTime();
    for (int attempt = 0; ; attempt++) {
      try {
        OrderReports.resolveKey(session, key, event)
            .map(domain::recordCommit)
            .ifPresent(history::add);
        return;
      } catch (SQLException error) {
        if (!prepareRetry(session, "resolving " + event.write(), error, attempt, startNanos)) {
          // The oracle rejects a write without a position.
          history.add(event);
          return;
        }
      }
    }
  }

  private boolean prepareRetry(
      Session session, Object statement, SQLException error, int attempt, long startNanos) {
    boolean isRefusal = session.dialect.isRefusal(error);
    if (isRefusal) {
      refusalCount.increment();
    } else if (isConnectionError(error)) {
      connectionErrorCount.increment();
      try {
        session.close();
      } catch (SQLException closeError) {
        error.addSuppressed(closeError);
      }
    }
    if (!(isRefusal || isConnectionError(error))
        || System.nanoTime() - startNanos > RETRY_TIMEOUT.toNanos()) {
      failures.add(
          "%s failed with SQLSTATE %s: %s"
              .formatted(statement, error.getSQLState(), error.getMessage()));
      return false;
    }
    sleepBeforeRetry(attempt);
    return true;
  }

  /** Exponential backoff with jitter. {@code attempt} starts at 0. */
  public static void sleepBeforeRetry(int attempt) {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(2_000_000L << Math.min(attempt, 8)));
  }

  /** Class 08 is a connection exception, and 57P is a server shutdown. */
  private static boolean isConnectionError(SQLException error) {
    String state = Objects.toString(error.getSQLState(), "");
    return state.startsWith("08") || state.startsWith("57P");
  }
}
