package io.wharf.coordinator.scheduler;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.cache.ObjectVersion;
import io.wharf.exec.cache.StoreReader;
import io.wharf.exec.scan.IndexProbe;
import io.wharf.exec.scan.KeySet;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.plan.PlanNode;
import io.wharf.statistics.Domain;
import io.wharf.storage.file.FileVersion;
import io.wharf.storage.index.SpanningIndex;
import io.wharf.storage.index.SpanningIndexReader;
import io.wharf.table.TableState;
import io.wharf.tuning.FastPath;
import io.wharf.tuning.RoundTripCounter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the files of a scan, narrowed by their statistics and by the table's spanning indexes.
 * Thread-safe.
 *
 * <p>Invariant: a file is omitted on an index's word only if all probes of that index succeeded. So
 * an index that is slow, missing or corrupt costs time, but no row.
 */
public final class FileFinder {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileFinder.class);

  private static final int MAX_CONCURRENT_PROBES = 256;

  /** Workers may still have the files in their caches while the store does not answer. */
  private static final Duration MIN_PROBE_TIMEOUT = Duration.ofSeconds(1);

  /** About the cost of scanning a file instead, so that a timeout does not add to an overload. */
  private static final Duration PROBE_TIMEOUT_PER_FILE = Duration.ofNanos(100_000);

  /**
   * A probe that has timed out keeps its request to the store, and its retries. With this many, an
   * index gets no further one, which would add to the overload and time out too.
   */
  private static final int MAX_OVERDUE_PROBE_COUNT = 4;

  private static final Duration CORRUPTION_RETENTION = Duration.ofHours(1);

  private record Probe(SpanningIndex index, long hash) {}

  /** {@code fileCount} is the number of files that the probes may exclude. */
  private record Lookup(List<Probe> probes, int fileCount) {
    static final Lookup NONE = new Lookup(List.of(), 0);
  }

  private record RunningProbe(SpanningIndex index, Future<List<Long>> fileIds) {}

  private final StoreReader store;
  private final IndexPrefetcher prefetcher;
  private final Cache<Long, Boolean> corruptIndexIds =
      Caffeine.newBuilder().expireAfterWrite(CORRUPTION_RETENTION).executor(Runnable::run).build();

  /** By index id, the probes that have timed out and still run. */
  private final Map<Long, Integer> overdueProbeCounts = new ConcurrentHashMap<>();

  public FileFinder(StoreReader store) {
    this.store = store;
    this.prefetcher = new IndexPrefetcher(store::fillDiskCache, store::getDiskCacheBytes);
  }

  /** Returns a superset of the files that hold rows of {@code scan} with its {@code keySets}. */
  public List<FileVersion> listFiles(
      TableState table,
      PlanNode.Scan scan,
      Map<Integer, KeySet> keySets,
      Cancellation cancellation) {
    Map<Integer, Domain> domains = extractDomains(scan, keySets);
    Lookup lookup = planLookup(table, scan, keySets, domains);
    List<Probe> probes = lookup.probes();
    if (probes.isEmpty()) {
      return table.prune(domains);
    }
    store.recordScan();
    Set<Long> probedIndexIds = new HashSet<>();
    for (Probe probe : probes) {
      probedIndexIds.add(probe.index().id());
      prefetcher.recordProbe(probe.index(), table.getSpanningIndexes());
    }
    Set<Long> candidateFileIds = new HashSet<>();
    Duration timeout =
        MIN_PROBE_TIMEOUT.plus(PROBE_TIMEOUT_PER_FILE.multipliedBy(lookup.fileCount()));
    for (int start = 0; start < probes.size(); start += MAX_CONCURRENT_PROBES) {

      List<RunningProbe> running =
          probes.subList(start, Math.min(probes.size(), start + MAX_CONCURRENT_PROBES)).stream()
              .filter(probe -> probedIndexIds.contains(probe.index().id()))
              .map(probe -> startProbe(probe, timeout))
              .toList();

      for (RunningProbe probe : running) {
        try {
          candidateFileIds.addAll(cancellation.await(probe.fileIds()));
        } catch (WharfException e) {
          cancellation.throwIfRequested();
          if (probedIndexIds.remove(probe.index().id())) {
            recordFailure(table, probe.index(), e);
          }
        }
      }
    }
    return table.pruneByIndexes(domains, probedIndexIds, candidateFileIds);
  }

  /** Returns the domains of {@code scan} by field id, with those of its {@code keySets}. */
  public static Map<Integer, Domain> extractDomains(
      PlanNode.Scan scan, Map<Integer, KeySet> keySets) {
    Map<Integer, Domain> domains = new HashMap<>(DomainExtractor.extract(scan));
    for (PlanNode.DynamicFilter filter : scan.dynamicFilters()) {
      KeySet keys = keySets.get(filter.filterId());
      for (PlanNode.ScanColumn column : scan.columns()) {
        int keyIndex = filter.keys().indexOf(column.variable());
        if (keys != null && keyIndex >= 0 && column.field().hasFileStatistics()) {
          // The keys have the column's representation, but their type may have another bucket hash.
          domains.computeIfAbsent(
              column.field().id(),
              _ -> new Domain(column.field().type(), keys.getDomain(keyIndex).ranges(), false));
        }
      }
    }
    return domains;
  }

  /** Returns whether a recent read found a part of {@code index} missing or corrupt. */
  public boolean isCorrupt(SpanningIndex index) {
    return corruptIndexIds.getIfPresent(index.id()) != null;
  }

  /** Returns whether {@code failure} of a read of an index would recur. */
  public static boolean indicatesCorruption(WharfException failure) {
    SqlState state = failure.getSqlState();
    return state == SqlState.DATA_CORRUPTED || state == SqlState.UNDEFINED_FILE;
  }

  private Lookup planLookup(
      TableState table,
      PlanNode.Scan scan,
      Map<Integer, KeySet> keySets,
      Map<Integer, Domain> domains) {
    List<Integer> fieldIds = table.getDefinition().indexFieldIds();
    if (table.getSpanningIndexes().isEmpty() || fieldIds.stream().noneMatch(domains::containsKey)) {
      return Lookup.NONE;
    }
    IndexProbe keys =
        IndexProbe.listProbes(scan, keySets).stream()
            .filter(probe -> fieldIds.contains(probe.fieldId()))
            .findFirst()
            .orElse(null);
    if (keys == null) {
      return Lookup.NONE;
    }
    Map<Long, Integer> fileCounts = table.countCoveredFiles(domains);
    List<Probe> probes = new ArrayList<>();
    for (SpanningIndex index : table.getSpanningIndexes()) {
      if (index.fieldIds().contains(keys.fieldId())
          && !isCorrupt(index)
          && overdueProbeCounts.getOrDefault(index.id(), 0) < MAX_OVERDUE_PROBE_COUNT
          && FastPath.SPANNING_INDEX.tryUse(
              (double) fileCounts.getOrDefault(index.id(), 0) / keys.keys().length)) {
        for (long key : keys.keys()) {
          probes.add(new Probe(index, SpanningIndex.hashKey(keys.fieldId(), key)));
        }
      }
    }
    return new Lookup(probes, fileCounts.values().stream().mapToInt(Integer::intValue).sum());
  }

  private RunningProbe startProbe(Probe probe, Duration timeout) {
    RoundTripCounter roundTrips = RoundTripCounter.getCurrent();
    CompletableFuture<List<Long>> read =
        CompletableFuture.supplyAsync(
            () -> roundTrips.bindAndCall(() -> readFileIds(probe)), Thread::startVirtualThread);
    return new RunningProbe(
        probe.index(),
        read.copy()
            .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS)
            .whenComplete((_, _) -> countWhileRunning(probe.index().id(), read)));
  }

  private void countWhileRunning(long indexId, CompletableFuture<List<Long>> read) {
    if (!read.isDone()) {
      overdueProbeCounts.merge(indexId, 1, Integer::sum);
      var _ =
          read.whenComplete(
              (_, _) ->
                  overdueProbeCounts.computeIfPresent(
                      indexId, (_, count) -> count > 1 ? count - 1 : null));
    }
  }

  private List<Long> readFileIds(Probe probe) {
    List<Long> fileIds = new ArrayList<>();
    try {
      new SpanningIndexReader(
              part ->
                  store.open(
                      new ObjectVersion(part.objectName(), probe.index().id(), part.byteSize()),
                      false,
                      new LongAdder()),
              probe.index())
          .readEntries(
              probe.hash(),
              probe.hash() + 1,
              (_, ordinal) -> fileIds.add(probe.index().fileIds()[ordinal]));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return fileIds;
  }

  private void recordFailure(TableState table, SpanningIndex index, WharfException failure) {
    if (indicatesCorruption(failure)) {
      corruptIndexIds.put(index.id(), true);
    }
    LOGGER.warn(
        "scanning the files of spanning index {} of table {}, because a probe failed: {}",
        index.id(),
        table.getDefinition().name(),
        failure.getMessage());
  }
}
