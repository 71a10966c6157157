package io.wharf.coordinator.rollup;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.result.GroupStates;
import io.wharf.protocol.rollup.RollupMessages;
import io.wharf.rpc.Acknowledgement;
import io.wharf.rpc.Clock;
import io.wharf.schema.TableDefinition;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The hot rollups of a coordinator, and the use counts that make a plan hot. Thread-safe. */
final class HotRollups {
  /** Each costs a large write two scans of its changed rows. */
  private static final int MAX_ROLLUP_COUNT = 32;

  /** The uses with which the partitions of a new rollup are credited. */
  private static final int INITIAL_USE_COUNT = 16;

  private static final Duration COUNTING_PERIOD = Duration.ofMinutes(2);

  /** Filling leaves one in this many bytes for the growth of entries. */
  private static final int HEADROOM_RATIO = 8;

  private static final int MAX_KEY_COUNT = 256;
  private static final long MAX_KEY_BYTES = 64 << 10;

  /** The recent queries that differ only in the constants of their liftable conjuncts. */
  private static final class QueryFamily {
    private final List<Expression> firstConjuncts;

    @GuardedBy("this")
    private final Set<Variable> varyingColumns = new HashSet<>();

    @GuardedBy("this")
    private final Map<Partition, Integer> unservedCounts = new HashMap<>();

    QueryFamily(List<Expression> firstConjuncts) {
      this.firstConjuncts = firstConjuncts;
    }

    /** Returns the columns whose constants have varied if a new rollup is due, and else null. */
    synchronized @Nullable List<Variable> recordUse(
        List<Expression> conjuncts, List<Partition> unservedPartitions) {
      varyingColumns.addAll(
          listLiftableColumns(
              conjuncts.stream().filter(conjunct -> !firstConjuncts.contains(conjunct)).toList()));
      int useCount = 0;
      for (Partition partition : unservedPartitions) {
        useCount = Math.max(useCount, unservedCounts.merge(partition, 1, Integer::sum));
      }
      if (!FastPath.HOT_ROLLUP.admits(useCount)) {
        return null;
      }
      unservedCounts.clear();
      List<Variable> columns = new ArrayList<>(listLiftableColumns(conjuncts));
      columns.retainAll(varyingColumns);
      return columns;
    }
  }

  private final ChangeLog log;
  private final Clock clock;
  private final long maxBytes;
  private final List<HotRollup> rollups = new CopyOnWriteArrayList<>();
  private final Cache<HotRollup.Key, QueryFamily> families;
  private final Cache<HotRollup.Key, Boolean> rejectedKeys;

  HotRollups(ChangeLog log, Clock clock, long maxBytes) {
    this.maxBytes = maxBytes;
    this.log = log;
    this.clock = clock;
    this.families = createCache(clock, COUNTING_PERIOD);
    this.rejectedKeys = createCache(clock, ChangeLog.IDLE_TIMEOUT);
  }

