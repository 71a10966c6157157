package io.wharf.exec.result;

import io.wharf.exec.cache.ByteBoundedCache;
import io.wharf.exec.cache.PlanKeys;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.file.DataFile;
import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.FileVersion;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The cache entries of one pipeline, and the record of its use that decides whether it gets more.
 * Thread-safe.
 *
 * <p>A pipeline usually gets entries from its second use on, so one whose parameters never repeat
 * costs only this object. It leaves the cache once most of its rows were in files with too many
 * groups.
 */
final class CachedPipeline {
  /**
   * Everything besides a file's live rows that determines its states.
   *
   * @param plan the aggregation and its input, without the filter of the scan
   * @param conjuncts those of the scan's filter that the file's statistics do not prove
   */
  record Key(
      PlanNode plan,
      List<Expression> conjuncts,
      List<Long> joinTableIds,
      EvaluationContext.Conventions conventions)
      implements ByteBoundedCache.Key<CachedPipeline> {
    @Override
    public boolean belongsToTables(LongPredicate filter) {
      return PlanKeys.scansOnly(plan, filter);
    }

    @Override
    public Class<CachedPipeline> getValueClass() {
      return CachedPipeline.class;
    }

    @Override
    public long computeRetainedBytes(CachedPipeline pipeline) {
      return PlanKeys.estimateBytes(plan) + PlanKeys.estimateBytes(conjuncts);
    }
  }

  /**
   * The states of the rows of a file that are not in {@code deleted}.
   *
   * @param states null if they were too large, so that they are not built again
   */
  record Entry(DeletionVector deleted, @Nullable GroupStates states) {}

  private record EntryKey(CachedPipeline pipeline, long fileId)
      implements ByteBoundedCache.Key<Entry> {
    @Override
    public boolean belongsToTables(LongPredicate filter) {
      return pipeline.tableIds.stream().allMatch(filter::test);
    }

    @Override
    public Class<Entry> getValueClass() {
      return Entry.class;
    }

    @Override
    public long computeRetainedBytes(Entry entry) {
      GroupStates states = entry.states();
      return (states == null ? 0 : states.retainedBytes())
          + entry.deleted().inlinePositions().getLongSizeInBytes();
    }
  }

  private final ByteBoundedCache cache;
  private final List<Long> tableIds;
  private final AtomicLong useCount = new AtomicLong();

  /** The rows of the files whose states were cached, minus those of the rejected files. */
  private final AtomicLong admissionBalance = new AtomicLong();

  private CachedPipeline(ByteBoundedCache cache, PlanNode plan) {
    this.tableIds =
        PlanNodes.collect(plan, PlanNode.Scan.class).stream().map(PlanNode.Scan::tableId).toList();
    this.cache = cache;
  }

  /** Returns the pipeline of {@code key}, and counts one use of it. */
  static CachedPipeline acquire(ByteBoundedCache cache, Key key, boolean admitsFirstUse) {
    CachedPipeline pipeline = cache.get(key, () -> new CachedPipeline(cache, key.plan()));
    pipeline.useCount.addAndGet(admitsFirstUse ? 2 : 1);
    return pipeline;
  }

  boolean usesEntries() {
    return useCount.get() > 1 && admissionBalance.get() >= 0;
  }

  /** Returns null if no version of {@code file} has an entry. */
  @Nullable Entry findEntry(DataFile file) {
    return cache.find(new EntryKey(this, file.id()));
  }

  /** Stores the states of {@code version}, unless those of a later version are cached. */
  void putEntry(FileVersion version, @Nullable GroupStates states) {
    cache.merge(
        new EntryKey(this, version.file().id()),
        new Entry(version.deleted(), states),
        (cached, added) ->
            cached.deleted().cardinality() > added.deleted().cardinality() ? cached : added);
  }

  /** Stores newly built states, or records that they were too large if {@code states} is null. */
  void admitEntry(FileVersion version, @Nullable GroupStates states) {
    admissionBalance.addAndGet(
        states != null ? version.file().rowCount() : -version.file().rowCount());
    putEntry(version, states);
  }
}
