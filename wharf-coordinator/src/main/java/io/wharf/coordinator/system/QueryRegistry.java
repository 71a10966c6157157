package io.wharf.coordinator.system;

import io.wharf.error.SqlState;
import io.wharf.sql.ast.Command;
import io.wharf.sql.ast.Statement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The running and recently ended statements of one coordinator. Thread-safe. */
public final class QueryRegistry {
  private static final int HISTORY_LENGTH = 1000;
  private static final int MAX_TEXT_LENGTH = 4096;

  /** A statement that has started. */
  public record Query(
      long id, int processId, String user, String text, long startMillis, long startNanos) {}

  /**
   * A statement's state.
   *
   * @param failure null unless the statement failed
   */
  record Status(Query query, boolean running, long elapsedNanos, @Nullable SqlState failure) {}

  private final AtomicLong nextId = new AtomicLong();
  private final Map<Long, Query> runningQueries = new ConcurrentHashMap<>();
  private final Deque<Status> history = new ArrayDeque<>();

  /** Returns what may be recorded of {@code text}, which was parsed to {@code statements}. */
  public static String redactText(List<Statement> statements, String text) {
    for (Statement statement : statements) {
      if (statement instanceof Command.Erase erase) {
        return "ERASE FROM " + erase.table() + " WHERE <redacted>";
      }
    }
    return text;
  }

  /** Forgets the ended statements, whose texts may hold erased values. */
  public synchronized void clearHistory() {
    history.clear();
  }

  public Query start(int processId, String user, String text) {
    Query query =
        new Query(
            nextId.incrementAndGet(),
            processId,
            user,
            text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH)),
            System.currentTimeMillis(),
            System.nanoTime());
    runningQueries.put(query.id(), query);
    return query;
  }

  public synchronized void finish(Query query, @Nullable SqlState failure) {
    runningQueries.remove(query.id());
    history.addLast(new Status(query, false, System.nanoTime() - query.startNanos(), failure));
    if (history.size() > HISTORY_LENGTH) {
      history.removeFirst();
    }
  }

  synchronized List<Status> listStatuses() {
    List<Status> statuses = new ArrayList<>(history);
    runningQueries
        .values()
        .forEach(
            query ->
                statuses.add(
                    new Status(query, true, System.nanoTime() - query.startNanos(), null)));
    return statuses;
  }
}
