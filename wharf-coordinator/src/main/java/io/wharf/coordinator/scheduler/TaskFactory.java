package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.scan.KeySet;
import io.wharf.protocol.task.ExchangePages;
import io.wharf.protocol.task.FileImport;
import io.wharf.protocol.task.FileList;
import io.wharf.protocol.task.PushTargets;
import io.wharf.protocol.task.RunTask;
import io.wharf.protocol.task.StatementContext;
import io.wharf.rpc.Membership;
import io.wharf.rpc.NodeAddress;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.format.PackedStatistics;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Divides the stages of one execution into tasks, once the sizes of their inputs are known, and
 * builds requests.
 */
final class TaskFactory {
  /**
   * An exchange input below this size is cheaper to process on the coordinator than to send to a
   * worker.
   */
  private static final int MIN_TASK_BYTES = 256 << 10;

  /** Each producer costs a consumer one fetch, which takes as long as this much input. */
  private static final int FETCH_COST_BYTES = 24 << 10;

  /** Smaller fetches would cost the cluster much more than they save the query. */
  private static final int MIN_FETCH_BYTES = 8 << 10;

  /** Replies bring about this much to the coordinator, which then has no reason to send it on. */
  private static final int LOCAL_BYTES_PER_PRODUCER = 32 << 10;

  private static final int MIN_SCANNED_ROWS_PER_BUCKET = 6 << 10;
  private static final int MIN_BUCKET_COUNT = 32;
  private static final int WORKERS_PER_SPARE_WORKER = 6;

  /** Output for the coordinator may be larger: it would have to fetch all of it anyway. */
  private static final int GATHERED_STAGE_INLINE_BYTES = 64 << 20;

  private static final int STAGE_INLINE_BYTES = 8 << 20;
  private static final int MIN_INLINE_BYTES = 16 << 10;
  private static final int MAX_INLINE_BYTES = 1 << 20;

  private final Scheduler scheduler;
  private final PlanInputs inputs;
  private final StatementContext context;
  private final KeySetMerger keySetMerger;
  private final ScanAdmission.Ticket ticket;
  private final Cancellation cancellation;
  private final int maxBucketCount;

  /** By scan id. A sliced scan and its residual must agree, whenever their stages start. */
  private final Map<Integer, BucketSlices.Division> divisions = new HashMap<>();

  TaskFactory(
      Scheduler scheduler,
      PlanInputs inputs,
      StatementContext context,
      KeySetMerger keySetMerger,
      ScanAdmission.Ticket ticket,
      Cancellation cancellation) {
    this.ticket = ticket;
    this.cancellation = cancellation;
    this.keySetMerger = keySetMerger;
    this.scheduler = scheduler;
    this.inputs = inputs;
    this.context = context;
    this.maxBucketCount = Math.max(1, countConsumers(scheduler, context));
  }

  /**
   * The tasks of a change's exchanges take seconds, and cannot be divided. So on many workers the
   * slowest get none, and no other gets two buckets if some more turn slow meanwhile.
   */
  private static int countConsumers(Scheduler scheduler, StatementContext context) {
    int workerCount = scheduler.getWorkerCount();
    return context.modifiesRows() && FastPath.TASK_RELAY.admits(workerCount)
        ? workerCount - workerCount / WORKERS_PER_SPARE_WORKER
        : workerCount;
  }

