package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.cache.FileBundler;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.view.ChangeKey;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.NodeAddress;
import io.wharf.schema.Field;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.storage.file.FileVersion;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.model.Change;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the deltas of writes. The writer's coordinator starts before the commit, and sends them
 * to its peers. A coordinator that lacks one after the commit computes it itself. Deltas are facts
 * about immutable files, so they need no notice of a write's outcome. Thread-safe.
 */
final class DeltaService implements ViewRegistry.DeltaSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeltaService.class);

  /** How long a delta waits for its write to commit. */
  private static final Duration RETENTION = Duration.ofMinutes(2);

  /** How long a commit's deltas may take to arrive from the writer's coordinator. */
  private static final Duration PEER_DELAY = Duration.ofMillis(25);

  static final Duration LARGE_WRITE_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_RUNNING_JOB_COUNT = 8;
  private static final int MAX_QUEUED_JOB_COUNT = 8192;
  private static final int MAX_LARGE_WRITE_COUNT = 4;

  /** Each running plan buffers pages of its result on the coordinator. */
  private static final int MAX_CONCURRENT_VIEWS_PER_LARGE_WRITE = 8;

  private static final int MAX_SMALL_FILES_PER_PARTITION = 64;
  private static final int ENTRY_OVERHEAD_BYTES = 400;

  /** Larger sets of deltas are divided among messages. It counts their heap. */
  private static final long MAX_MESSAGE_BYTES = 8 << 20;

  private record Key(View view, int epoch, ChangeKey change) {}

  /**
   * The deltas of one write that are yet to be computed.
   *
   * @param snapshot one in which the joined tables are those of each view's epoch
   * @param isShared whether the write is uncommitted, so that the peers get its deltas
   */
  private record Job(
      TrackedTable table,
      Snapshot snapshot,
      Map<ChangeKey, List<FileChange>> changes,
      Map<Key, CompletableFuture<Optional<StateDelta>>> deltas,
      @Nullable CapturedRows captured,
      boolean isShared,
      CompletableFuture<Void> completion) {
    long countRows() {
      return changes.keySet().stream().mapToLong(ChangeKey::rowCount).sum();
    }

    boolean isSmall() {
      return countRows() <= ChangeScanner.MAX_TABLE_ROW_COUNT
          && changes.values().stream().allMatch(ChangeScanner::canRead);
    }

    /**
     * Releases {@code memory} once the job's deltas are shared, and only segments or the buffer
     * hold them.
     */
    void releaseOnCompletion(StateMemory memory) {
      var _ = completion.whenComplete((_, _) -> memory.close());
    }

    void finish() {
      deltas.values().forEach(delta -> delta.complete(Optional.empty()));
      completion.complete(null);
    }
  }

  private final ViewRuntime runtime;
  private final ChangeScanner scanner;
  private final long maxBytes;
  private final LongConsumer growthListener;
  private final DeltaBuffer<Key> uncommitted;
  private final Semaphore largeWritePermits = new Semaphore(MAX_LARGE_WRITE_COUNT);
  private final AtomicInteger unfinishedCount = new AtomicInteger();
  private final LongAdder lateCount = new LongAdder();

  @GuardedBy("this")
  private final ArrayDeque<Job> queue = new ArrayDeque<>();

  @GuardedBy("this")
  private int runningCount;

  /**
   * {@code growthListener} gets the bytes of each delta that a segment takes over. It must not
   * block.
   */
  DeltaService(ViewRuntime runtime, long maxBytes, LongConsumer growthListener) {
    this.growthListener = growthListener;
    this.runtime = runtime;
    this.scanner = new ChangeScanner(runtime);
    this.maxBytes = maxBytes;
    uncommitted =
        new DeltaBuffer<>(
            maxBytes,
            RETENTION,
            runtime.clock()::getNanos,
            key -> ENTRY_OVERHEAD_BYTES + key.change.estimateBytes());
  }

  /** Returns the number of writes whose deltas are being computed. */
  int getUnfinishedCount() {
    return unfinishedCount.get();
  }

  /** Returns the number of writes whose deltas had to be computed after their commit. */
  long getLateCount() {
    return lateCount.sum();
  }

  long getScannedFileCount() {
    return scanner.getScannedFileCount();
  }

  long getRetainedBytes() {
    return uncommitted.getRetainedBytes();
  }

  void removeDeltas(Predicate<View> filter) {
    uncommitted.removeDeltas(key -> filter.test(key.view));
  }

  /**
   * Starts to compute and share the deltas of an uncommitted write, and returns when that has
   * ended.
   */
  CompletableFuture<Void> prepareWrite(
      ViewRegistry registry,
      TableState base,
      Change.WriteRows write,
      @Nullable CapturedRows captured) {
    TrackedTable table = registry.findTable(write.tableId());
    if (table == null
        || table.views.isEmpty()
        || !table.definition.equals(base.getDefinition())
        || base.hasUntrustedFiles()) {
      return CompletableFuture.completedFuture(null);
    }
    Map<ChangeKey, List<FileChange>> changes =
        FileChange.splitWrite(
            write, table.partitioning, fileId -> requireNonNull(base.findFile(fileId)).file());
    // Rows that do not fit into the queue are scanned again.
    StateMemory memory = runtime.pools().createBulkMemory();
    CapturedRows queued =
        captured != null && memory.tryAddBytes(captured.getRetainedBytes()) ? captured : null;
    Job job =
        registry.callAtSnapshot(snapshot -> createJob(table, snapshot, changes, queued, true));
    job.releaseOnCompletion(memory);
    submitJob(job);
    return job.completion;
  }

  @Override
  public BiFunction<View, ChangeKey, CompletableFuture<Optional<StateDelta>>> requestDeltas(
      TrackedTable table, Snapshot snapshot, Map<ChangeKey, List<FileChange>> changes) {
    Job job = createJob(table, snapshot, changes, null, false);
    if (!job.deltas.isEmpty()) {
      runtime
          .clock()
          .schedule(
              snapshot.getCoordinators().active().size() > 1 ? PEER_DELAY : Duration.ZERO,
              () -> submitJob(job));
    } else {
      job.finish();
    }
    return (view, change) -> {
      Key key = new Key(view, view.epoch, change);
      CompletableFuture<Optional<StateDelta>> delta =
          job.deltas.getOrDefault(key, uncommitted.findDelta(key));
      return delta == null
          ? CompletableFuture.completedFuture(Optional.empty())
          : delta.thenApply(
              result -> {
                uncommitted.removeDelta(key);
                result.ifPresent(states -> growthListener.accept(states.getRetainedBytes()));
                return result;
              });
    };
  }

  Acknowledgement handleDeltas(ViewRegistry registry, ViewMessages.ShareViewDeltas request) {
    Map<String, View> viewsByDigest = new HashMap<>();
    registry.listViews().forEach(view -> viewsByDigest.put(view.digest, view));
    for (ViewMessages.SharedDelta shared : request.deltas()) {
      View view = viewsByDigest.get(shared.digest());
      Key key =
          view == null
              ? null
              : registry.<@Nullable Key>callAtSnapshot(
                  snapshot ->
                      view.listJoinedStamps(snapshot).equals(shared.joinedStamps())
                          ? new Key(view, view.epoch, shared.key())
                          : null);
      if (key != null && !registry.precedesPurge(request.sequence())) {
        uncommitted
            .addDelta(key, new CompletableFuture<>())
            .complete(
                Optional.of(new StateDelta(shared.removed().decode(), shared.added().decode())));
      }
    }
    return Acknowledgement.INSTANCE;
  }

  /** The job has the deltas that a segment needs, and that are neither known nor being computed. */
  private Job createJob(
      TrackedTable table,
      Snapshot snapshot,
      Map<ChangeKey, List<FileChange>> changes,
      @Nullable CapturedRows captured,
      boolean isShared) {
    Map<Key, CompletableFuture<Optional<StateDelta>>> deltas = new LinkedHashMap<>();
    Map<ChangeKey, List<FileChange>> neededChanges = new LinkedHashMap<>();
    changes.forEach(
        (change, files) -> {
          for (View view : hasManyBundledFiles(files) ? List.<View>of() : table.views) {
            Key key = new Key(view, view.epoch, change);
            CompletableFuture<Optional<StateDelta>> delta = new CompletableFuture<>();
            if (view.segments.containsKey(change.partitionValues())
                && uncommitted.addDelta(key, delta) == delta) {
              deltas.put(key, delta);
              neededChanges.put(change, files);
            }
          }
        });
    unfinishedCount.incrementAndGet();
    return new Job(table, snapshot, neededChanges, deltas, captured, isShared, trackCompletion());
  }

  private CompletableFuture<Void> trackCompletion() {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    var _ = completion.whenComplete((_, _) -> unfinishedCount.decrementAndGet());
    return completion;
  }

  /** Changed files are opened one by one, whereas a scan after the commit reads cached bundles. */
  private static boolean hasManyBundledFiles(List<FileChange> files) {
    return files.stream()
            .filter(
                change -> change.positionDeletes() != null && FileBundler.isSmall(change.file()))
            .count()
        > MAX_SMALL_FILES_PER_PARTITION;
  }

  private void submitJob(Job job) {
    if (job.deltas.values().stream().allMatch(CompletableFuture::isDone)) {
      job.finish();
      return;
    }
    lateCount.add(job.isShared ? 0 : 1);
    if (!(job.isSmall() ? enqueueJob(job) : startLargeJob(job))) {
      job.finish();
    }
  }

  private synchronized boolean enqueueJob(Job job) {
    if (queue.size() >= MAX_QUEUED_JOB_COUNT) {
      return false;
    }
    queue.addLast(job);
    if (runningCount < MAX_RUNNING_JOB_COUNT) {
      runningCount++;
      runtime.executor().execute(this::runQueuedJobs);
    }
    return true;
  }

  /** Returns the next jobs that one scan can serve, or none after ending the caller's turn. */
  private synchronized List<Job> takeJobs() {
    List<Job> jobs = new ArrayList<>();
    long rowCount = 0;
    while (!queue.isEmpty()
        && (jobs.isEmpty()
            || (canShareScan(jobs.getFirst(), queue.getFirst())
                && rowCount + queue.getFirst().countRows() <= ChangeScanner.MAX_TABLE_ROW_COUNT))) {
      jobs.add(queue.removeFirst());
      rowCount += jobs.getLast().countRows();
    }
    runningCount -= jobs.isEmpty() ? 1 : 0;
    return jobs;
  }

  private static boolean canShareScan(Job first, Job other) {
    return first.table.equals(other.table)
        && first.isShared == other.isShared
        && other.deltas.keySet().stream()
            .map(Key::view)
            .distinct()
            .allMatch(
                view ->
                    view.listJoinedStamps(first.snapshot)
                        .equals(view.listJoinedStamps(other.snapshot)));
  }

  private void runQueuedJobs() {
    for (List<Job> jobs = takeJobs(); !jobs.isEmpty(); jobs = takeJobs()) {
      List<Job> finished = jobs;
      CompletableFuture<?> sharing = CompletableFuture.completedFuture(null);
      try {
        computeFromRows(jobs);
        sharing = shareDeltas(jobs);
      } catch (RuntimeException e) {
        ViewRuntime.logFailure(
            LOGGER,
            "read the changed rows",
            jobs.getFirst().deltas.keySet().iterator().next().view,
            e);
      } finally {
        jobs.forEach(job -> job.deltas.values().forEach(delta -> delta.complete(Optional.empty())));
        var _ = sharing.whenComplete((_, _) -> finished.forEach(Job::finish));
      }
    }
  }

  /** Reads the changed rows once, and runs the plan of each view on them. */
  private void computeFromRows(List<Job> jobs) {
    Job first = jobs.getFirst();
    Map<ChangeKey, List<FileChange>> changes = new LinkedHashMap<>();
    Map<View, Map<ChangeKey, List<CompletableFuture<Optional<StateDelta>>>>> deltasByView =
        new LinkedHashMap<>();
    for (Job job : jobs) {
      changes.putAll(job.changes);
      job.deltas.forEach(
          (key, delta) ->
              deltasByView
                  .computeIfAbsent(key.view, _ -> new LinkedHashMap<>())
                  .computeIfAbsent(key.change, _ -> new ArrayList<>())
                  .add(delta));
    }
    Map<ChangeKey, ChangeScanner.Rows> rows =
        scanner.readChanges(
            first.table.definition,
            listFields(deltasByView.keySet()),
            changes,
            jobs.stream().map(Job::captured).filter(Objects::nonNull).toList());
    // Queries wait for these deltas as soon as the write has committed, so the views run
    // concurrently.
    List<CompletableFuture<Void>> computations = new ArrayList<>();
    deltasByView.forEach(
        (view, deltas) ->
            computations.add(runtime.runAsync(() -> aggregateRows(view, first, rows, deltas))));
    computations.forEach(runtime.clock()::join);
  }

  private void aggregateRows(
      View view,
      Job job,
      Map<ChangeKey, ChangeScanner.Rows> rows,
      Map<ChangeKey, List<CompletableFuture<Optional<StateDelta>>>> deltas) {
    StateMemory memory = runtime.pools().createDeltaMemory();
    job.releaseOnCompletion(memory);
    try {
      Iterator<StateDelta> results =
          createRunner(view, job, Priority.INTERACTIVE, ChangeScanner.TIMEOUT, memory)
              .aggregateChanges(
                  deltas.keySet().stream().map(key -> requireNonNull(rows.get(key))).toList(),
                  maxBytes)
              .iterator();
      deltas
          .values()
          .forEach(
              futures -> {
                Optional<StateDelta> result = Optional.of(results.next());
                futures.forEach(future -> future.complete(result));
              });
    } catch (RuntimeException e) {
      memory.close();
      ViewRuntime.logFailure(LOGGER, "compute a delta", view, e);
    }
  }

  /** Returns the fields that {@code views} read of their aggregated table, ordered by id. */
  static List<Field> listFields(Collection<View> views) {
    Map<Integer, Field> fieldsById = new TreeMap<>();
    views.forEach(
        view -> view.shape.table().fields().forEach(field -> fieldsById.put(field.id(), field)));
    return List.copyOf(fieldsById.values());
  }

  private boolean startLargeJob(Job job) {
    if (!largeWritePermits.tryAcquire()) {
      return false;
    }
    Queue<View> views =
        new ConcurrentLinkedQueue<>(
            job.deltas.keySet().stream().map(Key::view).distinct().toList());
    Runnable computation =
        () -> {
          for (View view = views.poll(); view != null; view = views.poll()) {
            computeOnWorkers(view, job);
          }
        };
    var _ =
        CompletableFuture.allOf(
                IntStream.range(0, Math.min(views.size(), MAX_CONCURRENT_VIEWS_PER_LARGE_WRITE))
                    .mapToObj(_ -> runtime.runAsync(computation))
                    .toArray(CompletableFuture<?>[]::new))
            .thenCompose(_ -> shareDeltas(List.of(job)))
            .whenComplete(
                (_, _) -> {
                  largeWritePermits.release();
                  job.finish();
                });
    return true;
  }

  private void computeOnWorkers(View view, Job job) {
    Map<Key, CompletableFuture<Optional<StateDelta>>> deltas = new LinkedHashMap<>(job.deltas);
    deltas.keySet().removeIf(key -> !key.view.equals(view));
    Map<Boolean, List<FileVersion>> filesByRemoval =
        deltas.keySet().stream()
            .flatMap(key -> requireNonNull(job.changes.get(key.change)).stream())
            .collect(
                Collectors.partitioningBy(
                    change -> change.positionDeletes() != null,
                    Collectors.mapping(FileChange::toFileVersion, Collectors.toList())));
    long startNanos = runtime.clock().getNanos();
    StateMemory memory = runtime.pools().createBulkMemory();
    StateRunner runner = createRunner(view, job, Priority.BACKGROUND, LARGE_WRITE_TIMEOUT, memory);
    CompletableFuture<Map<List<Value>, GroupStates>> removal =
        runtime.supplyAsync(
            () ->
                runner.scanFiles(
                    requireNonNull(filesByRemoval.get(true)), new ScanVersion.Deleted(), maxBytes));
    try {
      Map<List<Value>, GroupStates> added =
          runner.scanFiles(
              requireNonNull(filesByRemoval.get(false)), PlanNode.Scan.CURRENT_VERSION, maxBytes);
      long addedNanos = runtime.clock().getNanos() - startNanos;
      Map<List<Value>, GroupStates> removed = runtime.clock().join(removal);
      job.releaseOnCompletion(memory);
      LOGGER
          .atInfo()
          .addKeyValue("view", view.digest)
          .addKeyValue("partition_count", deltas.size())
          .addKeyValue("added_rows_ms", TimeUnit.NANOSECONDS.toMillis(addedNanos))
          .addKeyValue(
              "elapsed_ms", TimeUnit.NANOSECONDS.toMillis(runtime.clock().getNanos() - startNanos))
          .log("computed the deltas of a large write");
      deltas.forEach(
          (key, delta) ->
              delta.complete(
                  Optional.of(
                      new StateDelta(
                          removed.getOrDefault(key.change.partitionValues(), GroupStates.EMPTY),
                          added.getOrDefault(key.change.partitionValues(), GroupStates.EMPTY)))));
    } catch (RuntimeException e) {
      // The scan of the removed rows may still reserve memory.
      var _ = removal.whenComplete((_, _) -> memory.close());
      ViewRuntime.logFailure(LOGGER, "compute a large delta", view, e);
      deltas.values().forEach(delta -> delta.complete(Optional.empty()));
    }
  }

  private StateRunner createRunner(
      View view, Job job, Priority priority, Duration timeout, StateMemory memory) {
    return new StateRunner(view, job.table, job.snapshot, runtime, priority, timeout, memory);
  }

  /** Returns when the peers have the computed deltas of {@code jobs}, or have failed. */
  private CompletableFuture<Void> shareDeltas(List<Job> jobs) {
    Snapshot snapshot = jobs.getFirst().snapshot;
    List<NodeAddress> peers = jobs.getFirst().isShared ? runtime.listPeers() : List.of();
    List<CompletableFuture<Acknowledgement>> replies = new ArrayList<>();
    List<ViewMessages.SharedDelta> message = new ArrayList<>();
    Runnable sender =
        () -> {
          ViewMessages.ShareViewDeltas request =
              new ViewMessages.ShareViewDeltas(snapshot.getSequence(), List.copyOf(message));
          peers.forEach(peer -> replies.add(runtime.transport().call(peer, request)));
          message.clear();
        };
    long messageBytes = 0;
    for (Job job : peers.isEmpty() ? List.<Job>of() : jobs) {
      for (Map.Entry<Key, CompletableFuture<Optional<StateDelta>>> entry : job.deltas.entrySet()) {
        View view = entry.getKey().view;
        StateDelta delta = entry.getValue().getNow(Optional.empty()).orElse(null);
        if (delta != null && !view.isClosed) {
          message.add(
              new ViewMessages.SharedDelta(
                  view.digest,
                  view.listJoinedStamps(snapshot),
                  entry.getKey().change,
                  ViewMessages.EncodedStates.encode(delta.removed()),
                  ViewMessages.EncodedStates.encode(delta.added())));
          messageBytes += delta.getRetainedBytes();
        }
        if (messageBytes > MAX_MESSAGE_BYTES) {
          sender.run();
          messageBytes = 0;
        }
      }
    }
    if (!message.isEmpty()) {
      sender.run();
    }
    return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
  }
}
