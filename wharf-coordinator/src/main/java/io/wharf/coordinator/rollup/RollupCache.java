package io.wharf.coordinator.rollup;

import io.wharf.coordinator.commit.CommitService;
import io.wharf.coordinator.monitoring.Metrics;
import io.wharf.coordinator.scheduler.Scheduler;
import io.wharf.memory.ManagedCache;
import io.wharf.rpc.PeriodicTask;
import io.wharf.sql.plan.Fragment;
import io.wharf.vector.BatchSource;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** A coordinator's cache of the partial aggregates of partitions. Thread-safe. */
public final class RollupCache implements ManagedCache, AutoCloseable {
  /** Entries, and changed rows, may take one in this many bytes of the heap. */
  private static final int ENTRY_HEAP_RATIO = 16;

  private static final int CHANGE_HEAP_RATIO = 64;
  private static final long MAX_CHANGE_BYTES = 128 << 20;
  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);

  private final RollupStore store;
  private final ChangeFetcher fetcher;
  private final ChangeLog log;
  private final PeriodicTask sweep;
  private final AtomicLong releasedTableCount = new AtomicLong();
  private final LongAdder hitCount = new LongAdder();
  private final LongAdder missCount = new LongAdder();

  /** Starts following the log of {@code commits}. */
  public RollupCache(CommitService commits, Scheduler scheduler, Metrics metrics) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    store = new RollupStore(heapBytes / ENTRY_HEAP_RATIO);
    fetcher =
        new ChangeFetcher(
            new ChangeScanner(scheduler),
            Math.min(MAX_CHANGE_BYTES, heapBytes / CHANGE_HEAP_RATIO));
    log = new ChangeLog(fetcher);
    commits.addListener(log::recordEntry);
    log.start(commits::getLastKnownSnapshot);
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
        () -> store.getRetainedBytes() + fetcher.getRetainedBytes());
    metrics.addGauge(
        "wharf.rollup.fetches", "Running fetches of changed rows", fetcher::getRunningCount);
    sweep = PeriodicTask.start("rollup cache sweep", SWEEP_INTERVAL, this::sweepTables);
  }

  /** Finds the states of those of {@code fragments} that are cached, which may scan partitions. */
  public CachedQuery prepareQuery(List<Fragment> fragments, RollupStatement statement) {
    CachedQuery query = new CachedQuery(store, fragments, statement.inputs());
    for (Fragment fragment : fragments) {
      RollupSelection selection = RollupSelection.tryCreate(fragment, statement, log);
      if (selection == null) {
        continue;
      }
      List<RollupStore.Slot> slots = selection.listSlots(store);
      if (slots.isEmpty()) {
        query.addCandidate(selection);
        continue;
      }
      RollupLookup lookup = new RollupLookup(store, selection.plan(), slots, statement);
      BatchSource output = lookup.findOutput();
      (output != null && lookup.getCounts().scannedCount() == 0 ? hitCount : missCount).increment();
      if (output != null) {
        query.replaceFragment(selection.plan(), output, lookup.getCounts());
      }
    }
    return query;
  }

  /** A dropped table is released when the log reports it. */
  @Override
  public void invalidate(Invalidation invalidation) {
    switch (invalidation) {
      case Purge _ -> clear();
      case Drop _ -> {}
    }
  }

  /** Drops all keys, entries and changed rows. Running queries and fetches add none afterward. */
  public void clear() {
    log.closeTables(_ -> true);
    releaseClosedTables();
  }

  @Override
  public void close() {
    sweep.close();
    clear();
  }

  private void sweepTables() {
    long nowNanos = System.nanoTime();
    log.closeTables(table -> table.isIdle(nowNanos));
    long closedCount = log.getClosedTableCount();
    if (releasedTableCount.getAndSet(closedCount) != closedCount) {
      releaseClosedTables();
    }
  }

  private void releaseClosedTables() {
    store.releaseClosedTables();
    fetcher.releaseClosedTables();
  }
}
