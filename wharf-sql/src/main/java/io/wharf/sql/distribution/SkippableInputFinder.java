package io.wharf.sql.distribution;

import static java.util.Objects.requireNonNull;

import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.Fragment.ToExchanges;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNodes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the join inputs of a distributed plan that an empty input would make unnecessary.
 *
 * <p>Invariant: each operator between a skipped exchange and its join emits nothing without input.
 * Skipping therefore creates no row, such as a count of 0, on which an expression could fail.
 */
public final class SkippableInputFinder {
  private final List<Fragment> fragments;
  private final Map<Integer, Fragment> producersByExchangeId = new HashMap<>();
  private final Map<Integer, Fragment> producersByFilterId = new HashMap<>();
  private final Map<Integer, Integer> readerCountsByFragmentId = new HashMap<>();
  private final Map<Integer, Set<Scan>> requiredScansByFragmentId = new HashMap<>();

  /** In {@code fragments}, producers precede their consumers. */
  public SkippableInputFinder(List<Fragment> fragments) {
    this.fragments = fragments;
    for (Fragment fragment : fragments) {
      for (ExchangeInput input : PlanNodes.collect(fragment.root(), ExchangeInput.class)) {
        readerCountsByFragmentId.merge(getProducer(input).id(), 1, Integer::sum);
      }
      requiredScansByFragmentId.put(fragment.id(), listRequiredScans(fragment.root()));
      if (fragment.destination() instanceof ToExchanges(var exchanges, var sources)) {
        exchanges.forEach(exchange -> producersByExchangeId.put(exchange.id(), fragment));
        sources.forEach(source -> producersByFilterId.put(source.filterId(), fragment));
      }
    }
  }

  /**
   * Returns the inputs whose skipping would end the work of a join in {@code fragmentId}. Those
   * that one empty scan permits to skip come first.
   */
  public List<SkippableInput> findInputs(int fragmentId, Runnable cancellationCheck) {
    List<SkippableInput> inputs = new ArrayList<>();
    for (Fragment fragment : fragments.reversed()) {
      for (Join join : PlanNodes.collect(fragment.root(), Join.class)) {
        for (boolean skipsLeft : List.of(false, true)) {
          cancellationCheck.run();
          PlanNode skipped = skipsLeft ? join.left() : join.right();
          Set<Integer> emptiedIds = listEmptyingProducers(skipped);
          if (emptiedIds.isEmpty() || !(skipsLeft ? requiresRight(join) : requiresLeft(join))) {
            continue;
          }
          Set<Integer> removedIds = listUnusedFragments(emptiedIds);
          if (emptiedIds.contains(fragmentId)
              || removedIds.contains(fragmentId)
              || (fragment.id() == fragmentId
                  && PlanNodes.containsMatch(skipped, Join.class::isInstance))) {
            PlanNode required = skipsLeft ? join.right() : join.left();
            listRequiredScans(required).stream()
                .map(EmptinessProbe::ofScan)
                .forEach(probe -> inputs.add(new SkippableInput(probe, emptiedIds, removedIds)));
            EmptinessProbe probe = EmptinessProbe.tryCreate(required, fragment, fragments);
            if (probe != null) {
              inputs.add(new SkippableInput(probe, emptiedIds, removedIds));
            }
          }
        }
      }
    }
    inputs.sort(Comparator.comparing(input -> !input.probe().isOneScan()));
    return inputs;
  }

  /** Returns the scans of which each, if it is empty, makes {@code node} empty. */
  private Set<Scan> listRequiredScans(PlanNode node) {
    if (node instanceof Scan scan) {
      return Plans.isRepeatable(scan) ? Set.of(scan) : Set.of();
    }
    if (node instanceof ExchangeInput input) {
      return requireNonNull(requiredScansByFragmentId.get(getProducer(input).id()));
    }
    Set<Scan> scans = new LinkedHashSet<>();
    listRequiredChildren(node).forEach(child -> scans.addAll(listRequiredScans(child)));
    return scans;
  }

