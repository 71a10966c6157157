package io.wharf.sql.distribution;

import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.optimizer.RowLimit;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.Fragment.ToExchanges;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A plan that counts no row if and only if a part of another plan is empty.
 *
 * <p>Invariant: it is repeatable and applies no key set, so its outcome depends only on the rows
 * that match the filters of its scans.
 *
 * @param isOneScan false if it may cost as much as the part that it tests
 */
public record EmptinessProbe(List<Fragment> fragments, boolean isOneScan) {
  static EmptinessProbe ofScan(Scan scan) {
    Scan distributed =
        new Scan(
            scan.scanId(),
            scan.tableId(),
            scan.tableName(),
            scan.version(),
            scan.columns(),
            scan.filter(),
            /* dynamicFilters= */ List.of(),
            /* replicated= */ false,
            /* outputs= */ List.of(),
            /* buckets= */ null);
    return new EmptinessProbe(List.of(createCounter(0, distributed, Distribution.SOURCE)), true);
  }

  /**
   * Returns the probe of {@code input}, a node of {@code owner} in {@code plan}. Returns null if it
   * cannot run apart from its owner, or is only a scan.
   */
  static @Nullable EmptinessProbe tryCreate(PlanNode input, Fragment owner, List<Fragment> plan) {
    if (input instanceof ExchangeInput reader) {
      // The producer's tasks can then stop at their first rows.
      for (Fragment producer : plan) {
        if (listExchanges(producer).stream()
            .anyMatch(
                exchange ->
                    exchange.id() == reader.exchangeId()
                        && exchange.filter().equals(Expression.TRUE))) {
          return tryCreate(producer.root(), producer, plan);
        }
      }
    }
    if (!PlanNodes.containsMatch(
        input, node -> !(node instanceof Scan || node instanceof PlanNode.Project))) {
      return null;
    }
    List<Fragment> fragments = listProducers(input, plan);
    Distribution distribution = findDistribution(input, owner, fragments);
    if (distribution == null
        || !Plans.isRepeatable(input)
        || !fragments.stream().map(Fragment::root).allMatch(Plans::isRepeatable)) {
      return null;
    }
    fragments.add(createCounter(owner.id(), removeKeySets(input), distribution));
    return new EmptinessProbe(List.copyOf(fragments), false);
  }

  public Set<Integer> listScanIds() {
    return fragments.stream()
        .flatMap(fragment -> PlanNodes.collect(fragment.root(), Scan.class).stream())
        .map(Scan::scanId)
        .collect(Collectors.toSet());
  }

  private static Fragment createCounter(int id, PlanNode root, Distribution distribution) {
    return new Fragment(
        id, RowLimit.keepFirstRows(root, List.of(), 1), distribution, ToExchanges.ROW_COUNT);
  }

  /** Returns the fragments that {@code root} depends on, with only the outputs that it needs. */
  private static List<Fragment> listProducers(PlanNode root, List<Fragment> plan) {
    Set<Integer> neededIds = listExchangeIds(root);
    List<Fragment> producers = new ArrayList<>();
    for (Fragment fragment : plan.reversed()) {
      List<Exchange> outputs =
          listExchanges(fragment).stream()
              .filter(exchange -> neededIds.contains(exchange.id()))
              .toList();
      if (!outputs.isEmpty()) {
        neededIds.addAll(listExchangeIds(fragment.root()));
        producers.addFirst(
            new Fragment(
                fragment.id(),
                removeKeySets(fragment.root()),
                fragment.distribution(),
                new ToExchanges(outputs, List.of())));
      }
    }
    return producers;
  }

  /** Returns null if {@code input} is divided by the buckets of a scan that it lacks. */
  private static @Nullable Distribution findDistribution(
      PlanNode input, Fragment owner, List<Fragment> producers) {
    Set<Integer> exchangeIds = listExchangeIds(input);
    boolean isDivided =
        producers.stream()
            .flatMap(producer -> listExchanges(producer).stream())
            .anyMatch(
                exchange ->
                    exchangeIds.contains(exchange.id())
                        && exchange.kind() != Exchange.Kind.BROADCAST);
    boolean hasPartitionedLeaf =
        PlanNodes.containsMatch(
            input,
            node ->
                (node instanceof Scan scan && !scan.replicated())
                    || (node instanceof PlanNode.Series series && series.partitioned()));
    return switch (owner.distribution()) {
      case SINGLE -> Distribution.SINGLE;
      case EXCHANGE -> isDivided ? Distribution.EXCHANGE : Distribution.SINGLE;
      case SOURCE ->
          hasPartitionedLeaf ? Distribution.SOURCE : isDivided ? null : Distribution.SINGLE;
    };
  }

  private static List<Exchange> listExchanges(Fragment fragment) {
    return fragment.destination() instanceof ToExchanges outputs ? outputs.exchanges() : List.of();
  }

  private static Set<Integer> listExchangeIds(PlanNode root) {
    return PlanNodes.collect(root, ExchangeInput.class).stream()
        .map(ExchangeInput::exchangeId)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static PlanNode removeKeySets(PlanNode node) {
    return node instanceof Scan scan
        ? new Scan(
            scan.scanId(),
            scan.tableId(),
            scan.tableName(),
            scan.version(),
            scan.columns(),
            scan.filter(),
            /* dynamicFilters= */ List.of(),
            scan.replicated(),
            scan.outputs(),
            scan.buckets())
        : PlanNodes.mapChildren(node, EmptinessProbe::removeKeySets);
  }
}
