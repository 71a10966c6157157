package io.wharf.coordinator.view;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.monitoring.Metrics;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.exec.result.GroupStates;
import io.wharf.memory.HeapShare;
import io.wharf.memory.ManagedCache;
import io.wharf.memory.MemoryPool;
import io.wharf.protocol.view.ViewMessages;
import io.wharf.protocol.view.ViewShape;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.Transport;
import io.wharf.schema.TableDefinition;
import io.wharf.schema.ViewDefinition;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Fragment;
import io.wharf.storage.ObjectStore;
import io.wharf.table.TableState;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's incremental materialized views, both declared and automatic. Thread-safe. */
public final class MaterializedViews implements ManagedCache, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MaterializedViews.class);

  /** Cached selections may take a further one in this many bytes of the segments' limit. */
  private static final int SELECTION_RATIO = 4;

  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);
  private static final Duration FILLING_INTERVAL = Duration.ofMillis(250);
  private static final Duration STORAGE_INTERVAL = Duration.ofSeconds(5);

  /** How long a start waits for the stored views, and a stop for their last deltas. */
  private static final Duration STORAGE_TIMEOUT = Duration.ofSeconds(2);

  /** A view that is planned later after a start is built again instead of loaded. */
  private static final Duration INITIAL_PLANNING_TIMEOUT = Duration.ofSeconds(20);

  /** Every write pays for a view, so an automatic one that is unused for this long is dropped. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** Folding copies all groups of a base, so it waits for one of these limits. */
  private static final int MAX_PENDING_CHANGE_COUNT = 16;

  private static final int MAX_PENDING_GROUP_COUNT = 2048;
  private static final Duration MAX_PENDING_TIME = Duration.ofSeconds(30);

  /** The leader folds only stored changes, unless a partition has more than this many. */
  private static final int MAX_UNSTORED_CHANGE_COUNT = 64;

  /** A REFRESH stops waiting once all segments were removed more often than this. */
  private static final int MAX_AWAITED_RESET_COUNT = 2;

  /**
   * One row of {@code system.materialized_views}.
   *
   * @param tableIds the aggregated table first; empty if the view is not maintained
   * @param failure null unless something keeps the view from being filled
   */
  public record Status(
      String name,
      List<Long> tableIds,
      int partitionCount,
      long coveredCount,
      long groupCount,
      long byteSize,
      long hitCount,
      @Nullable String failure) {}

  private final ViewRuntime runtime;
  private final DeltaService deltas;
  private final ViewRegistry registry;
  private final ViewAdvisor advisor;
  private final ViewBuilder builder;
  private final DeclaredViews declarations;
  private final SegmentWriter writer;
  private final long maxBytes;
  private final List<PeriodicTask> tasks = new CopyOnWriteArrayList<>();
  private final CompletableFuture<ViewPlanner> planner = new CompletableFuture<>();
  private final CompletableFuture<Void> loading = new CompletableFuture<>();
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();

  /** Running queries may still have this snapshot, so no base moves past it. */
  private volatile long foldableSequence;

  /** Starts to follow the log of {@code commits}. {@code memory} is the node's operator memory. */
  public MaterializedViews(
      CommitService commits,
      Scheduler scheduler,
      Transport transport,
      ObjectStore store,
      Metrics metrics,
      MemoryPool memory) {
    this(
        ViewRuntime.createSystem(commits, scheduler, transport, store, memory),
        commits::addListener,
        HeapShare.HEAP_BYTES);
    addMetrics(metrics);
  }

  /** {@code log} registers a listener of the applied entries. */
  MaterializedViews(ViewRuntime runtime, Consumer<Consumer<AppliedEntry>> log, long heapBytes) {
    this.runtime = runtime;
    maxBytes = HeapShare.VIEW_SEGMENTS.computeBytes(heapBytes);
    deltas =
        new DeltaService(
            runtime, HeapShare.VIEW_DELTAS.computeBytes(heapBytes), this::recordGrowth);
    registry = new ViewRegistry(runtime.clock(), deltas);
    advisor = new ViewAdvisor(registry, runtime.clock());
    builder = new ViewBuilder(runtime, registry, advisor, maxBytes);
    declarations = new DeclaredViews(registry, runtime);
    writer = new SegmentWriter(runtime, registry);
    log.accept(
        entry -> {
          registry.recordEntry(entry);
          declarations.recordEntry(entry);
        });
    registry.start(runtime.commits()::getLastKnownSnapshot);
    Transport transport = runtime.transport();
    transport.register(ViewMessages.AnnounceViewUse.class, this::handleAnnouncement);
    transport.register(ViewMessages.FetchViewStates.class, builder::handleFetch);
    transport.register(
        ViewMessages.ShareViewDeltas.class, request -> deltas.handleDeltas(registry, request));
  }

  /** Loads the stored views, and starts their maintenance. */
  public void start(ViewPlanner viewPlanner) {
    planner.complete(viewPlanner);
    CompletableFuture<Void> resolution = declarations.resolveViews(viewPlanner);
    CompletableFuture<Void> usable = new CompletableFuture<>();
    runtime
        .executor()
        .execute(
            () -> {
              try {
                runtime.clock().awaitCompletion(resolution, INITIAL_PLANNING_TIMEOUT.toNanos());
                if (new SegmentLoader(runtime, registry, maxBytes)
                    .loadViews(() -> usable.complete(null))) {
                  writer.requestSweep();
                }
              } catch (IOException | RuntimeException e) {
                LOGGER.warn("could not load the materialized views: {}", e.toString());
              } finally {
                usable.complete(null);
                loading.complete(null);
              }
            });
    startTask("view maintenance", MAINTENANCE_INTERVAL, this::maintainViews);
    startAfterLoading("view filling", FILLING_INTERVAL, builder::fillViews);
    startAfterLoading("view storage", STORAGE_INTERVAL, this::storeViews);
    runtime.clock().awaitCompletion(usable, STORAGE_TIMEOUT.toNanos());
  }

  private void startAfterLoading(String name, Duration interval, Runnable action) {
    startTask(
        name,
        interval,
        () -> {
          if (loading.isDone()) {
            action.run();
          }
        });
  }

  private void startTask(String name, Duration interval, Runnable action) {
    tasks.add(PeriodicTask.start(name, interval, action, runtime.clock(), runtime.executor()));
  }

  private void addMetrics(Metrics metrics) {
    metrics.addCounter(
        "wharf.view.hits",
        "Aggregations that a materialized view answered without a scan",
        hitCount::sum);
    metrics.addCounter(
        "wharf.view.misses",
        "Aggregations that matched a materialized view, but scanned a partition",
        missCount::sum);
    metrics.addGauge(
        "wharf.view.bytes",
        "Heap of the materialized views' bases and deltas",
        () -> builder.getRetainedBytes() + deltas.getRetainedBytes());
    metrics.addCounter(
        "wharf.view.filled.partitions",
        "Partitions that were scanned in the background for materialized views",
        builder::getScannedCount);
    metrics.addGauge(
        "wharf.view.pending.writes",
        "Writes whose deltas are being computed or shared",
        deltas::getUnfinishedCount);
    metrics.addCounter(
        "wharf.view.late.writes",
        "Writes whose deltas this coordinator had to compute after their commit",
        deltas::getLateCount);
    metrics.addCounter(
        "wharf.view.scanned.files",
        "Changed files that were read again for the deltas of small writes",
        deltas::getScannedFileCount);
  }

  /** Matches {@code fragments} with the views. It reads nothing. */
  public RewrittenQuery matchQuery(List<Fragment> fragments, ViewStatement statement) {
    RewrittenQuery query =
        new RewrittenQuery(
            runtime,
            advisor,
            fragments,
            statement,
            isHit -> (isHit ? hitCount : missCount).increment());
    if (FastPath.MATERIALIZED_VIEW.isEnabled()) {
      for (Fragment fragment : fragments) {
        Aggregation aggregation = Aggregation.tryCreate(fragment, statement, registry);
        if (aggregation != null) {
          query.addAggregation(aggregation);
        }
      }
    }
    return query;
  }

  /** Returns whether a declared view aggregates the table. */
  public boolean hasDeclaredView(long tableId) {
    TrackedTable table = registry.findTable(tableId);
    return table != null && table.views.stream().anyMatch(View::isDeclared);
  }

  /**
   * Returns null unless views need the old rows of a short DELETE or UPDATE of {@code definition}.
   */
  public @Nullable RowCapture planCapture(TableDefinition definition, List<Fragment> fragments) {
    TrackedTable table = registry.findTable(definition.id());
    return table == null || table.views.isEmpty() || !table.definition.equals(definition)
        ? null
        : RowCapture.tryCreate(fragments, table);
  }

  /**
   * Starts to give all coordinators the deltas of {@code write}, should it commit.
   *
   * @param base the table that the write's statement read
   * @param validated null unless a concurrent commit can make the write fail. Then it is the
   *     committed table that the write read, and the wait ends once the table's rows differ from
   *     that.
   * @return what waits until they have them, or until a timeout
   */
  public Consumer<Cancellation> prepareWrite(
      TableState base,
      Change.WriteRows write,
      @Nullable CapturedRows captured,
      @Nullable TableState validated) {
    long deadlineNanos = runtime.clock().getNanos() + DeltaService.LARGE_WRITE_TIMEOUT.toNanos();
    CompletableFuture<Void> completion = deltas.prepareWrite(registry, base, write, captured);
    return cancellation ->
        runtime.awaitCompletion(
            completion,
            deadlineNanos,
            cancellation,
            () -> validated != null && hasOtherRows(validated));
  }

  private boolean hasOtherRows(TableState earlier) {
    TableState table =
        runtime.commits().getLastKnownSnapshot().findTable(earlier.getDefinition().id());
    return table == null
        || table.getNextRowId() != earlier.getNextRowId()
        || table.getLiveRowCount() != earlier.getLiveRowCount();
  }

  /** Waits until the committed view covers all partitions, or has a failure. */
  public Status awaitCoverage(ViewDefinition definition, Cancellation cancellation) {
    boolean _ = registry.awaitSequence(runtime.commits().getLastKnownSnapshot().getSequence());
    cancellation.await(declarations.resolveOwnerViews(definition, planner.join()));
    Set<List<Value>> missing = null;
    int firstEpoch = -1;
    while (true) {
      DeclaredViews.Resolution resolution = declarations.findResolution(definition);
      View view = resolution == null ? null : resolution.view();
      if (view == null || view.isClosed) {
        return describeView(definition);
      }
      firstEpoch = firstEpoch < 0 ? view.epoch : firstEpoch;
      if (view.epoch - firstEpoch > MAX_AWAITED_RESET_COUNT) {
        return describeView(view, "changes of its joined tables keep invalidating it");
      }
      // A partition need only have been covered once, because writers may invalidate it again.
      missing = missing != null ? missing : new HashSet<>(listPartitions(view));
      missing.retainAll(listPartitions(view));
      missing.removeIf(
          partition ->
              view.segments.get(partition) instanceof Segment(_, BaseIndex index, _)
                  && index != null);
      if (missing.isEmpty() || view.failure != null) {
        return describeView(view, view.failure);
      }
      view.demand.recordLocalUses(List.copyOf(missing), 1, runtime.clock().getNanos());
      runtime.awaitCompletion(
          new CompletableFuture<>(),
          runtime.clock().getNanos() + FILLING_INTERVAL.toNanos() / 10,
          cancellation);
    }
  }

  public Status describeView(ViewDefinition definition) {
    DeclaredViews.Resolution resolution = declarations.findResolution(definition);
    View view = resolution == null ? null : resolution.view();
    return view != null
        ? describeView(view, view.failure)
        : new Status(
            definition.name(),
            List.of(),
            0,
            0,
            0,
            0,
            0,
            resolution == null ? null : resolution.failure());
  }

  public List<Status> listAutomaticViews() {
    return registry.listViews().stream()
        .filter(view -> !view.isDeclared())
        .map(view -> describeView(view, view.failure))
        .toList();
  }

  /** A dropped table is released when the log reports it. */
  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge purge -> {
        registry.applyPurge(purge);
        advisor.retainTables(purge.isUnaffectedTable());
        deltas.removeDeltas(
            view ->
                !view.shape.listTables().stream()
                    .allMatch(table -> purge.isUnaffectedTable().test(table.id())));
      }
      case Drop _ -> {}
    }
  }

  /** Stores the changes since the last call, if this coordinator is the leader. */
  public void storeViews() {
    writer.storeViews(runtime.commits().isCommitter());
  }

  /** Stores the last changes before a planned stop, so that the next start need not scan them. */
  public void flushViews() {
    if (loading.isDone() && !registry.listViews().isEmpty()) {
      runtime
          .clock()
          .awaitCompletion(runtime.runAsync(this::storeViews), STORAGE_TIMEOUT.toNanos());
    }
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
  }

  List<View> listViews() {
    return registry.listViews();
  }

  private Status describeView(View view, @Nullable String failure) {
    LongSummaryStatistics groups = view.summarizeBases(GroupStates::groupCount);
    return new Status(
        view.getName(),
        Lists.mapAll(view.shape.listTables(), ViewShape.Table::id),
        listPartitions(view).size(),
        groups.getCount(),
        groups.getSum(),
        view.getRetainedBytes(),
        view.hitCount.sum(),
        failure);
  }

  private Set<List<Value>> listPartitions(View view) {
    TrackedTable table = registry.findTable(view.shape.table().id());
    Map<List<Value>, Partition> partitions = table == null ? null : table.findPartitions();
    return partitions == null ? Set.of() : partitions.keySet();
  }

  private Acknowledgement handleAnnouncement(ViewMessages.AnnounceViewUse announcement) {
    if (!registry.precedesPurge(announcement.sequence())) {
      ViewShape shape = announcement.shape();
      View view = registry.findView(announcement.digest());
      view = view != null || shape == null ? view : advisor.addView(shape);
      if (view != null) {
        view.demand.recordUses(
            new ViewDemand.Uses(announcement.partitions(), announcement.readCount()),
            runtime.clock().getNanos());
      }
    }
    return Acknowledgement.INSTANCE;
  }

  private void maintainViews() {
    var _ = declarations.resolveViews(planner.join());
    long sequence = registry.getSnapshot().getSequence();
    for (View view : registry.listViews()) {
      ViewDemand.Uses uses = view.demand.takeUnannouncedUses();
      if (uses.readCount() > 0) {
        ViewMessages.AnnounceViewUse announcement =
            new ViewMessages.AnnounceViewUse(
                view.digest,
                view.isDeclared() ? null : view.shape,
                sequence,
                uses.partitions(),
                uses.readCount());
        runtime.listPeers().forEach(peer -> runtime.transport().notify(peer, announcement));
      }
      if (!view.isDeclared()
          && view.demand.getIdleNanos(runtime.clock().getNanos()) >= IDLE_TIMEOUT.toNanos()) {
        registry.removeView(view);
      }
      view.segments.forEach((partition, segment) -> foldIfDue(view, partition, segment));
    }
    foldableSequence = sequence;
    builder.evictExcessSegments();
    limitSelections();
    deltas.removeDeltas(view -> view.isClosed);
    registry.removeIdleTables(IDLE_TIMEOUT.toNanos());
  }

  private void recordGrowth(long bytes) {
    builder.recordGrowth(bytes);
  }

  private void limitSelections() {
    List<BaseIndex> indexes =
        registry.listViews().stream().flatMap(view -> view.listIndexes().stream()).toList();
    if (indexes.stream().mapToLong(BaseIndex::getSelectionBytes).sum()
        > maxBytes / SELECTION_RATIO) {
      indexes.forEach(BaseIndex::clearSelections);
    }
  }

  private void foldIfDue(View view, List<Value> partition, Segment segment) {
    if (segment.findBase() == null || segment.changes().isEmpty()) {
      return;
    }
    long limit =
        segment.changes().size() > MAX_UNSTORED_CHANGE_COUNT
            ? foldableSequence
            : Math.min(foldableSequence, view.storedSequence);
    int readyCount = 0;
    long groupCount = 0;
    long endSequence = 0;
    for (Segment.Change change : segment.changes()) {
      if (change.sequence() > limit || !change.delta().isDone()) {
        endSequence = Math.min(endSequence, change.sequence() - 1);
        break;
      }
      StateDelta delta = change.delta().join().orElse(null);
      // A missing delta counts as large, so that its segment is soon removed and scanned again.
      groupCount += delta == null ? MAX_PENDING_GROUP_COUNT : delta.getGroupCount();
      endSequence = change.sequence();
      readyCount++;
    }
    Segment.Change first = segment.changes().getFirst();
    if (endSequence >= first.sequence()
        && (readyCount >= MAX_PENDING_CHANGE_COUNT
            || groupCount >= MAX_PENDING_GROUP_COUNT
            || !view.isInvertible
            || runtime.clock().getNanos() - first.commitNanos() >= MAX_PENDING_TIME.toNanos())) {
      view.foldChanges(partition, segment, endSequence);
    }
  }
}
