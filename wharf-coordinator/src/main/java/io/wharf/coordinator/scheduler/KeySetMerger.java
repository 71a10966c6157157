package io.wharf.coordinator.scheduler;

import io.wharf.error.Completions;
import io.wharf.exec.scan.KeyRuns;
import io.wharf.exec.scan.KeySet;
import io.wharf.exec.scan.KeySetStore;
import io.wharf.memory.HeapBudget;
import io.wharf.memory.HeapShare;
import io.wharf.protocol.maintenance.MergeKeyRuns;
import io.wharf.protocol.task.StatementContext;
import io.wharf.sql.plan.Fragment;
import io.wharf.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;

/**
 * Computes the union of the key sets of a stage's tasks. Workers merge stored runs by key range, so
 * the coordinator holds only their directories.
 */
final class KeySetMerger {
  private static final int KEYS_PER_MERGE = 1 << 20;
  private static final int MIN_CONCURRENT_MERGES = 8;

  /**
   * A smaller union never waits. Dense keys take about 32 times their serialized size while they
   * are united.
   */
  private static final int SERIALIZED_BYTES_PER_PERMIT = 32 << 10;

  /** The unions of all statements share an eighth of the heap, and a larger one runs alone. */
  private static final int UNION_PERMIT_COUNT =
      (int) (HeapShare.KEY_SET_UNIONS.getBytes() / 32 / SERIALIZED_BYTES_PER_PERMIT);

  private static final Semaphore UNION_PERMITS = new Semaphore(UNION_PERMIT_COUNT, true);

  /**
   * A smaller union is read back, because its keys select files more exactly than its directory.
   */
  private static final int MAX_LOADED_KEYS = 1 << 16;

  private final Scheduler scheduler;
  private final ObjectStore store;
  private final StatementContext context;
  private final Cancellation cancellation;

  KeySetMerger(Scheduler scheduler, StatementContext context, Cancellation cancellation) {
    this.scheduler = scheduler;
    this.store = scheduler.getStore();
    this.context = context;
    this.cancellation = cancellation;
  }

  /** Returns the union of the serialized sets {@code parts} of {@code source}. */
  MergedKeySet merge(Fragment.DynamicFilterSource source, List<byte[]> parts) {
    KeySet keys =
        source.isStorable()
            ? mergeStorable(source.tableId(), parts.stream().map(KeySet::deserialize).toList())
            : uniteResident(parts);
    byte[] serialized =
        parts.size() == 1 && !source.isStorable() ? parts.getFirst() : keys.serializeForMessage();
    MergedKeySet merged = new MergedKeySet(keys, serialized, null);
    return source.isStorable()
        ? merged.storeIfLarge(store, source.tableId(), context.startSequence())
        : merged;
  }

  private KeySet uniteResident(List<byte[]> parts) {
    int permitCount =
        Math.clamp(
            parts.stream().mapToLong(part -> part.length).sum() / SERIALIZED_BYTES_PER_PERMIT,
            0,
            UNION_PERMIT_COUNT);
    if (permitCount > 0) {
      Completions.acquirePermits(UNION_PERMITS, permitCount, cancellation::throwIfRequested);
    }
    try (HeapBudget.Charge _ =
        HeapBudget.PROCESS.addBytes(32L * SERIALIZED_BYTES_PER_PERMIT * permitCount)) {
      return KeySet.unionSerialized(parts, HeapShare.MERGED_KEY_SET.getBytes());
    } finally {
      UNION_PERMITS.release(permitCount);
    }
  }

  private KeySet mergeStorable(long tableId, List<KeySet> parts) {
    List<KeySet> residentParts = parts.stream().filter(part -> !part.isStored()).toList();
    List<KeySet> runs = new ArrayList<>(parts.stream().filter(KeySet::isStored).toList());
    if (runs.isEmpty()) {
      return KeySet.union(residentParts);
    }
    if (!residentParts.stream().allMatch(KeySet::isEmpty)) {
      runs.add(
          new KeySetStore(store)
              .write(
                  KeySet.union(residentParts),
                  KeySetStore.MERGED_CHUNK_KEYS,
                  tableId,
                  context.startSequence()));
    }
    KeySet union = KeyRuns.unite(runs, KEYS_PER_MERGE, ranges -> mergeRanges(tableId, ranges));
    return union.getSize() > MAX_LOADED_KEYS
        ? union
        : new KeySetStore(store).mergeRange(List.of(union), Long.MIN_VALUE, Long.MAX_VALUE);
  }

  private List<KeySet> mergeRanges(long tableId, List<KeyRuns.Range> ranges) {
    int concurrency = Math.max(MIN_CONCURRENT_MERGES, scheduler.getWorkerCount());
    List<Future<KeySet>> merges = new ArrayList<>();
    for (KeyRuns.Range range : ranges) {
      int index = merges.size();
      if (index >= concurrency) {
        KeySet _ = cancellation.await(merges.get(index - concurrency));
      }
      merges.add(
          CompletableFuture.supplyAsync(
              () -> mergeRange(tableId, range, index), Thread::startVirtualThread));
    }
    return merges.stream().map(cancellation::await).toList();
  }

  private KeySet mergeRange(long tableId, KeyRuns.Range range, int rangeIndex) {
    List<byte[]> runs = range.runs().stream().map(KeySet::serialize).toList();
    // Consecutive shards are on different workers.
    long shard = (long) context.statementId().hashCode() + rangeIndex;
    MergeKeyRuns request = new MergeKeyRuns(context, tableId, runs, range.low(), range.high());
    return KeySet.deserialize(scheduler.callWithRetries(shard, request, cancellation));
  }
}