  /**
   * Returns producers without whose rows {@code node} is empty, and that have no other reader, or
   * none if there are no such producers.
   */
  private Set<Integer> listEmptyingProducers(PlanNode node) {
    if (node instanceof ExchangeInput input) {
      int producerId = getProducer(input).id();
      return readerCountsByFragmentId.getOrDefault(producerId, 0) == 1
          ? Set.of(producerId)
          : Set.of();
    }
    boolean isUnion = node instanceof PlanNode.UnionAll;
    Set<Integer> producerIds = new HashSet<>();
    for (PlanNode child : isUnion ? PlanNodes.getChildren(node) : listRequiredChildren(node)) {
      Set<Integer> childIds = listEmptyingProducers(child);
      if (isUnion && childIds.isEmpty()) {
        return Set.of();
      }
      producerIds.addAll(childIds);
    }
    return producerIds;
  }

  /** Returns the producers that have no consumer once {@code emptiedIds} read nothing. */
  private Set<Integer> listUnusedFragments(Set<Integer> emptiedIds) {
    Set<Integer> unusedIds = new HashSet<>();
    Set<Integer> usedIds = new HashSet<>();
    for (Fragment fragment : fragments.reversed()) {
      if (usedIds.contains(fragment.id())) {
        unusedIds.remove(fragment.id());
      }
      boolean isSkipped = emptiedIds.contains(fragment.id()) || unusedIds.contains(fragment.id());
      listProducers(fragment)
          .forEach(producer -> (isSkipped ? unusedIds : usedIds).add(producer.id()));
    }
    return unusedIds;
  }

  private List<Fragment> listProducers(Fragment fragment) {
    List<Fragment> producers = new ArrayList<>();
    PlanNodes.collect(fragment.root(), ExchangeInput.class)
        .forEach(input -> producers.add(getProducer(input)));
    for (Scan scan : PlanNodes.collect(fragment.root(), Scan.class)) {
      for (PlanNode.DynamicFilter filter : scan.dynamicFilters()) {
        // The key set of an earlier execution has no producer.
        Fragment producer = producersByFilterId.get(filter.filterId());
        if (producer != null) {
          producers.add(producer);
        }
      }
    }
    return producers;
  }

  private Fragment getProducer(ExchangeInput input) {
    return requireNonNull(producersByExchangeId.get(input.exchangeId()));
  }

  /** Returns the children of which each, if it is empty, makes {@code node} empty. */
  private static List<PlanNode> listRequiredChildren(PlanNode node) {
    return switch (node) {
      case Join join when requiresLeft(join) && requiresRight(join) ->
          List.of(join.left(), join.right());
      case Join join when requiresLeft(join) -> List.of(join.left());
      case Join join -> requiresRight(join) ? List.of(join.right()) : List.of();
      case PlanNode.Aggregate aggregate ->
          aggregate.keys().isEmpty() ? List.of() : List.of(aggregate.input());
      case PlanNode.Filter _,
          PlanNode.Barrier _,
          PlanNode.Project _,
          PlanNode.Series _,
          PlanNode.Expand _,
          PlanNode.Sort _,
          PlanNode.Limit _,
          PlanNode.Window _ ->
          PlanNodes.getChildren(node);
      case Scan _,
          ExchangeInput _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _ ->
          List.of();
    };
  }

  private static boolean requiresLeft(Join join) {
    return switch (join.kind()) {
      case INNER, LEFT, SEMI, ANTI, RIGHT_SEMI, SINGLE, MARK -> true;
      case RIGHT, RIGHT_ANTI, FULL -> false;
    };
  }

  private static boolean requiresRight(Join join) {
    return switch (join.kind()) {
      case INNER, RIGHT, SEMI, RIGHT_SEMI, RIGHT_ANTI -> true;
      case LEFT, ANTI, SINGLE, MARK, FULL -> false;
    };
  }
}
