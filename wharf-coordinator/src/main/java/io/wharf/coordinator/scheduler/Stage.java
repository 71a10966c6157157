package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.protocol.task.ExchangeOutput;
import io.wharf.protocol.task.ExchangePages;
import io.wharf.rpc.Encoded;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.file.FileVersion;
import io.wharf.worker.ExchangeOutputBuilder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One fragment of a running plan. Confined to the statement's thread. */
final class Stage {
  final Fragment fragment;
  final Encoded<Fragment> encodedFragment;
  final List<PlanNode.Scan> scans;

  /** The scan whose files are divided among the tasks; null if there is none. */
  final PlanNode.@Nullable Scan partitionedScan;

  /**
   * The scans that are divided by bucket. Unless there is none, the first is the partitioned one.
   */
  final List<PlanNode.Scan> bucketedScans;

  /** The stages that this one reads, by exchange id and by filter id. */
  final Map<Integer, Stage> exchangeProducers = new HashMap<>();

  final Map<Integer, Stage> keySetProducers = new HashMap<>();
  final Set<Stage> producers = new LinkedHashSet<>();
  final Set<Stage> consumers = new LinkedHashSet<>();

  /** Empty until the stage's producers have finished. */
  final List<Task> tasks = new ArrayList<>();

  /** The number of tasks before any was divided, and when they were created. */
  int initialTaskCount;

  long startNanos;

  /** When {@link SplitStealer} last looked for idle workers. */
  long stealingRoundNanos;

  int attemptCount;

  /** Whether a {@link SpoolingCursor} removes the tasks whose rows go to the client. */
  boolean isDelivering;

  /** The buckets of each output exchange that is not a broadcast. It is set with the tasks. */
  int bucketCount;

  /** Null unless this stage writes one of the levels of such an exchange. */
  @Nullable TwoLevelExchange twoLevelExchange;

  /** Null unless its tasks read bucket slices of these files, and list no files of their own. */
  @Nullable SlicedFiles slicedFiles;

  private final Map<Integer, Optional<MergedKeySet>> keySets = new HashMap<>();

  /** By exchange id, the bytes of all tasks before each bucket. */
  private final Map<Integer, long[]> outputOffsets = new HashMap<>();

  private final IdentityHashMap<ExchangeOutput, List<List<byte[]>>> dividedOutputs =
      new IdentityHashMap<>();

  private Stage(Fragment fragment) {
    this.fragment = fragment;
    this.encodedFragment = Encoded.of(fragment);
    this.scans = PlanNodes.collect(fragment.root(), PlanNode.Scan.class);
    this.bucketedScans =
        scans.stream()
            .filter(scan -> scan.buckets() != null && !scan.buckets().isResidual())
            .toList();
    if (bucketedScans.isEmpty() && scans.stream().anyMatch(PlanNode.Scan::isReplicatedResidual)) {
      // No task would have buckets, so each would return all rows of that scan.
      throw new IllegalArgumentException(
          "fragment " + fragment.id() + " has a replicated residual, but no scan by bucket");
    }
    this.partitionedScan =
        fragment.distribution() == Fragment.Distribution.SOURCE
            ? scans.stream().filter(scan -> !scan.replicated()).findFirst().orElse(null)
            : null;
  }

  /** Links {@code fragments}, in which producers precede their consumers. */
  static List<Stage> createAll(List<Fragment> fragments) {
    Map<Integer, Stage> byExchangeId = new HashMap<>();
    Map<Integer, Stage> byFilterId = new HashMap<>();
    List<Stage> stages = new ArrayList<>();
    for (Fragment fragment : fragments) {
      Stage stage = new Stage(fragment);
      for (PlanNode.ExchangeInput input :
          PlanNodes.collect(fragment.root(), PlanNode.ExchangeInput.class)) {
        stage.exchangeProducers.put(
            input.exchangeId(), requireNonNull(byExchangeId.get(input.exchangeId())));
      }
      for (PlanNode.Scan scan : stage.scans) {
        scan.dynamicFilters()
            .forEach(
                filter ->
                    stage.keySetProducers.computeIfAbsent(filter.filterId(), byFilterId::get));
      }
      stage.producers.addAll(stage.exchangeProducers.values());
      stage.producers.addAll(stage.keySetProducers.values());
      stage.producers.forEach(producer -> producer.consumers.add(stage));
      if (fragment.destination() instanceof Fragment.ToExchanges destination) {
        destination.exchanges().forEach(exchange -> byExchangeId.put(exchange.id(), stage));
        destination
            .dynamicFilterSources()
            .forEach(source -> byFilterId.put(source.filterId(), stage));
      }
      stages.add(stage);
    }
    // An intermediate stage may be inserted while the list is traversed.
    return new CopyOnWriteArrayList<>(stages);
  }

  /** Returns the stage's only producer if that has a {@link #twoLevelExchange}, or else null. */
  @Nullable Stage findTwoLevelProducer() {
    Stage producer = producers.size() == 1 ? producers.iterator().next() : null;
    return producer != null && producer.twoLevelExchange != null ? producer : null;
  }

