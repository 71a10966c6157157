package io.wharf.coordinator.rollup;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.result.CachedAggregation;
import io.wharf.exec.result.GroupStates;
import io.wharf.exec.scan.ScanFilter;
import io.wharf.sql.plan.Exchange;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that one fragment of a query reads, by the key of their states.
 *
 * @param partitionCount of all keys together
 * @param filesPerPartition the average of the table
 */
record RollupSelection(
    Fragment fragment,
    RollupPlan plan,
    TrackedTable table,
    Map<RollupStore.Key, List<Partition>> partitionsByKey,
    int partitionCount,
    int filesPerPartition) {

  /** The coordinator builds the join tables that changed rows probe. */
  private static final int MAX_JOINED_ROW_COUNT = 2_000_000;

  /** The most bytes that workers may send for one partition of an admitted rollup. */
  private static final long MAX_SCAN_BYTES = 512 << 10;

  /** Returns null if the cache cannot serve {@code fragment} in the statement's snapshot. */
  static @Nullable RollupSelection tryCreate(
      Fragment fragment, RollupStatement statement, ChangeLog log) {
    RollupPlan plan = RollupPlan.tryCreate(fragment);
    if (plan == null
        || !FastPath.ROLLUP_CACHE.admits(countRows(plan.scan(), statement))
        || plan.listJoinedScans().stream()
            .anyMatch(scan -> countRows(scan, statement) > MAX_JOINED_ROW_COUNT)) {
      return null;
    }
    long tableId = plan.scan().tableId();
    long sequence = statement.snapshot().getSequence();
    TrackedTable table = log.trackTable(tableId, sequence);
    if (table == null || hasAmbiguousPartitions(table)) {
      return null;
    }
    List<Long> joinedVersions = log.findJoinedVersions(plan, sequence);
    Collection<Partition> partitions = table.listPartitions();
    if (partitions == null || joinedVersions == null) {
      return null;
    }
    ScanFilter filter = new ScanFilter(plan.scan(), Map.of());
    List<Partition> selected =
        partitions.stream().filter(partition -> filter.mayMatch(partition, 1)).toList();
    PlanNode shape = CachedAggregation.removeScanFilter(plan.aggregate(), plan.scan());
    Map<RollupStore.Key, List<Partition>> partitionsByKey = new HashMap<>();
    List<Expression> lastConjuncts = null;
    List<Partition> group = new ArrayList<>();
    for (Partition partition : selected) {
      List<Expression> conjuncts = filter.listUnprovenConjuncts(partition, 1);
      if (!conjuncts.equals(lastConjuncts)) {
        lastConjuncts = conjuncts;
        group =
            partitionsByKey.computeIfAbsent(
                new RollupStore.Key(
                    table, shape, conjuncts, joinedVersions, statement.conventions()),
                _ -> new ArrayList<>());
      }
      group.add(partition);
    }
    return !FastPath.ROLLUP_CACHE.recordUseIf(!selected.isEmpty())
        ? null
        : new RollupSelection(
            fragment,
            plan,
            table,
            partitionsByKey,
            selected.size(),
            Math.ceilDiv(
                requireNonNull(statement.snapshot().findTable(tableId)).getFileCount(),
                partitions.size()));
  }

  Exchange getExchange() {
    return ((Fragment.ToExchanges) fragment.destination()).exchanges().getFirst();
  }

  private static long countRows(PlanNode.Scan scan, RollupStatement statement) {
    return requireNonNull(statement.snapshot().findTable(scan.tableId())).getLiveRowCount();
  }

  /** Values such as 0 and -0 are one group, but may be the values of two partitions. */
  private static boolean hasAmbiguousPartitions(TrackedTable table) {
    return table.partitioning.fields.stream()
        .anyMatch(
            field -> table.definition.getField(field.fieldId()).type().hasUnequalEquivalents());
  }

  /**
   * Admits the keys for their next use, if the fragment's tasks output few {@code taskBytes}.
   * Unless it groups by partition, each task would output its groups once for each of its
   * partitions.
   */
  void offerKeys(RollupStore store, HotRollups hotRollups, LongSummaryStatistics taskBytes) {
    long scanBytes =
        plan.groupsByPartition(table)
            ? taskBytes.getSum() / partitionCount
            : taskBytes.getMax() * Math.min(taskBytes.getCount(), filesPerPartition);
    if (taskBytes.getCount() > 0 && scanBytes <= MAX_SCAN_BYTES) {
      partitionsByKey.keySet().stream()
          .filter(key -> !store.predictsRejection(key, scanBytes))
          .forEach(
              key -> {
                var _ = store.admitRollup(key, Math.max(1, scanBytes));
                hotRollups.recordUse(key, requireNonNull(partitionsByKey.get(key)));
              });
    }
  }

  /** Returns the hot rollup of each key that has one with entries. */
  Map<RollupStore.Key, HotRollup> findHotRollups(HotRollups hotRollups) {
    Map<RollupStore.Key, HotRollup> found = new HashMap<>();
    for (RollupStore.Key key : partitionsByKey.keySet()) {
      HotRollup rollup = hotRollups.findServingRollup(key);
      if (rollup != null && rollup.hasEntries()) {
        found.put(key, rollup);
      }
    }
    return found;
  }

  /**
   * Returns a slot for each partition, or none if one key is rejected, or if none is admitted or
   * hot.
   */
  List<RollupStore.Slot> listSlots(RollupStore store, Collection<HotRollup> hotRollups) {
    long scanBytes = 0;
    for (RollupStore.Key key : partitionsByKey.keySet()) {
      RollupStore.Rollup rollup = store.findRollup(key);
      if (rollup != null && rollup.isRejected) {
        return List.of();
      }
      scanBytes = Math.max(scanBytes, rollup == null ? 0 : rollup.scanBytes);
    }
    if (scanBytes == 0) {
      for (HotRollup rollup : hotRollups) {
        long entryBytes = rollup.summarizeStates(GroupStates::retainedBytes).getMax();
        scanBytes = Math.clamp(entryBytes * filesPerPartition, 1, MAX_SCAN_BYTES);
      }
    }
    List<RollupStore.Slot> slots = new ArrayList<>();
    if (scanBytes > 0) {
      for (Map.Entry<RollupStore.Key, List<Partition>> group : partitionsByKey.entrySet()) {
        RollupStore.Rollup rollup = store.admitRollup(group.getKey(), scanBytes);
        group.getValue().forEach(partition -> slots.add(new RollupStore.Slot(rollup, partition)));
      }
    }
    return slots;
  }
}
