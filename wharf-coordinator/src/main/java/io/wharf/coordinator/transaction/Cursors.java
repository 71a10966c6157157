package io.wharf.coordinator.transaction;

import io.wharf.coordinator.client.StatementResult;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.SessionCommand;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The cursors of one session. Confined to the session's thread.
 *
 * <p>Invariant: a rollback closes the cursors that were declared in what it undoes, so none returns
 * rows that were rolled back.
 */
public final class Cursors {
  private static final int MAX_CURSOR_COUNT = 1000;

  private record Entry(long declarationIndex, Cursor cursor) {}

  private final Map<String, Entry> entriesByName = new LinkedHashMap<>();
  private long declarationCount;

  /** Adds a cursor on the result that {@code queryStarter} returns. */
  public void declareCursor(
      SessionCommand.DeclareCursor declaration, Supplier<StatementResult> queryStarter) {
    if (entriesByName.containsKey(declaration.name())) {
      throw WharfException.format(
          SqlState.DUPLICATE_CURSOR, "cursor \"%s\" already exists", declaration.name());
    }
    if (entriesByName.size() == MAX_CURSOR_COUNT) {
      throw WharfException.format(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "a session can have at most %d open cursors",
          MAX_CURSOR_COUNT);
    }
    entriesByName.put(
        declaration.name(),
        new Entry(declarationCount, new Cursor(declaration, queryStarter.get())));
    declarationCount++;
  }

  /** Returns null if no cursor has {@code name}. */
  public @Nullable Cursor findCursor(String name) {
    Entry entry = entriesByName.get(name);
    return entry == null ? null : entry.cursor();
  }

  public Cursor getCursor(String name) {
    Cursor cursor = findCursor(name);
    if (cursor == null) {
      throw WharfException.format(
          SqlState.INVALID_CURSOR_NAME, "cursor \"%s\" does not exist", name);
    }
    return cursor;
  }

  public List<SessionCommand.DeclareCursor> listDeclarations() {
    return entriesByName.values().stream().map(entry -> entry.cursor().getDeclaration()).toList();
  }

  /** Returns whether the query of a cursor may have more rows. */
  public boolean hasRunningQuery() {
    return !entriesByName.isEmpty()
        && entriesByName.values().stream().anyMatch(entry -> entry.cursor().isRunning());
  }

  public void closeCursor(String name) {
    getCursor(name).close();
    entriesByName.remove(name);
  }

  public void closeAll() {
    closeMatching(_ -> true);
  }

  long getDeclarationCount() {
    return declarationCount;
  }

  /** Closes the cursors declared since {@link #getDeclarationCount} returned {@code count}. */
  void closeDeclaredSince(long count) {
    closeMatching(entry -> entry.declarationIndex() >= count);
  }

  void closeWithoutHold() {
    closeMatching(entry -> !entry.cursor().getDeclaration().withHold());
  }

  private void closeMatching(Predicate<Entry> filter) {
    for (Iterator<Entry> entries = entriesByName.values().iterator(); entries.hasNext(); ) {
      Entry entry = entries.next();
      if (filter.test(entry)) {
        entries.remove();
        entry.cursor().close();
      }
    }
  }
}
