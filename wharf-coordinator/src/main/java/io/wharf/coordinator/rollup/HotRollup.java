package io.wharf.coordinator.rollup;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.rollup.RollupMessages;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.EvaluationContext;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A frequent aggregation, whose entries all coordinators keep current in the background. It also
 * groups by the columns that its queries compare with varying constants, so one entry serves all of
 * their values. Thread-safe.
 *
 * <p>Queries earn one credit for each partition that they read, and background scans spend them. So
 * those scans never read more than the queries would have read without the cache.
 */
final class HotRollup {
  /** Once queries have used one partition in this many, the others get entries too. */
  private static final int MAX_PARTITIONS_PER_USED_PARTITION = 4;

  /** Every write pays for a hot rollup, so one that is unused for this long is dropped. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** The cost of a partition whose entry a change has invalidated, and so may again. */
  private static final int RESCAN_CREDITS = 4;

  private static final int MAX_CREDITS_PER_PARTITION = 2 * RESCAN_CREDITS;

  /** The conjuncts of {@code base} lack the comparisons of {@code liftedColumns}. */
  record Key(RollupStore.Key base, List<Variable> liftedColumns) {
    static Key of(RollupStore.Key query, List<Variable> liftedColumns) {
      return new Key(
          query.withConjuncts(
              query.conjuncts().stream()
                  .filter(conjunct -> !isLifted(conjunct, liftedColumns))
                  .toList()),
          liftedColumns);
    }
  }

  /** The local uses that the other coordinators have yet to learn of. */
  record Uses(List<Partition> partitions, long readCount) {}

  final Key key;
  final TrackedTable table;
  final RollupPlan plan;

  @GuardedBy("this")
  private final Map<Partition, RollupStore.Entry> entries = new LinkedHashMap<>();

  /** In the order of their last use. */
  @GuardedBy("this")
  private final SequencedMap<Partition, Long> lastUseNanos = new LinkedHashMap<>();

  @GuardedBy("this")
  private final Set<Partition> scannedPartitions = new HashSet<>();

  @GuardedBy("this")
  private final Set<Partition> unannouncedPartitions = new LinkedHashSet<>();

  @GuardedBy("this")
  private long unannouncedReadCount;

  @GuardedBy("this")
  private long creditCount;

  HotRollup(Key key) {
    this.key = key;
    this.table = key.base().table();
    this.plan =
        RollupPlan.of((PlanNode.Aggregate) key.base().plan())
            .liftColumns(key.base().conjuncts(), key.liftedColumns());
  }

  /** Returns the column that {@code conjunct} compares with constants by = or IN, or else null. */
  static @Nullable Variable findLiftableColumn(Expression conjunct) {
    boolean isEquality =
        conjunct instanceof Expression.InList
            || (conjunct instanceof Expression.Comparison comparison
                && comparison.operator() == ComparisonOperator.EQUAL);
    List<Expression> operands =
        Expressions.getChildren(conjunct).stream()
            .filter(operand -> !(operand instanceof Expression.Constant))
            .toList();
    return isEquality
            && operands.size() == 1
            && operands.getFirst() instanceof Variable column
            && !column.type().hasUnequalEquivalents()
        ? column
        : null;
  }

  private static boolean isLifted(Expression conjunct, List<Variable> liftedColumns) {
    Variable column = findLiftableColumn(conjunct);
    return column != null && liftedColumns.contains(column);
  }

  boolean servesQuery(RollupStore.Key query) {
    return table.equals(query.table()) && Key.of(query, key.liftedColumns()).equals(key);
  }

  /** Returns what converts this rollup's states to those of a {@code query} that it serves. */
  UnaryOperator<GroupStates> createSelector(RollupStore.Key query) {
    return plan.createSelector(
        query.conjuncts().stream()
            .filter(conjunct -> isLifted(conjunct, key.liftedColumns()))
            .toList(),
        key.liftedColumns(),
        getEvaluationContext());
  }

  /** A cached plan does not read the time. */
  EvaluationContext getEvaluationContext() {
    EvaluationContext.Conventions conventions = key.base().conventions();
    return new EvaluationContext(conventions.timeZone(), conventions.dateOrder(), 0);
  }

  /** Returns whether the key's tables are those of the snapshot {@code sequence}. It may wait. */
  boolean isValidAt(long sequence, ChangeLog log) {
    return !table.isClosed()
        && table.equals(log.trackTable(table.definition.id(), sequence))
        && key.base().joinedVersions().equals(log.findJoinedVersions(plan, sequence));
  }

