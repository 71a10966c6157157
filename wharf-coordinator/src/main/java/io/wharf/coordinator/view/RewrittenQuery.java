package io.wharf.coordinator.view;

import io.wharf.coordinator.scheduler.Execution;
import io.wharf.coordinator.scheduler.PlanInputs;
import io.wharf.exec.morsel.MorselSource;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.distribution.SkippableInput;
import io.wharf.sql.distribution.SkippableInputFinder;
import io.wharf.sql.explain.PlanPrinter;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.tuning.FastPath;
import io.wharf.vector.Batch;
import io.wharf.worker.LocalInputs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The plan of a query in which views replace fragments. Confined to the query's thread. */
public final class RewrittenQuery {
  private final ViewRuntime runtime;
  private final ViewAdvisor advisor;
  private final ViewStatement statement;
  private final Consumer<Boolean> hitListener;
  private final List<Fragment> original;
  private final List<Fragment> fragments;

  /** For each aggregation, one reader for each view of its table, the best first. */
  private final IdentityHashMap<Aggregation, List<ViewReader>> readersByAggregation =
      new IdentityHashMap<>();

  private final Map<String, List<Batch>> outputsBySource = new HashMap<>();
  private final Map<Integer, ViewReader> readersByFragmentId = new HashMap<>();

  RewrittenQuery(
      ViewRuntime runtime,
      ViewAdvisor advisor,
      List<Fragment> fragments,
      ViewStatement statement,
      Consumer<Boolean> hitListener) {
    this.runtime = runtime;
    this.advisor = advisor;
    this.statement = statement;
    this.hitListener = hitListener;
    this.original = fragments;
    this.fragments = new ArrayList<>(fragments);
  }

  void addAggregation(Aggregation aggregation) {
    List<ViewReader> readers = new ArrayList<>();
    aggregation
        .table()
        .views
        .forEach(view -> readers.add(new ViewReader(view, aggregation, statement)));
    readers.sort(ViewReader::compareCosts);
    readersByAggregation.put(aggregation, readers);
  }

  public boolean usesView() {
    return readersByAggregation.values().stream()
        .anyMatch(readers -> chooseReader(readers) != null);
  }

  /** Returns whether a view replaces each fragment that scans a table. */
  public boolean usesOnlyViews() {
    return usesView()
        && original.stream()
                .filter(
                    fragment ->
                        PlanNodes.containsMatch(fragment.root(), PlanNode.Scan.class::isInstance))
                .count()
            == readersByAggregation.values().stream()
                .filter(readers -> chooseReader(readers) != null)
                .count();
  }

  /**
   * Returns the lines of EXPLAIN: the views that are used, or else why the declared ones are not. A
   * view's figures depend on all columns that it reads, so a line is omitted unless {@code
   * canSelectAll} accepts the ids of its tables.
   */
  public List<String> describePlan(Predicate<List<Long>> canSelectAll) {
    Predicate<ViewReader> isVisible =
        reader ->
            canSelectAll.test(Lists.mapAll(reader.view.shape.listTables(), table -> table.id()));
    List<String> lines = new ArrayList<>();
    readersByAggregation.forEach(
        (aggregation, readers) -> {
          ViewReader chosen = chooseReader(readers);
          if (chosen != null && isVisible.test(chosen)) {
            lines.add(
                "Fragment %d: %s".formatted(aggregation.fragment().id(), chosen.describePlan()));
            return;
          }
          readers.stream()
              .filter(
                  reader -> chosen == null && reader.view.isDeclared() && isVisible.test(reader))
              .forEach(
                  reader ->
                      lines.add(
                          "Fragment %d: materialized view %s is not used, because %s"
                              .formatted(
                                  aggregation.fragment().id(),
                                  reader.view.getName(),
                                  findObstacle(reader))));
        });
    lines.sort(null);
    return lines;
  }

  /**
   * Reads the views, which may scan partitions. Returns false if one that {@link #usesView} counts
   * could not be used after all. Their output stays reserved until the result of {@link #execute}
   * is closed, or until {@link #releaseViews}.
   */
  public boolean readViews() {
    try {
      return replaceFragments();
    } catch (RuntimeException | Error e) {
      releaseViews();
      throw e;
    }
  }

  /** Releases the reservations of the views' output. */
  public void releaseViews() {
    readersByAggregation.values().forEach(readers -> readers.forEach(ViewReader::releaseOutput));
  }

  private boolean replaceFragments() {
    boolean isComplete = true;
    for (Map.Entry<Aggregation, List<ViewReader>> entry : readersByAggregation.entrySet()) {
      ViewReader reader = chooseReader(entry.getValue());
      List<Batch> output = reader == null ? null : reader.readOutput(runtime);
      if (reader != null && output != null && !(output.isEmpty() && maySkipJoin(entry.getKey()))) {
        replaceFragment(entry.getKey(), output);
        readersByFragmentId.put(entry.getKey().fragment().id(), reader);
        reader.view.hitCount.increment();
        FastPath.MATERIALIZED_VIEW.recordUse();
        FastPath.AUTOMATIC_VIEW.recordUseIf(
            FastPath.AUTOMATIC_VIEW_TABLE.recordUseIf(!reader.view.isDeclared()));
      } else {
        isComplete &= reader == null;
      }
    }
    return isComplete;
  }