  /** Gives {@code stage}, whose input is complete, its tasks. It may wait for admission. */
  void createTasks(Stage stage) {
    Map<Integer, List<FileVersion>> files = new HashMap<>();
    stage.scans.forEach(scan -> files.put(scan.getFileListId(), listFiles(stage, scan)));
    ticket.admitStage(files.values().stream().mapToLong(List::size).sum(), cancellation);
    List<SplitAssignment> assignments =
        switch (stage.fragment.distribution()) {
          case SINGLE -> List.of();
          case SOURCE -> divideSource(stage, files);
          case EXCHANGE ->
              SkewedPartitionSplitter.balance(
                  stage,
                  divideBuckets(stage, files),
                  context.modifiesRows()
                      ? scheduler.getNodes().listFastWorkers(maxBucketCount)
                      : scheduler.getNodes().listWorkers());
        };
    if (assignments.isEmpty()) {
      assignments =
          List.of(
              SplitAssignment.createWhole(
                  scheduler.getNodes().getCoordinator(),
                  files,
                  getInputBucketCount(stage),
                  findImport(stage)));
    }
    assignments.forEach(
        assignment -> stage.tasks.add(new Task(stage, stage.tasks.size(), assignment)));
    stage.initialTaskCount = assignments.size();
    if (stage.twoLevelExchange == null && !context.modifiesRows()) {
      stage.twoLevelExchange = TwoLevelExchange.tryCreate(stage, scheduler.getNodes());
    }
    stage.bucketCount =
        stage.twoLevelExchange == null
            ? chooseBucketCount(stage, stage.tasks)
            : stage.twoLevelExchange.getBucketCount(stage);
    stage.startNanos = scheduler.getClock().getNanos();
    stage.stealingRoundNanos = stage.startNanos;
  }

  /**
   * Makes all files of the sliced {@code stage} residual, and returns the stage that scans them.
   */
  Stage abandonSlices(Stage stage) {
    int scanId = requireNonNull(stage.partitionedScan).scanId();
    List<FileVersion> files =
        Lists.concatenate(
            requireNonNull(stage.slicedFiles).files,
            requireNonNull(divisions.get(scanId)).residual());
    divisions.put(scanId, new BucketSlices.Division(null, files));
    stage.slicedFiles = null;
    return stage.producers.stream()
        .filter(
            producer ->
                producer.partitionedScan != null && producer.partitionedScan.scanId() == scanId)
        .findFirst()
        .orElseThrow();
  }

  RunTask createRequest(Task task, int attemptNumber) {
    Stage stage = task.stage;
    SplitAssignment assignment = task.getAssignment();
    Map<Integer, ExchangePages> pages = new HashMap<>();
    stage.exchangeProducers.forEach(
        (exchangeId, producer) ->
            pages.put(exchangeId, BucketPlacement.selectPages(producer, exchangeId, assignment)));
    Map<Integer, byte[]> keySets = new HashMap<>(inputs.keySets());
    Map<Integer, String> keySetObjectNames = new HashMap<>(inputs.keySetObjectNames());
    for (PlanNode.Scan scan : stage.scans) {
      for (PlanNode.DynamicFilter filter : scan.dynamicFilters()) {
        MergedKeySet keySet = findKeySet(stage, filter);
        if (keySet != null) {
          keySet.addTo(filter.filterId(), keySets, keySetObjectNames);
        }
      }
    }
    Map<Integer, FileList> files = scheduler.getFileLists().encodeFiles(assignment);
    if (stage.slicedFiles != null) {
      files.put(requireNonNull(stage.partitionedScan).getFileListId(), stage.slicedFiles.list);
    }
    boolean gathered =
        stage.consumers.stream()
            .allMatch(consumer -> consumer.fragment.distribution() == Fragment.Distribution.SINGLE);
    int inlineBytes =
        Math.clamp(
            (gathered ? GATHERED_STAGE_INLINE_BYTES : STAGE_INLINE_BYTES) / stage.initialTaskCount,
            MIN_INLINE_BYTES,
            MAX_INLINE_BYTES);
    return new RunTask(
        context,
        attemptNumber,
        stage.encodedFragment,
        task.index,
        stage.initialTaskCount,
        stage.bucketCount,
        inlineBytes,
        files,
        assignment.rowRanges(),
        assignment.tableBuckets(),
        pages,
        stage.twoLevelExchange == null
            ? PushTargets.NONE
            : stage.twoLevelExchange.getPushTargets(task),
        keySets,
        keySetObjectNames,
        assignment.fileImport());
  }

