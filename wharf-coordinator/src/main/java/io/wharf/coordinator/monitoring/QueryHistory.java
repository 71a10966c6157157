package io.wharf.coordinator.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.protocol.admin.CommandKind;
import io.wharf.protocol.admin.QueryStatus;
import io.wharf.sql.parser.LiteralRemover;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ended statements of one coordinator. Thread-safe. */
final class QueryHistory {
  private static final int RECENT_HISTORY_LENGTH = 1000;
  private static final int NOTABLE_HISTORY_LENGTH = 200;
  private static final int MAX_TOTAL_FULL_TEXT_LENGTH = 4 << 20;

  private static final String REDACTED_TEXT = "<redacted by a purge>";

  /** A statement, which several histories share. Guarded by the {@link QueryHistory}. */
  private static final class Entry {
    final List<Long> tableIds;
    final boolean isFreeOfValues;
    QueryStatus status;
    boolean hasRemovedLiterals;

    Entry(QueryStatus status, List<Long> tableIds, boolean isFreeOfValues) {
      this.status = status;
      this.tableIds = tableIds;
      this.isFreeOfValues = isFreeOfValues;
    }

    /** Removes what may quote an erased value, which a statement on any table can do. */
    void redact(LongPredicate isUnaffectedTable) {
      if (tableIds.isEmpty()) {
        if (!isFreeOfValues
            || (status.failure() != null && status.command() == CommandKind.COMMIT)) {
          status = status.withoutValues(REDACTED_TEXT);
        }
      } else if (!tableIds.stream().allMatch(isUnaffectedTable::test)) {
        status = status.withoutValues(REDACTED_TEXT);
      } else if (!hasRemovedLiterals) {
        status =
            status.withoutLiterals(
                LiteralRemover.removeLiterals(status.text(), _ -> true, status.text().length()));
        hasRemovedLiterals = true;
      }
    }
  }

  // Separate histories, so that fast queries do not displace the statements that matter.
  @GuardedBy("this")
  private final Deque<Entry> recentHistory = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<Entry> slowHistory = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<Entry> conflictHistory = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<Entry> writeHistory = new ArrayDeque<>();

  /** Identifies the holder of a reservation however long its session is idle. */
  @GuardedBy("this")
  private final Map<Integer, Entry> lastWritesByProcessId = new HashMap<>();

  /** The latest texts that are longer than those of their statuses. */
  @GuardedBy("this")
  private final SequencedMap<Long, String> fullTextsById = new LinkedHashMap<>();

  @GuardedBy("this")
  private long totalFullTextLength;

  /**
   * Returns the {@code status} of the running {@code query} as the purges since its start leave it.
   */
  static QueryStatus redactRunning(Query query, QueryStatus status) {
    return createEntry(query, status).status;
  }

  /** The table ids are empty if the statement names no table, or could not be bound. */
  private static Entry createEntry(Query query, QueryStatus status) {
    Entry entry = new Entry(status, query.progress.listTableIds(), query.isFreeOfValues);
    LongPredicate isUnaffectedTable = query.isUnaffectedTable;
    if (isUnaffectedTable != null) {
      entry.redact(isUnaffectedTable);
    }
    return entry;
  }

  /** A concurrent purge has either marked {@code query} by now, or will find its entry. */
  synchronized void addStatement(Query query, QueryStatus status) {
    Entry entry = createEntry(query, status);
    String fullText = query.text;
    appendBounded(recentHistory, entry, RECENT_HISTORY_LENGTH);
    if (status.isSlow()) {
      appendBounded(slowHistory, entry, NOTABLE_HISTORY_LENGTH);
    }
    if (status.findConflictMessage() != null) {
      appendBounded(conflictHistory, entry, NOTABLE_HISTORY_LENGTH);
    }
    if (status.command() != CommandKind.SELECT) {
      appendBounded(writeHistory, entry, RECENT_HISTORY_LENGTH);
      lastWritesByProcessId.put(status.processId(), entry);
    }
    if (query.isUnaffectedTable == null && fullText.length() > status.text().length()) {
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
   *
   * @param user null for the statements of all users
   */
  synchronized List<QueryStatus> listLatest(int limit, @Nullable String user) {
    return Stream.of(recentHistory, slowHistory, conflictHistory)
        .flatMap(
            history ->
                history.reversed().stream()
                    .filter(entry -> user == null || entry.status.user().equals(user))
                    .limit(limit))
        .map(entry -> entry.status)
        .toList();
  }

  /** A statement may be listed more than once. */
  synchronized List<QueryStatus> listMatching(Predicate<QueryStatus> filter) {
    return streamEntries().map(entry -> entry.status).filter(filter).toList();
  }

  @GuardedBy("this")
  private Stream<Entry> streamEntries() {
    return Stream.of(
            recentHistory,
            slowHistory,
            conflictHistory,
            writeHistory,
            lastWritesByProcessId.values())
        .flatMap(Collection::stream);
  }

  synchronized String getFullText(QueryStatus status) {
    return fullTextsById.getOrDefault(status.id(), status.text());
  }

  synchronized void markRolledBack(Set<Long> queryIds) {
    streamEntries()
        .filter(entry -> queryIds.contains(entry.status.id()))
        .forEach(entry -> entry.status = entry.status.withRollback());
  }

  synchronized void removeSession(int processId) {
    lastWritesByProcessId.remove(processId);
  }

  synchronized void redactStatements(LongPredicate isUnaffectedTable) {
    streamEntries().forEach(entry -> entry.redact(isUnaffectedTable));
    fullTextsById.clear();
    totalFullTextLength = 0;
  }

  private static void appendBounded(Deque<Entry> history, Entry entry, int maxLength) {
    history.addLast(entry);
    if (history.size() > maxLength) {
      history.removeFirst();
    }
  }
}