  /** Runs what remains of the plan, and counts the query for the views that it uses or needs. */
  public Execution execute(BiFunction<List<Fragment>, PlanInputs, Execution> executor) {
    try {
      Execution execution = executor.apply(fragments, createInputs());
      execution.addCloseAction(this::releaseViews);
      recordUses(execution::summarizeExchangeBytes);
      return execution;
    } catch (RuntimeException | Error e) {
      releaseViews();
      throw e;
    }
  }

  List<Fragment> getFragments() {
    return fragments;
  }

  PlanInputs createInputs() {
    LocalInputs localInputs =
        (name, context) -> {
          List<Batch> output = outputsBySource.get(name);
          return output == null
              ? statement.inputs().localInputs().open(name, context)
              : new MorselSource(1, () -> (_, sink) -> output.stream().allMatch(sink::accept));
        };
    return PlanInputs.ofFiles(
        statement.inputs().fileLister(), localInputs, statement.inputs().fileImports());
  }

  /** {@code taskBytes} summarizes what each task wrote to the exchange with an id. */
  void recordUses(IntFunction<LongSummaryStatistics> taskBytes) {
    readersByAggregation.forEach(
        (aggregation, readers) -> recordUse(aggregation, readers, taskBytes));
  }

  /** Describes a fragment of the original plan, for EXPLAIN ANALYZE. */
  public PlanPrinter.RuntimeStatistics describeRun(Execution execution, Fragment fragment) {
    ViewReader reader = readersByFragmentId.get(fragment.id());
    return reader == null
        ? execution.describeRun(fragment)
        : new PlanPrinter.RuntimeStatistics(List.of(reader.describeRun()), List.of());
  }

  private void recordUse(
      Aggregation aggregation,
      List<ViewReader> readers,
      IntFunction<LongSummaryStatistics> taskBytes) {
    ViewReader used = readersByFragmentId.get(aggregation.fragment().id());
    ViewReader matched =
        used != null
            ? used
            : readers.stream()
                .filter(reader -> reader.suitsQuery(runtime.workers().getWorkerCount()))
                .findFirst()
                .orElse(null);
    if (matched == null) {
      advisor.recordUse(
          aggregation, statement.snapshot(), taskBytes.apply(aggregation.getExchange().id()));
    } else {
      matched.view.demand.recordLocalUses(matched.matchedPartitions, 1, runtime.clock().getNanos());
      hitListener.accept(matched.countScannedPartitions() == 0);
    }
  }

  private @Nullable ViewReader chooseReader(List<ViewReader> readers) {
    return readers.stream().filter(reader -> findObstacle(reader) == null).findFirst().orElse(null);
  }

  private @Nullable String findObstacle(ViewReader reader) {
    return reader.findObstacle(runtime.workers().getWorkerCount());
  }

  /**
   * Returns whether a slow join would be skipped if a scan of {@code aggregation} were empty. The
   * scheduler can find that out only if the scan stays in the plan.
   */
  private boolean maySkipJoin(Aggregation aggregation) {
    Set<Integer> scanIds =
        PlanNodes.collect(aggregation.fragment().root(), PlanNode.Scan.class).stream()
            .map(PlanNode.Scan::scanId)
            .collect(Collectors.toSet());
    SkippableInputFinder finder = new SkippableInputFinder(original);
    return original.stream()
        .filter(
            fragment -> PlanNodes.containsMatch(fragment.root(), PlanNode.Join.class::isInstance))
        .map(
            fragment ->
                finder.findInputs(fragment.id(), statement.cancellation()::throwIfRequested))
        .flatMap(List::stream)
        .map(SkippableInput::probe)
        .anyMatch(probe -> probe.isOneScan() && scanIds.containsAll(probe.listScanIds()));
  }

  /**
   * Feeds {@code output} to the consumer of {@code aggregation}, without an exchange if possible.
   */
  private void replaceFragment(Aggregation aggregation, List<Batch> output) {
    Fragment fragment = aggregation.fragment();
    String name = PlanNode.ExternalInput.VIEW_SOURCE_PREFIX + fragment.id();
    outputsBySource.put(name, output);
    int index = Lists.mapAll(fragments, Fragment::id).indexOf(fragment.id());
    int consumerIndex = findInlinableConsumer(aggregation);
    if (consumerIndex < 0) {
      fragments.set(
          index,
          moveToCoordinator(fragment, ShapePlanner.createInput(name, fragment.root().outputs())));
    } else {
      Fragment consumer = fragments.get(consumerIndex);
      fragments.set(consumerIndex, moveToCoordinator(consumer, replaceLeaf(consumer.root(), name)));
      fragments.remove(index);
    }
  }

  /**
   * Returns the index of the fragment whose only leaf is the output of {@code aggregation}, or -1.
   */
  private int findInlinableConsumer(Aggregation aggregation) {
    Exchange exchange = aggregation.getExchange();
    if (!exchange.filter().equals(Expression.TRUE)
        || !exchange.columns().equals(aggregation.fragment().root().outputs())) {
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
        ? ShapePlanner.createInput(sourceName, node.outputs())
        : PlanNodes.mapChildren(node, child -> replaceLeaf(child, sourceName));
  }
}
