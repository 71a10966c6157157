package io.wharf.coordinator.session;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.table.ScanRead;
import io.wharf.type.Domain;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Decides which statements reserve their read set, and which part of their plan computes it. */
final class Reservations {
  private static final long MIN_LONG_SCAN_ROWS = 1_000_000;

  /**
   * Each source row of a join can match a target row anywhere, so fewer of them make a statement
   * long.
   */
  private static final long MIN_LONG_SOURCE_ROWS = 10_000;

  private Reservations() {}

  /**
   * Returns whether {@code plan} reads so much that concurrent writers would probably make it fail.
   */
  static boolean isLong(DistributedPlan plan, SnapshotCatalog catalog) {
    long rowCount = 0;
    boolean joinsByKey = false;
    for (DistributedPlan.TableRead read : plan.reads()) {
      Map<Integer, Domain> domains = DomainExtractor.extract(read.scan());
      if (!read.scan().keyFilters().isEmpty()) {
        joinsByKey = true;
      } else if (!isLookup(catalog.getTable(read.scan()).getDefinition(), domains)) {
        rowCount += catalog.estimateRowCount(read.scan(), domains);
      }
    }
    return rowCount >= (joinsByKey ? MIN_LONG_SOURCE_ROWS : MIN_LONG_SCAN_ROWS);
  }

  /**
   * Returns the fragments that the key sets of {@code plan} depend on, without the exchanges that
   * none of them reads.
   */
  private static List<Fragment> selectKeyFragments(DistributedPlan plan) {
    Set<Integer> neededExchangeIds = new HashSet<>();
    List<Fragment> selected = new ArrayList<>();
    for (Fragment fragment : plan.fragments().reversed()) {
      if (fragment.destination() instanceof Fragment.ToExchanges destination) {
        List<Exchange> exchanges =
            destination.exchanges().stream()
                .filter(exchange -> neededExchangeIds.contains(exchange.id()))
                .toList();
        if (!exchanges.isEmpty() || !destination.keySources().isEmpty()) {
          selected.add(
              new Fragment(
                  fragment.id(),
                  fragment.root(),
                  fragment.distribution(),
                  new Fragment.ToExchanges(exchanges, destination.keySources())));
          PlanNodes.collect(fragment.root(), PlanNode.ExchangeInput.class)
              .forEach(input -> neededExchangeIds.add(input.exchangeId()));
        }
      }
    }
    return selected.reversed();
  }

  /** Returns the read set of {@code plan}, and runs only what computes its key sets. */
  static List<ScanRead> predictReads(StatementScope scope, DistributedPlan plan) {
    try (Execution keySets = scope.execute(selectKeyFragments(plan), scope.createInputs())) {
      return scope.describeReads(plan, keySets);
    }
  }

  private static boolean isLookup(TableDefinition table, Map<Integer, Domain> domains) {
    return Stream.concat(table.indexFieldIds().stream(), table.sortFieldIds().stream().limit(1))
        .map(domains::get)
        .anyMatch(
            domain ->
                domain != null
                    && domain.ranges().stream()
                        .allMatch(
                            range -> !range.low().isNull() && range.low().equals(range.high())));
  }
}