  private List<FileVersion> listFiles(Stage stage, PlanNode.Scan scan) {
    if (scan.buckets() != null && scan.buckets().isSliced()) {
      return listUnslicedFiles(stage, scan);
    }
    Map<Integer, KeySet> keySets = new HashMap<>();
    for (PlanNode.DynamicFilter filter : scan.dynamicFilters()) {
      MergedKeySet keySet = findKeySet(stage, filter);
      if (keySet != null) {
        keySets.put(filter.filterId(), keySet.keys());
      }
    }
    List<FileVersion> files =
        BucketPlacement.selectFiles(scan, inputs.fileLister().apply(scan, keySets));
    for (PlanNode.DynamicFilter filter : scan.dynamicFilters()) {
      KeySet keys = keySets.get(filter.filterId());
      if (keys != null) {
        files = pruneByKeys(files, scan, filter, keys);
      }
    }
    return files;
  }

  /** Returns the files of a residual. Those of a sliced scan go to its stage, and not to tasks. */
  private List<FileVersion> listUnslicedFiles(Stage stage, PlanNode.Scan scan) {
    if (stage.slicedFiles != null) {
      return List.of();
    }
    BucketSlices.Division division =
        divisions.computeIfAbsent(
            scan.scanId(),
            _ ->
                scheduler.getSlices().divideFiles(scan, inputs.fileLister().apply(scan, Map.of())));
    if (scan.readsSlices()) {
      stage.slicedFiles = division.sliced();
      return List.of();
    }
    return division.residual();
  }

  /**
   * Returns null for an abandoned key set, and for that of a read predicate, which only the tasks
   * decode.
   */
  private @Nullable MergedKeySet findKeySet(Stage stage, PlanNode.DynamicFilter filter) {
    Stage producer = stage.keySetProducers.get(filter.filterId());
    return producer != null
        ? producer.findKeySet(filter.filterId(), keySetMerger).orElse(null)
        : inputs.knownKeySets().get(filter.filterId());
  }

  private static List<FileVersion> pruneByKeys(
      List<FileVersion> files, PlanNode.Scan scan, PlanNode.DynamicFilter filter, KeySet keys) {
    List<FileVersion> remaining = new ArrayList<>(files);
    for (PlanNode.ScanColumn column : scan.columns()) {
      int keyIndex = filter.keys().indexOf(column.variable());
      if (keyIndex >= 0 && column.field().hasFileStatistics()) {
        remaining.removeIf(
            version -> {
              ColumnStatistics statistics = PackedStatistics.find(version.file(), column.field());
              return statistics != null
                  && !keys.mayOverlap(keyIndex, statistics, version.file().rowCount());
            });
      }
    }
    return remaining;
  }

  private List<SplitAssignment> divideSource(Stage stage, Map<Integer, List<FileVersion>> files) {
    List<SplitAssignment> assignments = new ArrayList<>();
    SplitAssignment whole =
        SplitAssignment.createWhole(scheduler.getNodes().getCoordinator(), files, 1, null);
    if (stage.slicedFiles != null) {
      List<Integer> buckets = stage.slicedFiles.listBuckets();
      return scheduler
          .getNodes()
          .moveAssignment(stage, whole.withTableBuckets(buckets, files), Set.of());
    }
    if (stage.partitionedScan != null && stage.partitionedScan.isSliceResidual()) {
      return divideSliceResidual(stage, stage.partitionedScan, whole);
    }
    if (stage.partitionedScan != null) {
      return scheduler
          .getNodes()
          .moveAssignment(
              stage,
              stage.bucketedScans.isEmpty() ? whole : BucketPlacement.selectBuckets(stage, whole),
              Set.of());
    }
    List<Membership.Member> workers = scheduler.getNodes().listWorkers();
    FileImport fileImport = findImport(stage);
    int assignmentCount =
        fileImport == null ? workers.size() : Math.min(workers.size(), fileImport.files().size());
    for (int index = 0; index < assignmentCount; index++) {
      assignments.add(
          whole
              .withNode(workers.get(index).address())
              .withImport(
                  fileImport == null ? null : selectShare(fileImport, index, assignmentCount)));
    }
    return assignments;
  }

