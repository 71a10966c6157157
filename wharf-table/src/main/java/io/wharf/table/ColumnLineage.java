package io.wharf.table;

import io.wharf.table.model.ColumnCopy;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.pcollections.TreePMap;

/**
 * The columns of the copies in a {@link TableLineage}. Immutable.
 *
 * <p>Invariant: an edge that is present has the columns of all its copies after {@code
 * untracedSequence}. A copy between two tables without an edge may have filled any column from any.
 *
 * @param copiesByEdge the last sequence at which each copy was logged
 * @param copyCount the number of edges and of their copies
 */
public record ColumnLineage(
    long untracedSequence, TreePMap<Edge, Map<ColumnCopy, Long>> copiesByEdge, int copyCount) {
  static final ColumnLineage EMPTY = new ColumnLineage(0, TreePMap.empty(), 0);
  static final int MAX_COPY_COUNT = 131_072;

  /** The two names are equal for the updates and the column renames within one table. */
  public record Edge(Name source, Name target) implements Comparable<Edge> {
    private static final Comparator<Edge> ORDER =
        Comparator.comparing(Edge::source).thenComparing(Edge::target);

    boolean isInternal() {
      return source.equals(target);
    }

    @Override
    public int compareTo(Edge other) {
      return ORDER.compare(this, other);
    }
  }

  ColumnLineage addCopies(Edge edge, Collection<ColumnCopy> copies, long sequence) {
    Map<ColumnCopy, Long> sequences = new HashMap<>(copiesByEdge.getOrDefault(edge, Map.of()));
    copies.forEach(copy -> sequences.put(copy, sequence));
    return putEdge(edge, sequences);
  }

  ColumnLineage putEdge(Edge edge, Map<ColumnCopy, Long> sequences) {
    return new ColumnLineage(
        untracedSequence,
        copiesByEdge.plus(edge, Map.copyOf(sequences)),
        copyCount - countCopies(edge) + 1 + sequences.size());
  }

  /** Removes {@code edge}, whose copies may have occurred up to {@code lastSequence}. */
  ColumnLineage removeEdge(Edge edge, long lastSequence) {
    return new ColumnLineage(
        Math.max(untracedSequence, lastSequence),
        copiesByEdge.minus(edge),
        copyCount - countCopies(edge));
  }

  private int countCopies(Edge edge) {
    Map<ColumnCopy, Long> sequences = copiesByEdge.get(edge);
    return sequences == null ? 0 : 1 + sequences.size();
  }

  /** The earlier copies to and from other tables also hold under the column's new name. */
  ColumnLineage renameColumn(Name table, String oldName, String newName, long sequence) {
    ColumnLineage next =
        addCopies(
            new Edge(table, table),
            List.of(new ColumnCopy(oldName, newName, false, true)),
            sequence);
    UnaryOperator<String> renamer = name -> name.equals(oldName) ? newName : name;
    for (Map.Entry<Edge, Map<ColumnCopy, Long>> entry : copiesByEdge.entrySet()) {
      boolean isSource = entry.getKey().source.equals(table);
      if (isSource != entry.getKey().target.equals(table)) {
        Map<ColumnCopy, Long> sequences = new HashMap<>(entry.getValue());
        entry
            .getValue()
            .forEach(
                (copy, copySequence) ->
                    sequences.merge(
                        new ColumnCopy(
                            isSource ? renamer.apply(copy.sourceColumn()) : copy.sourceColumn(),
                            isSource ? copy.targetColumn() : renamer.apply(copy.targetColumn()),
                            copy.isComputed(),
                            copy.isDirect()),
                        copySequence,
                        Math::max));
        next = next.putEdge(entry.getKey(), sequences);
      }
    }
    return next;
  }

  /**
   * Removes the edges that were last used by {@code cutoff}, and then the least recently used ones
   * until at most {@code maxCopyCount} copies remain.
   *
   * @param lastUseFinder returns the last sequence at which a table had a name
   */
  ColumnLineage removeOldestEdges(
      long cutoff, int maxCopyCount, ToLongFunction<Name> lastUseFinder) {
    Map<Edge, Long> lastUses = new HashMap<>();
    copiesByEdge.forEach(
        (edge, sequences) ->
            lastUses.put(
                edge,
                edge.isInternal() && !sequences.isEmpty()
                    ? Collections.max(sequences.values())
                    : Math.min(
                        lastUseFinder.applyAsLong(edge.source),
                        lastUseFinder.applyAsLong(edge.target))));
    ColumnLineage next = this;
    for (Edge edge :
        copiesByEdge.keySet().stream().sorted(Comparator.comparing(lastUses::get)).toList()) {
      long lastUse = lastUses.getOrDefault(edge, 0L);
      if (lastUse > cutoff && next.copyCount <= maxCopyCount) {
        break;
      }
      next = next.removeEdge(edge, lastUse);
    }
    return next;
  }
}
