package io.wharf.coordinator.statement;

import io.wharf.coordinator.catalog.SnapshotCatalog;
import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.MergedKeySet;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.exec.scan.KeySet;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.DistributedPlan;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.table.model.ScanRead;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The read set of a plan, computed before the plan runs from only the fragments that its key sets
 * depend on. The plan can reuse a key set whose source has not changed since.
 */
final class ReadPrediction {
  /** What a key set was computed from. */
  private record Source(PlanNode root, List<Variable> keys, long tableId) {
    static Source of(Fragment fragment, Fragment.DynamicFilterSource source) {
      return new Source(fragment.root(), source.keys(), source.tableId());
    }
  }

  private final StatementExecutor executor;
  private final SnapshotCatalog catalog;
  private final List<ScanRead> reads;
  private final Map<Source, MergedKeySet> keySets = new HashMap<>();

  ReadPrediction(StatementExecutor executor, StatementScope scope, DistributedPlan plan) {
    this.executor = executor;
    catalog = scope.catalog();
    try (Execution execution =
        executor.executePart(
            scope, plan.fragments(), selectKeyFragments(plan), executor.createInputs(scope))) {
      reads = executor.describeReads(scope, plan, execution);
      for (Fragment fragment : plan.fragments()) {
        if (fragment.destination() instanceof Fragment.ToExchanges destination) {
          for (Fragment.DynamicFilterSource source : destination.dynamicFilterSources()) {
            execution
                .findKeySet(source.filterId())
                .ifPresent(keySet -> keySets.put(Source.of(fragment, source), keySet));
          }
        }
      }
    }
  }

  List<ScanRead> getReads() {
    return reads;
  }

  /** Runs {@code fragments} in the newer {@code scope}, without computing a key set again. */
  Execution execute(StatementScope scope, List<Fragment> fragments, PlanInputs inputs) {
    Map<Integer, MergedKeySet> knownKeySets = new HashMap<>();
    Map<Integer, KeySet> predictedKeys = new HashMap<>();
    List<Fragment> reduced = new ArrayList<>();
    for (Fragment fragment : fragments) {
      if (!(fragment.destination() instanceof Fragment.ToExchanges destination)) {
        reduced.add(fragment);
        continue;
      }
      List<Fragment.DynamicFilterSource> unknownSources = new ArrayList<>();
      for (Fragment.DynamicFilterSource source : destination.dynamicFilterSources()) {
        MergedKeySet keySet = keySets.get(Source.of(fragment, source));
        if (keySet != null) {
          predictedKeys.put(source.filterId(), keySet.keys());
        }
        if (keySet != null
            && dependsOnlyOnFiles(fragment.root())
            && scansSameFiles(fragment.root(), scope.catalog())) {
          knownKeySets.put(source.filterId(), keySet);
        } else {
          unknownSources.add(source);
        }
      }
      reduced.add(
          replaceOutput(fragment, fragment.root(), destination.exchanges(), unknownSources));
    }
    List<Fragment> plan =
        new KeyRangeExchanges(predictedKeys, scope.catalog()::listFiles, executor.getWorkerCount())
            .rewriteFragments(reduced);
    return executor.executePart(scope, plan, plan, inputs.withKnownKeySets(knownKeySets));
  }

  private static boolean dependsOnlyOnFiles(PlanNode root) {
    return Plans.isRepeatable(root)
        && !PlanNodes.containsMatch(
            root,
            node ->
                node instanceof PlanNode.ExchangeInput
                    || (node instanceof PlanNode.Scan scan && !scan.dynamicFilters().isEmpty()));
  }

  private boolean scansSameFiles(PlanNode root, SnapshotCatalog newer) {
    return PlanNodes.collect(root, PlanNode.Scan.class).stream()
        .allMatch(scan -> catalog.listFiles(scan).equals(newer.listFiles(scan)));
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
        if (!exchanges.isEmpty() || !destination.dynamicFilterSources().isEmpty()) {
          List<Variable> keys =
              destination.dynamicFilterSources().stream()
                  .flatMap(source -> source.keys().stream())
                  .toList();
          PlanNode root =
              exchanges.isEmpty() ? pruneColumns(fragment.root(), keys) : fragment.root();
          selected.add(
              replaceOutput(fragment, root, exchanges, destination.dynamicFilterSources()));
          PlanNodes.collect(root, PlanNode.ExchangeInput.class)
              .forEach(input -> neededExchangeIds.add(input.exchangeId()));
        }
      }
    }
    return selected.reversed();
  }

  /** Returns {@code node} with at least {@code columns} among its outputs. */
  private static PlanNode pruneColumns(PlanNode node, List<Variable> columns) {
    return switch (node) {
      case PlanNode.Scan scan ->
          scan.withOutputs(scan.outputs().stream().filter(columns::contains).toList());
      case PlanNode.Project(PlanNode input, List<Assignment> assignments) -> {
        List<Assignment> kept =
            assignments.stream().filter(entry -> columns.contains(entry.variable())).toList();
        List<Variable> inputs =
            kept.stream()
                .flatMap(entry -> Expressions.collectVariables(entry.expression()).stream())
                .toList();
        yield new PlanNode.Project(pruneColumns(input, inputs), kept);
      }
      case PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.Series _,
          PlanNode.Filter _,
          PlanNode.Barrier _,
          PlanNode.Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.Join _,
          PlanNode.Sort _,
          PlanNode.Limit _,
          PlanNode.Window _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          node;
    };
  }

  private static Fragment replaceOutput(
      Fragment fragment,
      PlanNode root,
      List<Exchange> exchanges,
      List<Fragment.DynamicFilterSource> sources) {
    return new Fragment(
        fragment.id(), root, fragment.distribution(), new Fragment.ToExchanges(exchanges, sources));
  }
}
