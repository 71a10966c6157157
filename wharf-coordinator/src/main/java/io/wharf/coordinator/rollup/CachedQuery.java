package io.wharf.coordinator.rollup;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.explain.PlanPrinter;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.vector.BatchSource;
import io.wharf.worker.LocalInputs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The plan of a query in which cached states replace fragments. Confined to the query's thread. */
public final class CachedQuery {
  private final RollupStore store;
  private final HotRollups hotRollups;
  private final PlanInputs inputs;
  private final List<Fragment> fragments;
  private final Map<String, BatchSource> sourcesByName = new HashMap<>();
  private final Map<Integer, RollupLookup.Counts> countsByFragmentId = new HashMap<>();
  private final List<RollupSelection> candidates = new ArrayList<>();

  CachedQuery(
      RollupStore store, HotRollups hotRollups, List<Fragment> fragments, PlanInputs inputs) {
    this.store = store;
    this.hotRollups = hotRollups;
    this.inputs = inputs;
    this.fragments = new ArrayList<>(fragments);
  }

  /** Runs what remains of the plan, and admits the aggregations that turn out to be small. */
  public Execution execute(BiFunction<List<Fragment>, PlanInputs, Execution> executor) {
    Execution execution = executor.apply(fragments, createInputs());
    offerCandidates(execution::summarizeExchangeBytes);
    return execution;
  }

  List<Fragment> getFragments() {
    return fragments;
  }

  PlanInputs createInputs() {
    LocalInputs localInputs =
        (name, context) -> {
          BatchSource source = sourcesByName.get(name);
          return source != null ? source : inputs.localInputs().open(name, context);
        };
    return PlanInputs.ofFiles(inputs.fileLister(), localInputs, null);
  }

  /** {@code taskBytes} summarizes the output of each task, by exchange id. */
  void offerCandidates(IntFunction<LongSummaryStatistics> taskBytes) {
    for (RollupSelection candidate : candidates) {
      candidate.offerKeys(store, hotRollups, taskBytes.apply(candidate.getExchange().id()));
    }
  }

  /** Describes a fragment of the original plan, for EXPLAIN ANALYZE. */
  public PlanPrinter.RuntimeStatistics describeRun(Execution execution, Fragment fragment) {
    RollupLookup.Counts counts = countsByFragmentId.get(fragment.id());
    return counts == null
        ? execution.describeRun(fragment)
        : new PlanPrinter.RuntimeStatistics(
            List.of(
                "rollup cache hits: %d partitions, updated for changes: %d, scanned: %d"
                    .formatted(counts.hitCount(), counts.updatedCount(), counts.scannedCount())),
            List.of());
  }

  void addCandidate(RollupSelection selection) {
    candidates.add(selection);
  }

  /** Feeds {@code output} to the consumer of {@code selection}, without an exchange if possible. */
  void replaceFragment(RollupSelection selection, BatchSource output, RollupLookup.Counts counts) {
    Fragment fragment = selection.fragment();
    String name = "rollup " + fragment.id();
    sourcesByName.put(name, output);
    countsByFragmentId.put(fragment.id(), counts);
    int index = Lists.mapAll(fragments, Fragment::id).indexOf(fragment.id());
    int consumerIndex = findInlinableConsumer(selection);
    if (consumerIndex < 0) {
      fragments.set(index, moveToCoordinator(fragment, createInput(name, fragment.root())));
    } else {
      Fragment consumer = fragments.get(consumerIndex);
      fragments.set(consumerIndex, moveToCoordinator(consumer, replaceLeaf(consumer.root(), name)));
      fragments.remove(index);
    }
  }

  /**
   * Returns the index of the fragment whose only leaf is the output of {@code selection}, or -1.
   */
  private int findInlinableConsumer(RollupSelection selection) {
    Exchange exchange = selection.getExchange();
    if (!exchange.filter().equals(Expression.TRUE)
        || !exchange.columns().equals(selection.plan().aggregate().outputs())) {
      return -1;
    }
    for (int index = 0; index < fragments.size(); index++) {
      PlanNode node = fragments.get(index).root();
      while (PlanNodes.getChildren(node).size() == 1) {
        node = PlanNodes.getChildren(node).getFirst();
      }
      if (node instanceof PlanNode.ExchangeInput input && input.exchangeId() == exchange.id()) {
        return index;
      }
    }
    return -1;
  }

  private static Fragment moveToCoordinator(Fragment fragment, PlanNode root) {
    return new Fragment(fragment.id(), root, Fragment.Distribution.SINGLE, fragment.destination());
  }

  private static PlanNode replaceLeaf(PlanNode node, String sourceName) {
    return node instanceof PlanNode.ExchangeInput
        ? createInput(sourceName, node)
        : PlanNodes.mapChildren(node, child -> replaceLeaf(child, sourceName));
  }

  private static PlanNode createInput(String sourceName, PlanNode replaced) {
    List<Variable> outputs = replaced.outputs();
    return new PlanNode.ExternalInput(
        sourceName, IntStream.range(0, outputs.size()).boxed().toList(), false, 0, outputs);
  }
}