  private List<SplitAssignment> divideSliceResidual(
      Stage stage, PlanNode.Scan scan, SplitAssignment whole) {
    Map<Boolean, List<FileVersion>> filesByLocality =
        BucketSlices.partitionByLocality(whole.getFiles(scan));
    List<SplitAssignment> remote =
        scheduler
            .getNodes()
            .moveAssignment(
                stage, whole.withFiles(scan, requireNonNull(filesByLocality.get(false))), Set.of());
    List<FileVersion> localFiles = requireNonNull(filesByLocality.get(true));
    // Without a remote task, the coordinator scans all files.
    return remote.isEmpty() || localFiles.isEmpty()
        ? remote
        : Lists.concatenate(remote, List.of(whole.withFiles(scan, localFiles)));
  }

  private static FileImport selectShare(FileImport all, int index, int assignmentCount) {
    int fileCount = all.files().size();
    return all.selectFiles(
        (int) ((long) index * fileCount / assignmentCount),
        (int) ((index + 1L) * fileCount / assignmentCount));
  }

  /** Returns null unless the stage reads external files. */
  private @Nullable FileImport findImport(Stage stage) {
    Map<String, FileImport> imports = inputs.fileImports();
    return imports == null
        ? null
        : PlanNodes.collect(stage.fragment.root(), PlanNode.ExternalInput.class).stream()
            .filter(PlanNode.ExternalInput::distributed)
            .map(input -> requireNonNull(imports.get(input.sourceName())))
            .findFirst()
            .orElse(null);
  }

  /**
   * The inputs of a join must have equal bucket counts. A stage whose only consumer has no other
   * input can use fewer, so that a small scan on many workers does not send a tiny page to each.
   */
  private int chooseBucketCount(Stage stage, List<Task> tasks) {
    for (Stage consumer : stage.consumers) {
      if (!consumer.bucketedScans.isEmpty()
          && consumer.listDividedInputIds().stream()
              .anyMatch(id -> stage.equals(consumer.exchangeProducers.get(id)))) {
        return consumer.getTableBucketCount();
      }
    }
    if (stage.fragment.distribution() != Fragment.Distribution.SOURCE
        || stage.scans.isEmpty()
        || (!stage.exchangeProducers.isEmpty() && mayMultiplyRows(stage))
        || stage.consumers.size() != 1
        || stage.consumers.iterator().next().exchangeProducers.size() != 1) {
      return maxBucketCount;
    }
    long rowCount = tasks.stream().mapToLong(Task::getInputSize).sum();
    return (int)
        Math.min(
            maxBucketCount,
            Math.max(MIN_BUCKET_COUNT, rowCount / tasks.size() / MIN_SCANNED_ROWS_PER_BUCKET));
  }

  private static boolean mayMultiplyRows(Stage stage) {
    return PlanNodes.containsMatch(
        stage.fragment.root(),
        node -> node instanceof PlanNode.Join join && join.kind() != PlanNode.JoinKind.MARK);
  }

  /** Returns the bucket count of the exchanges that {@code stage} reads, other than broadcasts. */
  private static int getInputBucketCount(Stage stage) {
    return stage.exchangeProducers.entrySet().stream()
        .filter(input -> !input.getValue().isBroadcast(input.getKey()))
        .mapToInt(input -> input.getValue().bucketCount)
        .findFirst()
        .orElse(1);
  }

  private static boolean finishesInlineInput(Stage stage) {
    return stage.scans.isEmpty()
        && (stage.fragment.destination() instanceof Fragment.ToClient
            || (!stage.consumers.isEmpty()
                && stage.consumers.stream()
                    .allMatch(
                        consumer ->
                            consumer.fragment.distribution() == Fragment.Distribution.SINGLE)))
        && PlanNodes.collect(stage.fragment.root(), PlanNode.Join.class).isEmpty()
        && stage.producers.stream()
            .flatMap(producer -> producer.tasks.stream())
            .noneMatch(task -> task.getResult().reply().output().isRetained());
  }

