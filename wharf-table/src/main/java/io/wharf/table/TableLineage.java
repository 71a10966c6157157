package io.wharf.table;

import io.wharf.schema.TableDefinition;
import io.wharf.table.model.ColumnCopy;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * Where the rows under each table name have gone, and what dropped tables had. Immutable. A job
 * uses the same names in each run, so its rebuilds add no events.
 *
 * <p>Invariant: every event after {@code startSequence} is recorded.
 *
 * @param sequencesByEvent the last sequence of each event, or for a copy that of any occurrence
 */
public record TableLineage(
    long startSequence, TreePMap<Event, Long> sequencesByEvent, ColumnLineage columns) {
  static final int MAX_EVENT_COUNT = 32_768;

  /** The first log format whose writers log the copies. */
  static final int FIRST_VERSION = 5;

  /** The start sequence while the warehouse has one of the log formats 1 to 4. */
  static final long NOT_STARTED = Long.MAX_VALUE;

  /** The checkpoint stores these names. */
  public enum Kind {
    /** The table was renamed to the target. */
    RENAME,
    /** A statement read the table, and wrote rows to the target. */
    COPY,
    /** The table lost the name, and its transaction did not give that to a filled table. */
    REMOVAL,
    /** The last erasure of a table that was dropped under the name. */
    ERASURE,
    /** The last key reassignment of a table that was dropped under the name. */
    REASSIGNMENT,
    /** A member of the domain was dropped under the name. */
    MEMBERSHIP,
    /** The table got rows that may have come from a client or a file. */
    LOAD
  }

  /**
   * An event of the table under {@code name}.
   *
   * @param target equals {@code name} except in a rename or a copy
   * @param domainId 0 except in a membership
   * @param keyName the column of the member's erase key; empty if unknown, and in other events
   */
  public record Event(Name name, Kind kind, Name target, long domainId, String keyName)
      implements Comparable<Event> {
    private static final Comparator<Event> ORDER =
        Comparator.comparing(Event::name)
            .thenComparing(Event::kind)
            .thenComparing(Event::target)
            .thenComparingLong(Event::domainId)
            .thenComparing(Event::keyName);

    static Event of(Name name, Kind kind) {
      return new Event(name, kind, name, 0, "");
    }

    static Event ofCopy(Name source, Name target) {
      return new Event(source, Kind.COPY, target, 0, "");
    }

    @Override
    public int compareTo(Event other) {
      return ORDER.compare(this, other);
    }
  }

  static TableLineage createEmpty(long startSequence) {
    return new TableLineage(startSequence, TreePMap.empty(), ColumnLineage.EMPTY);
  }

  /** Returns the name under which the events of {@code table} are recorded. */
  public static Name getName(TableDefinition table) {
    return getName(table.schemaName(), table.name());
  }

  /** Temporary tables share a name if theirs differ only in a session or a timestamp. */
  static Name getName(String schemaName, String name) {
    return TableDefinition.isTemporarySchema(schemaName)
        ? new Name(TableDefinition.TEMPORARY_SCHEMA_PREFIX, name.replaceAll("[0-9]", ""))
        : new Name(schemaName, name);
  }

  /** A copy to an earlier table with the name of {@code target} does not count. */
  public boolean hasCopy(TableDefinition source, TableDefinition target, Set<ColumnCopy> copies) {
    Name sourceName = getName(source);
    Name targetName = getName(target);
    Map<ColumnCopy, Long> known =
        columns.copiesByEdge().get(new ColumnLineage.Edge(sourceName, targetName));
    return sequencesByEvent.getOrDefault(Event.ofCopy(sourceName, targetName), 0L)
            > getRemovalSequence(targetName)
        && known != null
        && copies.stream()
            .allMatch(copy -> known.getOrDefault(copy, 0L) > getRemovalSequence(targetName));
  }

  /**
   * Returns the first recorded sequence of a copy or a rename to {@code target} since that name was
   * last unused, or {@link Long#MAX_VALUE} if there is none.
   */
  long findFillSequence(Name target) {
    long removalSequence = getRemovalSequence(target);
    return sequencesByEvent.entrySet().stream()
        .filter(entry -> entry.getKey().kind == Kind.COPY || entry.getKey().kind == Kind.RENAME)
        .filter(entry -> entry.getKey().target.equals(target) && entry.getValue() > removalSequence)
        .mapToLong(Map.Entry::getValue)
        .reduce(Long.MAX_VALUE, Math::min);
  }

  private long getRemovalSequence(Name name) {
    return sequencesByEvent.getOrDefault(Event.of(name, Kind.REMOVAL), 0L);
  }

  /** Returns {@code source}, and the names to which events of {@code kinds} lead from it. */
  public Set<Name> findTargetNames(Name source, Kind... kinds) {
    Set<Name> visited = new HashSet<>(Set.of(source));
    Queue<Name> pending = new ArrayDeque<>(visited);
    while (!pending.isEmpty()) {
      streamEvents(pending.remove())
          .map(Map.Entry::getKey)
          .filter(event -> Arrays.asList(kinds).contains(event.kind))
          .map(Event::target)
          .filter(visited::add)
          .forEach(pending::add);
    }
    return visited;
  }

  /** Returns whether a table with erasures from {@code sequence} on was dropped under a name. */
  boolean mayHaveDroppedErasures(Set<Name> names, long sequence) {
    return startSequence >= sequence
        || names.stream()
            .flatMap(this::streamEvents)
            .anyMatch(
                entry ->
                    (entry.getKey().kind == Kind.ERASURE || entry.getKey().kind == Kind.MEMBERSHIP)
                        && entry.getValue() >= sequence);
  }

  private Stream<Map.Entry<Event, Long>> streamEvents(Name name) {
    Event first = new Event(name, Kind.RENAME, new Name("", ""), 0, "");
    return sequencesByEvent.tailMap(first).entrySet().stream()
        .takeWhile(entry -> entry.getKey().name.equals(name));
  }

  public boolean hasLoad(TableDefinition table) {
    return sequencesByEvent.containsKey(Event.of(getName(table), Kind.LOAD));
  }

  public boolean hasRenameTo(TableDefinition table) {
    Name name = getName(table);
    return sequencesByEvent.keySet().stream()
        .anyMatch(event -> event.kind == Kind.RENAME && event.target.equals(name));
  }

  TableLineage withColumns(ColumnLineage next) {
    return new TableLineage(startSequence, sequencesByEvent, next);
  }

  /** Removes the columns of unused names, and the older half of all if they exceed their limit. */
  TableLineage removeOldestColumns(Set<Name> liveNames, long sequence) {
    return withColumns(
        columns.removeOldestEdges(
            startSequence,
            columns.copyCount() > ColumnLineage.MAX_COPY_COUNT
                ? ColumnLineage.MAX_COPY_COUNT / 2
                : ColumnLineage.MAX_COPY_COUNT,
            name -> liveNames.contains(name) ? sequence : getRemovalSequence(name)));
  }

  TableLineage addEvent(Event event, long sequence) {
    return sequence > sequencesByEvent.getOrDefault(event, 0L)
        ? new TableLineage(startSequence, sequencesByEvent.plus(event, sequence), columns)
        : this;
  }

  /**
   * Removes the older half of the events other than copies, and the copies of the names that were
   * last used by then. A copy is logged only once, so it may have recurred until a name was unused.
   */
  TableLineage removeOldestEvents(Set<Name> liveNames) {
    List<Long> sequences =
        sequencesByEvent.entrySet().stream()
            .filter(entry -> entry.getKey().kind != Kind.COPY)
            .map(Map.Entry::getValue)
            .sorted()
            .toList();
    if (sequences.size() < MAX_EVENT_COUNT / 4) {
      return this;
    }
    long cutoff = Math.max(startSequence, sequences.get(sequences.size() / 2));
    Predicate<Name> isUsed = name -> liveNames.contains(name) || getRemovalSequence(name) > cutoff;
    List<Event> removed =
        sequencesByEvent.entrySet().stream()
            .filter(
                entry ->
                    entry.getKey().kind == Kind.COPY
                        ? !isUsed.test(entry.getKey().name) || !isUsed.test(entry.getKey().target)
                        : entry.getValue() <= cutoff)
            .map(Map.Entry::getKey)
            .toList();
    return new TableLineage(cutoff, sequencesByEvent.minusAll(removed), columns);
  }
}
