package io.wharf.exec.join;

import io.wharf.exec.cache.ByteBoundedCache;
import io.wharf.exec.cache.DataCache;
import io.wharf.exec.cache.PlanKeys;
import io.wharf.exec.morsel.PurgeFence;
import io.wharf.exec.operator.RowOperators;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.scan.TableScan;
import io.wharf.sql.optimizer.PlanCopier;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.storage.file.FileVersion;
import io.wharf.tuning.FastPath;
import io.wharf.vector.BatchSink;
import io.wharf.vector.BatchSource;
import io.wharf.vector.BatchSplitter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cache slot of a join table that is built from one replicated scan.
 *
 * <p>Invariant: an entry serves only a scan of exactly the file versions that it was built from. A
 * build from other versions replaces it, so a table that changes leaves no stale entries.
 */
public final class CachedBuild {
  /** A table may take at most one in this many bytes of a statement's memory. */
  private static final int MAX_SHARE_RATIO = 2;

  private static final AtomicLong NEXT_TABLE_ID = new AtomicLong();

  /**
   * Equal for the joins of all statements that index the same columns of the same rows.
   *
   * @param plan the canonical form of the build columns, which begin with the keys
   * @param nullsEqual one for each key
   */
  private record Key(
      PlanNode plan,
      List<Boolean> nullsEqual,
      EvaluationContext.Conventions conventions,
      boolean isPacked)
      implements ByteBoundedCache.Key<Entry> {
    Key toPacked() {
      return new Key(plan, nullsEqual, conventions, true);
    }

    @Override
    public boolean belongsToTables(LongPredicate filter) {
      return PlanKeys.scansOnly(plan, filter);
    }

    @Override
    public Class<Entry> getValueClass() {
      return Entry.class;
    }

    @Override
    public long computeRetainedBytes(Entry entry) {
      return PlanKeys.estimateBytes(plan) + entry.retainedBytes();
    }
  }

  /**
   * Lets concurrent tasks share one attempt to pack a table, and remembers whether it succeeded.
   */
  private record PackingKey(Key table, List<Version> versions)
      implements ByteBoundedCache.Key<Boolean> {
    private static final long BYTES_PER_VERSION = 32;

    @Override
    public boolean belongsToTables(LongPredicate filter) {
      return table.belongsToTables(filter);
    }

    @Override
    public Class<Boolean> getValueClass() {
      return Boolean.class;
    }

    @Override
    public long computeRetainedBytes(Boolean isPackable) {
      return PlanKeys.estimateBytes(table.plan()) + BYTES_PER_VERSION * versions.size();
    }
  }

  private record Version(long fileId, int deletedCount) {}

  private record Entry(long tableId, List<Version> versions, JoinTable table, long retainedBytes) {}

  /**
   * A join whose table is cached.
   *
   * @param tableId identifies the contents of the table on this node
   * @param operator puts a probe in front of a sink
   */
  public record Probe(long tableId, UnaryOperator<BatchSink> operator) {}

  private final TableScan scan;
  private final PlanNode input;
  private final ByteBoundedCache cache;
  private final Key key;
  private final List<Version> versions;
  private final boolean mayBePackable;
  private final long startNanos = System.nanoTime();

  private CachedBuild(
      TableScan scan, PlanNode input, Key key, List<Version> versions, JoinLayout layout) {
    this.scan = scan;
    this.input = input;
    // Filters may have new constants in each query, and must not displace the columns.
    this.cache =
        Plans.findWholeScan(input) != null ? scan.getJoinTableCache() : scan.getResultCache();
    this.key = key;
    this.versions = versions;
    this.mayBePackable = PackedTableBuilder.isApplicable(layout, countScannedRows());
  }

  /** Returns null if the build side of {@code node} cannot be cached. */
  static @Nullable CachedBuild tryCreate(
      TaskRuntime runtime, PlanNode.Join node, JoinLayout layout) {
    PlanNode leaf = node.right();
    while (RowOperators.isRowOperator(leaf)) {
      leaf = PlanNodes.getChildren(leaf).getFirst();
    }
    if (!(leaf instanceof PlanNode.Scan scanNode
        && scanNode.replicated()
        && FastPath.JOIN_TABLE_CACHE.isEnabled()
        && PlanKeys.isReproducible(node.right())
        && runtime.openScan(scanNode) instanceof TableScan scan)) {
      return null;
    }
    List<Version> versions = new ArrayList<>();
    for (FileVersion version : scan.getFiles()) {
      if (!version.committed()) {
        return null;
      }
      versions.add(new Version(version.file().id(), version.deleted().cardinality()));
    }
    EvaluationContext.Conventions conventions =
        runtime.getContext().getEvaluationContext().getConventions();
    return new CachedBuild(
        scan,
        node.right(),
        new Key(
            PlanCopier.canonicalizePlan(Plans.selectColumns(node.right(), layout.buildColumns)),
            node.keys().stream().map(PlanNode.JoinKey::nullsEqual).toList(),
            conventions,
            false),
        versions,
        layout);
  }