  /**
   * Each further consumer takes input off the others, and costs every producer a fetch. The sum of
   * the two times is least at the square root of the input's size in fetch costs.
   */
  static int chooseConsumerCount(long inputBytes, long producerCount, int bucketCount) {
    long costInFetches = inputBytes / scaleBytes(FETCH_COST_BYTES);
    // Consumers also compute, so fetches that are large anyway are divided further.
    long fastestCount =
        Math.max((long) Math.sqrt((double) costInFetches), costInFetches / producerCount);
    long minTaskBytes = scaleBytes(Math.max(MIN_TASK_BYTES, producerCount * MIN_FETCH_BYTES));
    int count = Math.clamp(Math.min(fastestCount, inputBytes / minTaskBytes), 1, bucketCount);
    // The consumer with the most buckets sets the time, so all get about equally many.
    return Math.ceilDiv(bucketCount, Math.max(1, Math.round((float) bucketCount / count)));
  }

  /** Returns whether the complete input of {@code stage} has yet to pass its first level. */
  static boolean needsIntermediateStage(Stage stage) {
    Stage producer = stage.findTwoLevelProducer();
    return producer != null
        && stage.twoLevelExchange == null
        && requireNonNull(producer.twoLevelExchange).isScan(producer)
        && stage.fragment.distribution() == Fragment.Distribution.EXCHANGE
        && !suitsCoordinator(stage);
  }

  /**
   * Returns whether the complete input of an EXCHANGE stage is too small to be sent to workers.
   * Input that has arrived in replies may be larger, because sending it on would take longer than
   * processing it.
   */
  private static boolean suitsCoordinator(Stage stage) {
    long inputBytes = stage.sumInputBytes(0, getInputBucketCount(stage));
    return !FastPath.REMOTE_EXCHANGE.recordUseIf(
        (FastPath.REMOTE_EXCHANGE.admits(inputBytes) || !finishesInlineInput(stage))
            && inputBytes
                >= scaleBytes(
                    Math.max(
                        MIN_TASK_BYTES, countProducerTasks(stage) * LOCAL_BYTES_PER_PRODUCER)));
  }

  private static long scaleBytes(long defaultBytes) {
    return Math.max(1, FastPath.REMOTE_EXCHANGE.scaleLimit(defaultBytes));
  }

  private static long countProducerTasks(Stage stage) {
    return stage.exchangeProducers.values().stream().mapToLong(input -> input.tasks.size()).sum();
  }

  private List<SplitAssignment> divideBuckets(Stage stage, Map<Integer, List<FileVersion>> files) {
    if (suitsCoordinator(stage)) {
      return List.of();
    }
    int bucketCount = getInputBucketCount(stage);
    SplitAssignment whole =
        SplitAssignment.createWhole(
            scheduler.getNodes().getCoordinator(), files, bucketCount, null);
    Stage producer = stage.findTwoLevelProducer();
    if (producer != null) {
      return requireNonNull(producer.twoLevelExchange).divideOutput(producer, whole);
    }
    long inputBytes = stage.sumInputBytes(0, bucketCount);
    long producerCount = countProducerTasks(stage);
    int consumerCount = chooseConsumerCount(inputBytes, producerCount, bucketCount);
    List<Membership.Member> consumers = scheduler.getNodes().listFastWorkers(consumerCount);
    int assignmentCount = Math.min(consumerCount, consumers.size());
    List<SplitAssignment> assignments = new ArrayList<>();
    for (int index = 0; index < assignmentCount && !consumers.isEmpty(); index++) {
      NodeAddress worker =
          consumers
              .get(Math.floorMod((long) context.statementId().hashCode() + index, consumers.size()))
              .address();
      assignments.add(
          whole
              .withNode(worker)
              .withBuckets(
                  index * bucketCount / assignmentCount,
                  (index + 1) * bucketCount / assignmentCount));
    }
    return assignments;
  }
}
