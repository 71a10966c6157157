package io.wharf.coordinator.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.QueryStatus;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The ended statements of one coordinator. Thread-safe. */
final class QueryHistory {
  private static final int RECENT_HISTORY_LENGTH = 1000;
  private static final int NOTABLE_HISTORY_LENGTH = 200;
  private static final int MAX_TOTAL_FULL_TEXT_LENGTH = 4 << 20;

  // Separate histories, so that fast queries do not displace the statements that matter.
  @GuardedBy("this")
  private final Deque<QueryStatus> recentHistory = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<QueryStatus> slowHistory = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<QueryStatus> conflictHistory = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<QueryStatus> writeHistory = new ArrayDeque<>();

  /** Identifies the holder of a reservation however long its session is idle. */
  @GuardedBy("this")
  private final Map<Integer, QueryStatus> lastWritesByProcessId = new HashMap<>();

  /** The latest texts that are longer than those of their statuses. */
  @GuardedBy("this")
  private final SequencedMap<Long, String> fullTextsById = new LinkedHashMap<>();

  @GuardedBy("this")
  private long totalFullTextLength;

  synchronized void addStatement(QueryStatus status, String fullText) {
    appendBounded(recentHistory, status, RECENT_HISTORY_LENGTH);
    if (status.isSlow()) {
      appendBounded(slowHistory, status, NOTABLE_HISTORY_LENGTH);
    }
    if (status.findConflictMessage() != null) {
      appendBounded(conflictHistory, status, NOTABLE_HISTORY_LENGTH);
    }
    if (status.command() != CommandKind.SELECT) {
      appendBounded(writeHistory, status, RECENT_HISTORY_LENGTH);
      lastWritesByProcessId.put(status.processId(), status);
    }
    if (fullText.length() > status.text().length()) {
      fullTextsById.put(status.id(), fullText);
      totalFullTextLength += fullText.length();
      while (totalFullTextLength > MAX_TOTAL_FULL_TEXT_LENGTH) {
        totalFullTextLength -= requireNonNull(fullTextsById.pollFirstEntry()).getValue().length();
      }
    }
  }

  /**
   * Returns the last {@code limit} of all statements, of the slow ones, and of those that lost a
   * conflict. A statement may be listed more than once.
   */
  synchronized List<QueryStatus> listLatest(int limit) {
    return Stream.of(recentHistory, slowHistory, conflictHistory)
        .flatMap(history -> history.reversed().stream().limit(limit))
        .toList();
  }

  /** A statement may be listed more than once. */
  synchronized List<QueryStatus> listMatching(Predicate<QueryStatus> filter) {
    return Stream.of(
            recentHistory,
            slowHistory,
            conflictHistory,
            writeHistory,
            lastWritesByProcessId.values())
        .flatMap(Collection::stream)
        .filter(filter)
        .toList();
  }

  synchronized String getFullText(QueryStatus status) {
    return fullTextsById.getOrDefault(status.id(), status.text());
  }

  synchronized void removeSession(int processId) {
    lastWritesByProcessId.remove(processId);
  }

  synchronized void clear() {
    List.of(recentHistory, slowHistory, conflictHistory, writeHistory).forEach(Deque::clear);
    lastWritesByProcessId.clear();
    fullTextsById.clear();
    totalFullTextLength = 0;
  }

  private static void appendBounded(Deque<QueryStatus> history, QueryStatus status, int maxLength) {
    history.addLast(status);
    if (history.size() > maxLength) {
      history.removeFirst();
    }
  }
}
