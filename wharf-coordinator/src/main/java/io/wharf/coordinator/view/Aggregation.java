package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.scan.ScanFilter;
import io.wharf.protocol.view.ViewShape;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.table.TableState;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One fragment of a query as a {@link ViewShape}, and the partitions that it reads.
 *
 * @param partitionsByConjuncts the partitions, by the conjuncts that their values do not prove
 */
record Aggregation(
    Fragment fragment,
    ViewShape shape,
    TrackedTable table,
    Map<List<Expression>, List<Partition>> partitionsByConjuncts) {

  /** Returns null if no view could serve {@code fragment} in the statement's snapshot. */
  static @Nullable Aggregation tryCreate(
      Fragment fragment, ViewStatement statement, ViewRegistry registry) {
    ViewShape shape = ShapeExtractor.findShape(fragment, statement.evaluation().getConventions());
    if (shape == null || !registry.awaitSequence(statement.snapshot().getSequence())) {
      return null;
    }
    TableState state = requireNonNull(statement.snapshot().findTable(shape.table().id()));
    TrackedTable table =
        registry.findTable(shape.table().id()) != null
                || FastPath.AUTOMATIC_VIEW_TABLE.admits(state.getLiveRowCount())
            ? registry.trackTable(shape.table().id())
            : null;
    Map<List<Value>, Partition> partitions = table == null ? null : table.findPartitions();
    if (table == null
        || partitions == null
        || table.startSequence > statement.snapshot().getSequence()
        || state.hasUntrustedFiles()) {
      return null;
    }
    List<Expression> scanConjuncts =
        shape.conjuncts().stream().filter(conjunct -> ViewShape.readsOnly(conjunct, 0)).toList();
    ScanFilter filter =
        new ScanFilter(ShapePlanner.describeScan(shape.table(), scanConjuncts), Map.of());
    Map<List<Expression>, List<Partition>> groups = new HashMap<>();
    List<Expression> lastUnproven = null;
    List<Partition> group = new ArrayList<>();
    for (Partition partition : partitions.values()) {
      if (filter.mayMatch(partition, 1)) {
        List<Expression> unproven = filter.listUnprovenConjuncts(partition, 1);
        if (!unproven.equals(lastUnproven)) {
          lastUnproven = unproven;
          List<Expression> parts =
              unproven.stream()
                  .flatMap(conjunct -> Expressions.splitConjuncts(conjunct).stream())
                  .toList();
          group =
              groups.computeIfAbsent(
                  shape.conjuncts().stream()
                      .filter(
                          conjunct -> parts.contains(conjunct) || !scanConjuncts.contains(conjunct))
                      .toList(),
                  _ -> new ArrayList<>());
        }
        group.add(partition);
      }
    }
    return groups.isEmpty() ? null : new Aggregation(fragment, shape, table, groups);
  }

  int countPartitions() {
    return partitionsByConjuncts.values().stream().mapToInt(List::size).sum();
  }

  Exchange getExchange() {
    return ((Fragment.ToExchanges) fragment.destination()).exchanges().getFirst();
  }
}