  /**
   * Returns null unless the table of {@code node} is cached and each probe row is joined
   * independently of the others.
   */
  public static @Nullable Probe findProbe(TaskRuntime runtime, PlanNode.Join node) {
    JoinLayout layout = new JoinLayout(node);
    CachedBuild build = layout.tracksBuildMatches() ? null : tryCreate(runtime, node, layout);
    // A range index belongs to one execution of the join.
    Entry entry = build == null || RangeCondition.find(layout) != null ? null : build.findEntry();
    return entry == null
        ? null
        : new Probe(
            entry.tableId(),
            sink ->
                new ProbeSink(runtime, layout, entry.table(), new boolean[0], null, null, sink));
  }

  /**
   * Returns an action that tries to pack and cache the table of {@code node}, or null unless that
   * is large, may be packable and is not cached yet.
   */
  public static @Nullable Runnable findLargePacking(TaskRuntime runtime, PlanNode.Join node) {
    JoinLayout layout = new JoinLayout(node);
    CachedBuild build = tryCreate(runtime, node, layout);
    return build != null
            && build.mayBePackable
            && FastPath.SPARSE_JOIN_TABLE.admits(build.countScannedRows())
            && build.findEntry() == null
        ? () -> build.tryPackTable(runtime, layout)
        : null;
  }

  /** Returns null if no table of the scan's file versions is cached. */
  @Nullable JoinTable findTable() {
    Entry entry = findEntry();
    if (entry == null) {
      return null;
    }
    FastPath.JOIN_TABLE_CACHE.recordUse();
    return entry.table();
  }

  boolean mayBePackable() {
    return mayBePackable;
  }

  /** Builds and caches a packed table on this thread, or returns null if the rows allow none. */
  @Nullable JoinTable tryPackTable(TaskRuntime runtime, JoinLayout layout) {
    AtomicReference<@Nullable JoinTable> ownTable = new AtomicReference<>();
    boolean isPackable =
        scan.getResultCache()
            .get(
                new PackingKey(key, versions),
                () -> {
                  ownTable.set(packTable(runtime, layout));
                  return ownTable.get() != null;
                });
    if (!isPackable || ownTable.get() != null) {
      return ownTable.get();
    }
    JoinTable sharedTable = findTable();
    return sharedTable != null ? sharedTable : packTable(runtime, layout);
  }

  private @Nullable JoinTable packTable(TaskRuntime runtime, JoinLayout layout) {
    PlanNode.ScanColumn keyColumn = Plans.findScanColumn(input, layout.buildColumns.getFirst());
    PackedTableBuilder builder =
        new PackedTableBuilder(
            layout,
            countScannedRows(),
            keyColumn == null ? null : scan.findBounds(keyColumn.field()),
            runtime.getContext().getMemoryPool().getLimitBytes() / MAX_SHARE_RATIO);
    BatchSink operators =
        prependOperators(
            input,
            batch -> {
              runtime.checkpoint();
              return builder.accept(batch.selectColumns(layout.buildInputIndexes));
            },
            runtime);
    List<FileVersion> files = new ArrayList<>(scan.getFiles());
    // All workers build at once. Each starts at another file, so that no object is hot in the
    // store.
    Collections.rotate(files, runtime.getContext().getTaskIndex());
    BatchSource rows = scan.selectMorsels(scan.planMorsels(files));
    BatchSource.Reader reader = rows.openReader();
    for (int morsel = 0;
        morsel < rows.getMorselCount()
            && reader.read(morsel, batch -> BatchSplitter.emitSlices(batch, operators));
        morsel++) {
      runtime.checkpoint();
    }
    JoinTable table = builder.build();
    if (table != null && findEntry() == null) {
      FastPath.PACKED_JOIN_TABLE.recordUse();
      scan.getJoinTableCache()
          .put(
              key.toPacked(),
              new Entry(
                  NEXT_TABLE_ID.incrementAndGet(), versions, table, table.computeRetainedBytes()));
    }
    return table;
  }

  private static BatchSink prependOperators(PlanNode node, BatchSink sink, TaskRuntime runtime) {
    return node instanceof PlanNode.Scan
        ? sink
        : prependOperators(
            PlanNodes.getChildren(node).getFirst(),
            RowOperators.compile(node, runtime.getContext().getEvaluationContext()).apply(sink),
            runtime);
  }

  private long countScannedRows() {
    return scan.getFiles().stream().mapToLong(version -> version.file().rowCount()).sum();
  }

  /** Caches {@code table} unless it is too large. */
  void offerTable(JoinTable table) {
    long bytes = table.computeRetainedBytes();
    // Replacing an equal table would change its id, and orphan the partial results that name it.
    if (bytes <= cache.getMaxBytes() / DataCache.MAX_JOIN_TABLE_RATIO && findEntry() == null) {
      Entry entry = new Entry(NEXT_TABLE_ID.incrementAndGet(), versions, table, bytes);
      // No driver runs this step.
      PurgeFence.runInTask(startNanos, () -> cache.put(key, entry));
    }
  }

  private @Nullable Entry findEntry() {
    Entry entry = findCurrentEntry(cache, key);
    // A packed table has no key values, so it serves only a join that reads none.
    return entry == null && mayBePackable
        ? findCurrentEntry(scan.getJoinTableCache(), key.toPacked())
        : entry;
  }

  private @Nullable Entry findCurrentEntry(ByteBoundedCache tables, Key tableKey) {
    Entry entry = tables.find(tableKey);
    return entry != null && entry.versions().equals(versions) ? entry : null;
  }
}
