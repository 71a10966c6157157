package io.wharf.coordinator.rollup;

import static java.util.Objects.requireNonNull;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.monitoring.Metrics;
import io.wharf.coordinator.scheduler.Cancellation;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.memory.ManagedCache;
import io.wharf.protocol.rollup.RollupMessages;
import io.wharf.rpc.PeriodicTask;
import io.wharf.rpc.Transport;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.distribution.SkippableInputFinder;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.table.log.AppliedEntry;
import io.wharf.table.model.Change;
import io.wharf.vector.BatchSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A coordinator's cache of the partial aggregates of partitions. Thread-safe. */
public final class RollupCache implements ManagedCache, AutoCloseable {
  /** Each kind of content may take one in this many bytes of the heap. */
  private static final int ENTRY_HEAP_RATIO = 32;

  private static final int HOT_ENTRY_HEAP_RATIO = 16;

  private static final int DELTA_HEAP_RATIO = 16;
  private static final int CHANGE_HEAP_RATIO = 64;
  private static final long MAX_CHANGE_BYTES = 128 << 20;
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofMillis(500);

  /** The work that {@link #prepareWrite} has started. */
  public interface Preparation {
    /** Waits until it has ended, or until a timeout that grows with the write. */
    void awaitEnd(Cancellation cancellation);
  }

  private final RollupRuntime runtime;
  private final RollupStore store;
  private final ChangeFetcher fetcher;
  private final PreparedChanges prepared;
  private final ChangeLog log;
  private final HotRollups hotRollups;
  private final RollupFiller filler;
  private final WritePreparer preparer;
  private final List<PeriodicTask> tasks = new ArrayList<>();
  private final AtomicLong releasedTableCount = new AtomicLong();
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();

  /** {@code subscription} adds a listener to the log whose state is {@code newestSnapshot}. */
  RollupCache(
      RollupRuntime runtime,
      Consumer<Consumer<AppliedEntry>> subscription,
      Supplier<Snapshot> newestSnapshot,
      long heapBytes) {
    this.runtime = runtime;
    long hotEntryBytes = heapBytes / HOT_ENTRY_HEAP_RATIO;
    long changeBytes = Math.min(MAX_CHANGE_BYTES, heapBytes / CHANGE_HEAP_RATIO);
    store = new RollupStore(heapBytes / ENTRY_HEAP_RATIO);
    fetcher = new ChangeFetcher(runtime, changeBytes);
    prepared = new PreparedChanges(runtime.clock(), changeBytes, heapBytes / DELTA_HEAP_RATIO);
    log = new ChangeLog(runtime.clock(), fetcher, prepared);
    hotRollups = new HotRollups(log, runtime.clock(), hotEntryBytes);
    RollupMaintainer maintainer = new RollupMaintainer(runtime, log, hotRollups, prepared);
    filler = new RollupFiller(runtime, log, hotRollups, maintainer);
    preparer = new WritePreparer(runtime, log, hotRollups, prepared, hotEntryBytes);
    subscription.accept(log::recordEntry);
    log.start(newestSnapshot);
    Transport transport = runtime.transport();
    transport.register(RollupMessages.AnnounceRollupUse.class, hotRollups::handleAnnouncement);
    transport.register(RollupMessages.FetchRollupEntries.class, filler::handleFetch);
    transport.register(RollupMessages.ShareChangedRows.class, preparer::handleRows);
    transport.register(RollupMessages.ShareStateDeltas.class, preparer::handleDeltas);
    startTask("rollup cache sweep", SWEEP_INTERVAL, this::sweepTables);
    startTask("rollup announcement", MAINTENANCE_INTERVAL, maintainer::announceUses);
    startTask("rollup update", MAINTENANCE_INTERVAL, maintainer::updateDueEntries);
    startTask("rollup fill", MAINTENANCE_INTERVAL, filler::fillRollups);
  }

  /** Starts following the log of {@code commits}. */
  public static RollupCache start(
      CommitService commits, Scheduler scheduler, Transport transport, Metrics metrics) {
    RollupCache cache =
        new RollupCache(
            RollupRuntime.createSystem(transport, commits, scheduler),
            commits::addListener,
            commits::getLastKnownSnapshot,
            Runtime.getRuntime().maxMemory());
    cache.addMetrics(metrics);
    return cache;
  }

  private void startTask(String name, Duration delay, Runnable action) {
    tasks.add(PeriodicTask.start(name, delay, action, runtime.clock(), runtime.executor()));
  }