  /** Requires {@link #isValidAt} for {@code sequence}. */
  RollupMessages.Definition describeAt(long sequence) {
    RollupStore.Key base = key.base();
    return new RollupMessages.Definition(
        base.plan(), base.conjuncts(), key.liftedColumns(), base.conventions(), sequence);
  }

  synchronized void recordLocalUses(List<Partition> partitions, long useCount, long nowNanos) {
    recordUses(new Uses(partitions, useCount * partitions.size()), nowNanos);
    unannouncedPartitions.addAll(partitions);
    unannouncedReadCount += useCount * partitions.size();
  }

  synchronized void recordUses(Uses uses, long nowNanos) {
    uses.partitions().forEach(partition -> lastUseNanos.putLast(partition, nowNanos));
    creditCount =
        Math.min(
            creditCount + uses.readCount(),
            (long) MAX_CREDITS_PER_PARTITION * table.getPartitionCount());
  }

  synchronized Uses takeUnannouncedUses() {
    Uses uses = new Uses(List.copyOf(unannouncedPartitions), unannouncedReadCount);
    unannouncedPartitions.clear();
    unannouncedReadCount = 0;
    return uses;
  }

  /**
   * Returns the partitions that should have entries, the most recently used first, and drops the
   * entries of the others. It returns none once the rollup is idle.
   */
  synchronized Set<Partition> updateTargets(long nowNanos) {
    lastUseNanos.values().removeIf(nanos -> nowNanos - nanos >= ChangeLog.IDLE_TIMEOUT.toNanos());
    if (!lastUseNanos.isEmpty()
        && nowNanos - requireNonNull(lastUseNanos.lastEntry()).getValue()
            >= IDLE_TIMEOUT.toNanos()) {
      lastUseNanos.clear();
    }
    Set<Partition> targets = new LinkedHashSet<>(lastUseNanos.reversed().keySet());
    if (targets.size() * MAX_PARTITIONS_PER_USED_PARTITION >= table.getPartitionCount()) {
      targets.addAll(Objects.requireNonNullElse(table.listPartitions(), List.of()));
    }
    entries.keySet().retainAll(targets);
    targets.forEach(partition -> partition.recordMaintenance(nowNanos));
    table.retainFields(plan.listFields(), nowNanos);
    return targets;
  }

  synchronized List<Partition> listMissingPartitions(long nowNanos) {
    Set<Partition> missing = updateTargets(nowNanos);
    missing.removeAll(entries.keySet());
    return List.copyOf(missing);
  }

  /** Returns whether the credits pay for a scan of {@code partition}, and spends them if so. */
  synchronized boolean tryAcquireScan(Partition partition) {
    int cost = scannedPartitions.contains(partition) ? RESCAN_CREDITS : 1;
    if (cost > creditCount) {
      return false;
    }
    creditCount -= cost;
    scannedPartitions.add(partition);
    return true;
  }

  /** Removes the least recently used entries, until they amount to {@code bytes}. */
  synchronized void evictEntries(long bytes, long nowNanos) {
    long evictedBytes = 0;
    for (Partition partition : List.copyOf(updateTargets(nowNanos)).reversed()) {
      RollupStore.Entry entry = evictedBytes < bytes ? entries.remove(partition) : null;
      evictedBytes += entry == null ? 0 : entry.states().retainedBytes();
    }
  }

  long getRetainedBytes() {
    return summarizeStates(GroupStates::retainedBytes).getSum();
  }

  synchronized boolean hasEntries() {
    return !entries.isEmpty();
  }

  synchronized RollupStore.@Nullable Entry findEntry(Partition partition) {
    return entries.get(partition);
  }

  synchronized Map<Partition, RollupStore.Entry> copyEntries() {
    return new LinkedHashMap<>(entries);
  }

  /** Stores {@code entry}, unless a later one is cached. */
  synchronized void putEntry(Partition partition, RollupStore.Entry entry) {
    entries.merge(partition, entry, RollupStore.Entry::chooseLater);
  }

  /** Removes the entry of {@code partition}, unless it is later than {@code sequence}. */
  synchronized void removeEntry(Partition partition, long sequence) {
    entries.computeIfPresent(partition, (_, entry) -> entry.sequence() > sequence ? entry : null);
  }

  synchronized LongSummaryStatistics summarizeStates(ToLongFunction<GroupStates> figure) {
    return entries.values().stream()
        .map(RollupStore.Entry::states)
        .mapToLong(figure)
        .summaryStatistics();
  }
}
