package io.wharf.coordinator.scheduler;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.error.WharfException;
import io.wharf.exec.morsel.Priority;
import io.wharf.exec.scan.ScanService;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.protocol.task.StatementContext;
import io.wharf.schema.Bucketing;
import io.wharf.schema.Field;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.table.TableState;
import io.wharf.text.DateOrder;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Has the workers load the slices of one {@link SliceLayout}, in the background. A load is a scan
 * that discards its rows, whose tasks fetch and cache what they lack. Thread-safe.
 */
final class SliceLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(SliceLoader.class);

  /** Queries that lack no slice start a round at this interval. */
  private static final long ROUND_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long MIN_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Loads wait this long for a silent owner, because its return then costs a new layout. */
  private static final long OWNER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int MIN_LOGGED_SLICE_COUNT = 1000;

  /** A table in the snapshot {@code sequence}. */
  record TableVersion(TableState table, long sequence) {}

  final SliceLayout layout;
  private final Scheduler scheduler;
  private final DoubleSupplier budgetFraction;

  /** The newest version that a query has seen. It is held only while a round runs. */
  @GuardedBy("this")
  private @Nullable TableVersion version;

  @GuardedBy("this")
  private long newestSequence;

  @GuardedBy("this")
  private long roundEndNanos;

  @GuardedBy("this")
  private long backoffNanos;

  private volatile boolean closed;

  /** {@code budgetFraction} gives the part of the workers' budget that other layouts leave. */
  SliceLoader(SliceLayout layout, Scheduler scheduler, DoubleSupplier budgetFraction) {
    this.layout = layout;
    this.scheduler = scheduler;
    this.budgetFraction = budgetFraction;
    this.roundEndNanos = scheduler.getClock().getNanos();
  }

  /** Starts a round of loads if one is due. It is urgent if a query lacks slices. */
  synchronized void requestRound(TableVersion seen, boolean isUrgent) {
    if (seen.sequence() < newestSequence) {
      return;
    }
    newestSequence = seen.sequence();
    long idleNanos = scheduler.getClock().getNanos() - roundEndNanos;
    if (version != null) {
      version = seen;
    } else if (idleNanos >= Math.max(backoffNanos, isUrgent ? 0 : ROUND_INTERVAL_NANOS)) {
      version = seen;
      scheduler.getExecutor().execute(this::runRound);
    }
  }

  void close() {
    closed = true;
  }

  private void runRound() {
    boolean hasSucceeded = false;
    try {
      while (!closed && runNextLoad()) {}
      hasSucceeded = true;
    } catch (WharfException e) {
      LOGGER.info("cannot load bucket slices of table {}: {}", layout.tableId, e.getMessage());
    } finally {
      endRound(hasSucceeded);
    }
  }

  private synchronized void endRound(boolean hasSucceeded) {
    version = null;
    roundEndNanos = scheduler.getClock().getNanos();
    backoffNanos =
        hasSucceeded ? 0 : Math.clamp(2 * backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS);
  }

  private synchronized TableVersion getVersion() {
    return requireNonNull(version);
  }

  /** Returns false if nothing is to be loaded now. */
  private boolean runNextLoad() {
    TableVersion table = getVersion();
    // Earlier queries may have read a column under another definition.
    Set<Field> fields =
        table.table().getDefinition().fields().stream()
            .filter(layout.demand.getHotFields()::contains)
            .collect(Collectors.toUnmodifiableSet());
    NodeSelector nodes = scheduler.getNodes();
    long startNanos = scheduler.getClock().getNanos();
    List<Integer> absentBuckets =
        IntStream.range(0, layout.getBucketCount())
            .filter(bucket -> layout.isSkipped(0, bucket) || !layout.mayLoad(bucket, nodes))
            .boxed()
            .toList();
    if (!fields.contains(layout.key)
        || layout.isTooSkewed()
        || !absentBuckets.stream().allMatch(bucket -> maySkipOwner(bucket, startNanos))) {
      return false;
    }
    SliceLoadPlanner.Load load =
        new SliceLoadPlanner(
                layout, fields, nodes.getRouter(), scheduler.getMinWorkerCacheBytes(), startNanos)
            .planLoad(
                table.table().getFiles(), budgetFraction.getAsDouble(), !absentBuckets.isEmpty());
    if (load == null) {
      return false;
    }
    absentBuckets.forEach(layout::skipOwner);
    SlicedFiles files = new SlicedFiles(layout, load.files(), fields, load.copy(), startNanos);
    StatementContext context =
        scheduler.createContext(
            new EvaluationContext(ZoneOffset.UTC, DateOrder.UNSPECIFIED, 0),
            table.sequence(),
            load.urgent() ? Priority.INTERACTIVE : Priority.BACKGROUND,
            false);
    List<ScanStatistics> statistics =
        scheduler.loadSlices(
            createFragment(fields), files, context, new Cancellation(Duration.ZERO));
    if (absentBuckets.isEmpty()) {
      layout.recordSizes(fields, files.rowCount, statistics);
    }
    layout.addRecords(load.copy(), load.files(), fields, startNanos);
    long fetchedCount = statistics.stream().mapToLong(ScanStatistics::fetchedSliceCount).sum();
    LOGGER
        .atLevel(fetchedCount >= MIN_LOGGED_SLICE_COUNT ? Level.INFO : Level.DEBUG)
        .log(
            "loaded copy {} of the bucket slices of {} files of table {} in {} ms: {} fetches, {}% of the budget",
            load.copy(),
            load.files().size(),
            layout.tableId,
            TimeUnit.NANOSECONDS.toMillis(scheduler.getClock().getNanos() - startNanos),
            fetchedCount,
            Math.round(100 * layout.usedFraction));
    return true;
  }

  /** Loads go on without the first owner of {@code bucket} only while the second can serve it. */
  private boolean maySkipOwner(int bucket, long nowNanos) {
    NodeSelector nodes = scheduler.getNodes();
    return layout.hasLoaded()
        && layout.isUsable(1, bucket, nodes)
        && (layout.isSkipped(0, bucket)
            || layout.isOwnerLost(bucket, nodes, nowNanos - OWNER_TIMEOUT_NANOS));
  }

  /** The order of the fields is the same on all coordinators, so that holders share their pages. */
  private Fragment createFragment(Set<Field> fields) {
    List<Field> sortedFields = fields.stream().sorted(Comparator.comparingInt(Field::id)).toList();
    PlanNode.Scan scan = ScanService.createPlainScan(sortedFields);
    PlanNode.ScanBuckets buckets =
        new PlanNode.ScanBuckets(
            scan.outputs().get(sortedFields.indexOf(layout.key)),
            new Bucketing(layout.key.id(), layout.getBucketCount(), Map.of()),
            /* isResidual= */ false,
            /* isSliced= */ true);
    return new Fragment(
        0,
        scan.withOutputs(List.of()).withBuckets(buckets),
        Fragment.Distribution.SOURCE,
        Fragment.ToExchanges.ROW_COUNT);
  }
}