  private void addMetrics(Metrics metrics) {
    metrics.addCounter(
        "wharf.rollup.hits",
        "Aggregations that the rollup cache answered without a scan",
        hitCount::sum);
    metrics.addCounter(
        "wharf.rollup.misses",
        "Aggregations of the rollup cache that scanned a partition",
        missCount::sum);
    metrics.addCounter(
        "wharf.rollup.discarded.changes",
        "Changes of a partition whose rows exceeded the fetch budget, or could not be fetched",
        fetcher::getDiscardedCount);
    metrics.addGauge(
        "wharf.rollup.bytes",
        "Heap of the rollup cache's keys, entries and changed rows",
        () ->
            store.getRetainedBytes()
                + fetcher.getRetainedBytes()
                + getHotEntryBytes()
                + prepared.getRetainedBytes());
    metrics.addGauge(
        "wharf.rollup.fetches", "Running fetches of changed rows", fetcher::getRunningCount);
    metrics.addCounter(
        "wharf.rollup.fetched.files",
        "Changed files that the rollup cache read after their commit, because no write had shared their rows",
        fetcher::getFetchedFileCount);
    metrics.addCounter(
        "wharf.rollup.filled.partitions",
        "Partitions that were scanned in the background for hot rollups",
        filler::getScannedCount);
    metrics.addCounter(
        "wharf.rollup.prepared.files",
        "Changed files that were read again to share the rows of a small write",
        preparer::getScannedFileCount);
    metrics.addGauge(
        "wharf.rollup.preparations",
        "Writes whose rows or states are being shared",
        preparer::getRunningCount);
    metrics.addGauge(
        "wharf.rollup.hot.entries", "Entries of hot rollups", () -> hotRollups.sumStates(_ -> 1));
  }

  /** Finds the states of those of {@code fragments} that are cached, which may scan partitions. */
  public CachedQuery prepareQuery(List<Fragment> fragments, RollupStatement statement) {
    CachedQuery query = new CachedQuery(store, hotRollups, fragments, statement.inputs());
    for (Fragment fragment : fragments) {
      RollupSelection selection = RollupSelection.tryCreate(fragment, statement, log);
      if (selection == null) {
        continue;
      }
      Map<RollupStore.Key, HotRollup> serving = selection.findHotRollups(hotRollups);
      List<RollupStore.Slot> slots = selection.listSlots(store, serving.values());
      if (slots.isEmpty()) {
        query.addCandidate(selection);
        continue;
      }
      RollupLookup lookup = new RollupLookup(runtime, store, selection.plan(), slots, statement);
      serving.forEach(
          (key, rollup) ->
              lookup.addHotEntries(
                  rollup, key, requireNonNull(selection.partitionsByKey().get(key)), prepared));
      BatchSource output = lookup.findOutput();
      (output != null && lookup.getCounts().scannedCount() == 0 ? hitCount : missCount).increment();
      if (output != null && !(lookup.isEmpty() && maySkipJoin(selection, fragments, statement))) {
        query.replaceFragment(selection, output, lookup.getCounts());
        selection.partitionsByKey().forEach(hotRollups::recordUse);
      }
    }
    return query;
  }

  /**
   * Returns whether a slow join would be skipped if a scan of {@code selection} were empty. The
   * scheduler can find that out only if the scan stays in the plan.
   */
  private static boolean maySkipJoin(
      RollupSelection selection, List<Fragment> fragments, RollupStatement statement) {
    Set<Integer> scanIds =
        PlanNodes.collect(selection.plan().aggregate(), PlanNode.Scan.class).stream()
            .map(PlanNode.Scan::scanId)
            .collect(Collectors.toSet());
    SkippableInputFinder finder = new SkippableInputFinder(fragments);
    return fragments.stream()
        .filter(
            fragment -> PlanNodes.containsMatch(fragment.root(), PlanNode.Join.class::isInstance))
        .map(
            fragment ->
                finder.findInputs(fragment.id(), statement.cancellation()::throwIfRequested))
        .flatMap(List::stream)
        .anyMatch(input -> scanIds.contains(input.requiredScan().scanId()));
  }

  /** A dropped table is released when the log reports it. */
  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge purge -> retainTables(purge.isUnaffectedTable());
      case Drop _ -> {}
    }
  }

  /**
   * Returns null unless hot rollups need the old rows of a short DELETE or UPDATE of {@code table}.
   */
  public @Nullable RowCapture planCapture(TableDefinition table, List<Fragment> fragments) {
    List<HotRollup> affected = hotRollups.listFilledRollups(table);
    return affected.isEmpty()
        ? null
        : RowCapture.tryCreate(fragments, affected.getFirst().table, runtime.clock().getNanos());
  }

  /**
   * Starts to give all coordinators what their hot rollups need to apply {@code write} without a
   * worker, should it commit.
   *
   * @param base the table that the write's statement read
   */
  public Preparation prepareWrite(
      TableState base, Change.WriteRows write, @Nullable CapturedRows captured) {
    return preparer.prepareWrite(base, write, captured);
  }

  long getHotEntryBytes() {
    return hotRollups.getRetainedBytes();
  }

  /** Drops all keys, entries and changed rows. Running queries and fetches add none afterward. */
  public void clear() {
    retainTables(_ -> false);
  }

  private void retainTables(LongPredicate isUnaffectedTable) {
    log.recordPurge(isUnaffectedTable);
    releaseClosedTables();
  }

  @Override
  public void close() {
    tasks.forEach(PeriodicTask::close);
    clear();
  }

  private void sweepTables() {
    long nowNanos = runtime.clock().getNanos();
    hotRollups.removeObsoleteRollups();
    hotRollups.evictExcessEntries();
    prepared.releaseExpired();
    log.closeTables(table -> table.isIdle(nowNanos));
    long closedCount = log.getClosedTableCount();
    if (releasedTableCount.getAndSet(closedCount) != closedCount) {
      releaseClosedTables();
    }
  }

  private void releaseClosedTables() {
    store.releaseClosedTables();
    fetcher.releaseClosedTables();
    hotRollups.releaseClosedTables();
    prepared.releaseClosedTables();
  }
}