  private static <V> Cache<HotRollup.Key, V> createCache(Clock clock, Duration retention) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .ticker(clock::getNanos)
        .maximumSize(MAX_KEY_COUNT)
        .expireAfterWrite(retention)
        .build();
  }

  List<HotRollup> listRollups() {
    return List.copyOf(rollups);
  }

  /** Returns the rollups of {@code table} that have entries. */
  List<HotRollup> listFilledRollups(TableDefinition table) {
    return rollups.stream()
        .filter(
            rollup ->
                rollup.table.definition.equals(table)
                    && !rollup.table.isClosed()
                    && rollup.hasEntries())
        .toList();
  }

  /** Returns the rollup with the most lifted columns that serves {@code query}, or null. */
  @Nullable HotRollup findServingRollup(RollupStore.Key query) {
    return rollups.stream()
        .filter(rollup -> rollup.servesQuery(query))
        .max(Comparator.comparingInt(rollup -> rollup.key.liftedColumns().size()))
        .orElse(null);
  }

  /** Counts a {@code query} whose states are small. */
  void recordUse(RollupStore.Key query, List<Partition> partitions) {
    if (query.estimateBytes() > MAX_KEY_BYTES) {
      return;
    }
    HotRollup serving = findServingRollup(query);
    List<Variable> liftedColumns =
        families
            .get(
                HotRollup.Key.of(query, listLiftableColumns(query.conjuncts())),
                _ -> new QueryFamily(query.conjuncts()))
            .recordUse(query.conjuncts(), serving == null ? partitions : List.of());

    if (serving != null) {
      FastPath.HOT_ROLLUP.recordUse();
      serving.recordLocalUses(partitions, 1, clock.getNanos());
    } else if (liftedColumns != null) {
      addRollup(
          HotRollup.Key.of(query, liftedColumns),
          rollup -> rollup.recordLocalUses(partitions, INITIAL_USE_COUNT, clock.getNanos()));
    }
    if (query.table().isClosed()) {
      releaseClosedTables();
    }
  }

  Acknowledgement handleAnnouncement(RollupMessages.AnnounceRollupUse announcement) {
    HotRollup.Key key = resolveKey(announcement.definition());
    if (key != null) {
      TrackedTable table = key.base().table();
      HotRollup.Uses uses =
          new HotRollup.Uses(
              table.findPartitions(announcement.partitions()), announcement.readCount());
      table.retainFields(announcement.fields(), clock.getNanos());
      addRollup(key, rollup -> rollup.recordUses(uses, clock.getNanos()));
    }
    return Acknowledgement.INSTANCE;
  }

  /** Returns null if one of the tables has changed too much since. It may wait for the log. */
  HotRollup.@Nullable Key resolveKey(RollupMessages.Definition definition) {
    RollupPlan plan = RollupPlan.of((PlanNode.Aggregate) definition.plan());
    TrackedTable table = log.trackTableOfPeer(plan.scan().tableId(), definition.sequence());
    List<Long> joinedVersions = log.findJoinedVersions(plan, definition.sequence());
    return table == null || joinedVersions == null
        ? null
        : new HotRollup.Key(
            new RollupStore.Key(
                table,
                definition.plan(),
                definition.conjuncts(),
                joinedVersions,
                definition.conventions()),
            definition.liftedColumns());
  }

  @Nullable HotRollup findRollup(HotRollup.@Nullable Key key) {
    return rollups.stream().filter(rollup -> rollup.key.equals(key)).findFirst().orElse(null);
  }

  boolean isRejected(HotRollup.Key key) {
    return rejectedKeys.getIfPresent(key) != null;
  }

  /** Drops a rollup whose states are too large, or whose plan fails on some row. */
  void rejectRollup(HotRollup rollup) {
    rejectedKeys.put(rollup.key, true);
    rollups.remove(rollup);
    releaseClosedTables();
  }

  /** Drops the rollups that are idle, or one of whose tables has changed too much. */
  void removeObsoleteRollups() {
    long sequence = log.getSnapshot().getSequence();
    for (HotRollup rollup : listRollups()) {
      if (!rollup.isValidAt(sequence, log) || rollup.updateTargets(clock.getNanos()).isEmpty()) {
        rollups.remove(rollup);
      }
    }
  }

  synchronized void releaseClosedTables() {
    rollups.removeIf(rollup -> rollup.table.isClosed());
    families.asMap().keySet().removeIf(key -> key.base().table().isClosed());
    rejectedKeys.asMap().keySet().removeIf(key -> key.base().table().isClosed());
  }

  /** Evicts entries of the largest rollups, if all have outgrown their limit. */
  void evictExcessEntries() {
    Map<HotRollup, Long> sizes = new LinkedHashMap<>();
    rollups.forEach(rollup -> sizes.put(rollup, rollup.getRetainedBytes()));
    sizes.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .takeWhile(_ -> getRetainedBytes() > maxBytes)
        .forEach(
            entry -> entry.getKey().evictEntries(getRetainedBytes() - maxBytes, clock.getNanos()));
  }

  /** Returns the bytes that new entries may take. */
  long getFreeBytes() {
    return maxBytes - maxBytes / HEADROOM_RATIO - getRetainedBytes();
  }

  long getRetainedBytes() {
    return sumStates(GroupStates::retainedBytes);
  }

  long sumStates(ToLongFunction<GroupStates> figure) {
    return rollups.stream().mapToLong(rollup -> rollup.summarizeStates(figure).getSum()).sum();
  }

  /** A new rollup gets its {@code use} before it is listed, so that it is never found idle. */
  private synchronized void addRollup(HotRollup.Key key, Consumer<HotRollup> use) {
    HotRollup rollup = findRollup(key);
    if (rollup != null) {
      use.accept(rollup);
    } else if (rollups.size() < MAX_ROLLUP_COUNT
        && !isRejected(key)
        && !key.base().table().isClosed()) {
      rollup = new HotRollup(key);
      use.accept(rollup);
      rollups.add(rollup);
    }
  }

  private static List<Variable> listLiftableColumns(List<Expression> conjuncts) {
    return conjuncts.stream()
        .flatMap(conjunct -> Stream.ofNullable(HotRollup.findLiftableColumn(conjunct)))
        .distinct()
        .sorted(Comparator.comparingInt(Variable::id))
        .toList();
  }
}