  /** Links and returns a new stage, which runs between {@code scan} and this one. */
  Stage insertIntermediateStage(Stage scan) {
    Stage intermediate =
        new Stage(requireNonNull(scan.twoLevelExchange).createIntermediateFragment());
    intermediate.twoLevelExchange = scan.twoLevelExchange;
    intermediate.exchangeProducers.putAll(exchangeProducers);
    intermediate.producers.add(scan);
    intermediate.consumers.add(this);
    scan.consumers.clear();
    scan.consumers.add(intermediate);
    exchangeProducers.replaceAll((_, _) -> intermediate);
    producers.clear();
    producers.add(intermediate);
    return intermediate;
  }

  /** Returns the ids of the exchanges that the stage reads, other than broadcasts. */
  Set<Integer> listDividedInputIds() {
    return exchangeProducers.entrySet().stream()
        .filter(input -> !input.getValue().isBroadcast(input.getKey()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Returns the bucket count of {@link #bucketedScans}, or 0 if there is none. */
  int getTableBucketCount() {
    return bucketedScans.isEmpty()
        ? 0
        : requireNonNull(bucketedScans.getFirst().buckets()).bucketing().bucketCount();
  }

  boolean isComplete() {
    for (Task task : tasks) {
      if (!task.isFinished()) {
        return false;
      }
    }
    return !tasks.isEmpty();
  }

  boolean isRunning() {
    return tasks.stream().anyMatch(task -> task.state instanceof Task.Running);
  }

  /** Returns whether a node holds output of this stage, or has lost some. */
  boolean hasRetainedOutput() {
    return tasks.stream()
        .anyMatch(task -> !task.isFinished() || task.getResult().reply().output().isRetained());
  }

  boolean readsClientStream() {
    return fragment.distribution() == Fragment.Distribution.SINGLE
        && PlanNodes.containsMatch(
            fragment.root(),
            node ->
                node instanceof PlanNode.ExternalInput input
                    && input.sourceName().equals(PlanNode.ExternalInput.COPY_SOURCE_NAME));
  }

  boolean hasCompleteInput() {
    return producers.stream().allMatch(Stage::isComplete);
  }

  List<Task> listPendingTasks() {
    return tasks.stream().filter(task -> task.state instanceof Task.Pending).toList();
  }

  /** Returns the running attempts of the tasks and of their hedges. */
  List<Attempt> listRunningAttempts() {
    List<Attempt> attempts = new ArrayList<>();
    for (Task task : tasks) {
      if (task.state instanceof Task.Running(Attempt attempt)) {
        attempts.add(attempt);
        task.hedges.stream()
            .map(Task::findRunningAttempt)
            .filter(Objects::nonNull)
            .forEach(attempts::add);
      }
    }
    return attempts;
  }

  /** Replaces {@code task} by {@code subtasks}, which together have its share. */
  void replaceTask(Task task, List<Task> subtasks) {
    if (!subtasks.equals(List.of(task))) {
      int index = tasks.indexOf(task);
      tasks.remove(index);
      tasks.addAll(index, subtasks);
    }
  }

  /** Returns a hash of the operators and their columns, but not of the constants. */
  int getShapeHash() {
    List<Object> shape = new ArrayList<>();
    scans.forEach(scan -> shape.add(scan.tableId()));
    scans.forEach(scan -> shape.add(scan.columns()));
    PlanNodes.visitAll(fragment.root(), node -> shape.add(node.getClass().getName()));
    return shape.hashCode();
  }

  /** Returns the rows of the files of {@code assignment}, or the bytes of its buckets. */
  long measureInput(SplitAssignment assignment) {
    if (fragment.distribution() == Fragment.Distribution.EXCHANGE) {
      return sumInputBytes(assignment.firstBucket(), assignment.endBucket())
          / assignment.slice().count();
    }
    if (slicedFiles != null) {
      return slicedFiles.estimateRowCount(assignment.tableBuckets());
    }
    long rowCount = 0;
    if (partitionedScan != null) {
      for (FileVersion version : assignment.getFiles(partitionedScan)) {
        rowCount +=
            assignment.rowRanges().isEmpty()
                ? version.file().rowCount()
                : assignment.getSplit(version).getRowCount();
      }
    }
    return rowCount;
  }

  Optional<Fragment.DynamicFilterSource> findDynamicFilterSource(int filterId) {
    return fragment.destination() instanceof Fragment.ToExchanges destination
        ? destination.dynamicFilterSources().stream()
            .filter(source -> source.filterId() == filterId)
            .findFirst()
        : Optional.empty();
  }

  /**
   * Returns a key set of this stage, whose tasks have all had an accepted attempt, or nothing if
   * one has abandoned it.
   */
  Optional<MergedKeySet> findKeySet(int filterId, KeySetMerger merger) {
    return keySets.computeIfAbsent(
        filterId,
        _ ->
            tasks.stream().anyMatch(task -> requireNonNull(task.keySets.get(filterId)).isEmpty())
                ? Optional.empty()
                : Optional.of(
                    merger.merge(
                        findDynamicFilterSource(filterId).orElseThrow(),
                        tasks.stream()
                            .flatMap(task -> requireNonNull(task.keySets.get(filterId)).stream())
                            .toList())));
  }

  void forgetOutputSummaries() {
    keySets.clear();
    outputOffsets.clear();
  }

  /** Returns the bytes of its complete inputs in buckets [firstBucket, endBucket), or broadcast. */
  long sumInputBytes(int firstBucket, int endBucket) {
    long byteCount = 0;
    for (Map.Entry<Integer, Stage> input : exchangeProducers.entrySet()) {
      byteCount += input.getValue().sumOutputBytes(input.getKey(), firstBucket, endBucket);
    }
    return byteCount;
  }

  /** Returns what this complete stage wrote to those buckets of an exchange, or to a broadcast. */
  long sumOutputBytes(int exchangeId, int firstBucket, int endBucket) {
    long[] offsets = outputOffsets.computeIfAbsent(exchangeId, this::sumOutputOffsets);
    return isBroadcast(exchangeId) ? offsets[1] : offsets[endBucket] - offsets[firstBucket];
  }

  private long[] sumOutputOffsets(int exchangeId) {
    boolean isBroadcast = isBroadcast(exchangeId);
    long[] sums = new long[(isBroadcast ? 1 : bucketCount) + 1];
    for (Task task : tasks) {
      long[] offsets = task.getOutput(exchangeId).byteOffsets();
      for (int bucket = 1; bucket < sums.length; bucket++) {
        sums[bucket] += isBroadcast ? offsets[bucket] : getOutputOffset(offsets, bucket);
      }
    }
    return sums;
  }

  /** Returns a task's bytes before {@code bucket}, or an estimate if its output is undivided. */
  long getOutputOffset(long[] byteOffsets, int bucket) {
    return byteOffsets.length <= bucketCount
        ? bucket * Math.ceilDiv(byteOffsets[1], bucketCount)
        : byteOffsets[bucket];
  }

  /**
   * Returns what this complete stage wrote to {@code assignment} of an exchange, or all of a
   * broadcast.
   */
  ExchangePages selectPages(int exchangeId, SplitAssignment assignment) {
    boolean broadcast = isBroadcast(exchangeId);
    int first = broadcast ? 0 : assignment.firstBucket();
    int end = broadcast ? 1 : assignment.endBucket();
    List<byte[]> inlinePages = new ArrayList<>();
    List<NodeAddress> nodes = new ArrayList<>();
    int[] attemptNumbers = new int[tasks.size()];
    int[] firstPages = new int[tasks.size()];
    int[] endPages = new int[tasks.size()];
    long[] byteCounts = new long[tasks.size()];
    for (Task task : tasks) {
      if (!assignment.slice().contains(exchangeId, task)) {
        continue;
      }
      ExchangeOutput output = task.getOutput(exchangeId);
      if (!broadcast && output.getBucketCount() < bucketCount) {
        inlinePages.addAll(selectUndividedPages(exchangeId, output, first, end));
        continue;
      }
      int firstPage = output.pageOffsets()[first];
      int endPage = output.pageOffsets()[end];
      if (!output.isRetained()) {
        inlinePages.addAll(output.inlinePages().subList(firstPage, endPage));
      } else if (firstPage < endPage) {
        Task.Result result = task.getResult();
        int index = nodes.size();
        nodes.add(result.node());
        attemptNumbers[index] = result.attemptId().number();
        firstPages[index] = firstPage;
        endPages[index] = endPage;
        byteCounts[index] = output.byteOffsets()[end] - output.byteOffsets()[first];
      }
    }
    return new ExchangePages(
        inlinePages,
        nodes,
        Arrays.copyOf(attemptNumbers, nodes.size()),
        Arrays.copyOf(firstPages, nodes.size()),
        Arrays.copyOf(endPages, nodes.size()),
        Arrays.copyOf(byteCounts, nodes.size()));
  }

  private List<byte[]> selectUndividedPages(
      int exchangeId, ExchangeOutput output, int firstBucket, int endBucket) {
    if (endBucket - firstBucket == bucketCount) {
      return output.inlinePages();
    }
    List<List<byte[]>> buckets =
        dividedOutputs.computeIfAbsent(
            output,
            _ -> ExchangeOutputBuilder.divideOutput(output, getExchange(exchangeId), bucketCount));
    return buckets.subList(firstBucket, endBucket).stream().flatMap(List::stream).toList();
  }

  boolean isBroadcast(int exchangeId) {
    return getExchange(exchangeId).kind() == Exchange.Kind.BROADCAST;
  }

  private Exchange getExchange(int exchangeId) {
    List<Exchange> exchanges = ((Fragment.ToExchanges) fragment.destination()).exchanges();
    return exchanges.stream()
        .filter(exchange -> exchange.id() == exchangeId)
        .findFirst()
        .orElseThrow();
  }
}
