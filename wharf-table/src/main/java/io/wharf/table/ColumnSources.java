package io.wharf.table;

import io.wharf.table.ColumnLineage.Edge;
import io.wharf.table.TableLineage.Kind;
import io.wharf.table.model.ColumnCopy;
import io.wharf.table.model.ErasureGuard.Name;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Follows the values of a column back through the copies and renames of a {@link TableLineage}.
 *
 * <p>Invariant: two columns are related only by those records. Where a copy's columns were not
 * recorded, every column of its source counts.
 */
public final class ColumnSources {
  /** Stands for every column of a table. No column has this name. */
  public static final String ANY_COLUMN = "";

  /**
   * A column of the tables under one name.
   *
   * @param isComputed false if its values keep their text on the way
   * @param isDirect false if the values came from elsewhere, and may only equal its own
   */
  public record Source(Name table, String column, boolean isComputed, boolean isDirect) {}

  private final ColumnLineage columns;
  private final long startSequence;
  private final Predicate<Name> keepsEarlierCopies;
  private final Map<Name, List<Name>> renamedByTarget = new HashMap<>();
  private final Map<Name, List<Name>> copiedByTarget = new HashMap<>();

  /** The copies of each visited edge, by their target column. */
  private final Map<Edge, Map<String, List<Map.Entry<ColumnCopy, Long>>>> indexesByEdge =
      new HashMap<>();

  /**
   * Uses the copies, renames and updates after {@code startSequence}.
   *
   * @param keepsEarlierCopies accepts the targets whose earlier copies from other tables count too
   */
  public ColumnSources(
      TableLineage lineage, long startSequence, Predicate<Name> keepsEarlierCopies) {
    this.keepsEarlierCopies = keepsEarlierCopies;
    columns = lineage.columns();
    this.startSequence = startSequence;
    lineage
        .sequencesByEvent()
        .forEach(
            (event, sequence) -> {
              if (event.kind() == Kind.COPY
                  || (event.kind() == Kind.RENAME && sequence > startSequence)) {
                (event.kind() == Kind.COPY ? copiedByTarget : renamedByTarget)
                    .computeIfAbsent(event.target(), _ -> new ArrayList<>())
                    .add(event.name());
              }
            });
  }

  /**
   * Returns the {@code columnNames} of {@code table}, and the columns that may have filled them.
   */
  public Set<Source> findSources(Name table, Collection<String> columnNames) {
    Set<Source> sources = new HashSet<>();
    columnNames.forEach(name -> sources.add(new Source(table, name, false, true)));
    Queue<Source> pending = new ArrayDeque<>(sources);
    while (!pending.isEmpty()) {
      visitDirectSources(
          pending.remove(),
          source -> {
            if (sources.add(source)) {
              pending.add(source);
            }
          });
    }
    return sources;
  }

  private void visitDirectSources(Source target, Consumer<Source> visitor) {
    for (Name name : renamedByTarget.getOrDefault(target.table, List.of())) {
      visitor.accept(new Source(name, target.column, target.isComputed, target.isDirect));
    }
    for (Name name : copiedByTarget.getOrDefault(target.table, List.of())) {
      Edge edge = new Edge(name, target.table);
      boolean mayHaveLaterCopy = columns.untracedSequence() > startSequence;
      if (target.column.equals(ANY_COLUMN)
          || mayHaveLaterCopy
          || !columns.copiesByEdge().containsKey(edge)) {
        // An untraced copy before startSequence is only a reason to test the columns.
        visitor.accept(
            new Source(name, ANY_COLUMN, target.isComputed, target.isDirect && mayHaveLaterCopy));
      }
      visitCopies(edge, target, keepsEarlierCopies.test(target.table) ? 0 : startSequence, visitor);
    }
    visitCopies(new Edge(target.table, target.table), target, startSequence, visitor);
  }

  private void visitCopies(Edge edge, Source target, long afterSequence, Consumer<Source> visitor) {
    Map<String, List<Map.Entry<ColumnCopy, Long>>> copiesByTarget =
        indexesByEdge.computeIfAbsent(
            edge,
            _ ->
                columns.copiesByEdge().getOrDefault(edge, Map.of()).entrySet().stream()
                    .collect(Collectors.groupingBy(entry -> entry.getKey().targetColumn())));
    copiesByTarget.getOrDefault(target.column, List.of()).stream()
        .filter(entry -> entry.getValue() > afterSequence)
        .map(Map.Entry::getKey)
        .map(
            copy ->
                new Source(
                    edge.source(),
                    copy.sourceColumn(),
                    target.isComputed || copy.isComputed(),
                    target.isDirect && copy.isDirect()))
        .forEach(visitor);
  }
}
