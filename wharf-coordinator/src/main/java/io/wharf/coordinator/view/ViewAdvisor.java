package io.wharf.coordinator.view;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.wharf.exec.cache.PlanKeys;
import io.wharf.protocol.view.ViewShape;
import io.wharf.rpc.Clock;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.table.Snapshot;
import io.wharf.table.TableState;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Counts the aggregations that no view serves, and makes views of the frequent ones. Thread-safe.
 */
final class ViewAdvisor {
  /** The uses with which the partitions of a new view are credited. */
  private static final int INITIAL_USE_COUNT = 16;

  private static final Duration COUNTING_PERIOD = Duration.ofMinutes(2);
  private static final Duration REJECTION_PERIOD = Duration.ofMinutes(10);
  private static final int MAX_KEY_COUNT = 256;
  private static final long MAX_SHAPE_BYTES = 64 << 10;

  /** The most bytes that workers may send for one partition of a counted query. */
  private static final long MAX_SCAN_BYTES = 512 << 10;

  /** The recent queries that differ only in the constants that they compare columns with. */
  private static final class QueryFamily {
    private final List<Expression> firstConjuncts;

    @GuardedBy("this")
    private final Set<Variable> varyingColumns = new HashSet<>();

    @GuardedBy("this")
    private final Map<List<Value>, Integer> useCounts = new HashMap<>();

    QueryFamily(List<Expression> firstConjuncts) {
      this.firstConjuncts = firstConjuncts;
    }

    /** Returns the columns whose constants have varied if a view is due, and else null. */
    synchronized @Nullable List<Variable> recordUse(
        List<Expression> conjuncts, List<List<Value>> partitions) {
      varyingColumns.addAll(
          listComparedColumns(
              conjuncts.stream().filter(conjunct -> !firstConjuncts.contains(conjunct)).toList()));
      int useCount = 0;
      for (List<Value> partition : partitions) {
        useCount = Math.max(useCount, useCounts.merge(partition, 1, Integer::sum));
      }
      if (!FastPath.AUTOMATIC_VIEW.admits(useCount)) {
        return null;
      }
      useCounts.clear();
      List<Variable> columns = new ArrayList<>(listComparedColumns(conjuncts));
      columns.retainAll(varyingColumns);
      return columns;
    }
  }

  private final ViewRegistry registry;
  private final Clock clock;
  private final Cache<ViewShape, QueryFamily> families;
  private final Cache<String, Boolean> rejectedDigests;

  ViewAdvisor(ViewRegistry registry, Clock clock) {
    this.registry = registry;
    this.clock = clock;
    families = createCache(clock, COUNTING_PERIOD);
    rejectedDigests = createCache(clock, REJECTION_PERIOD);
  }

  private static <K, V> Cache<K, V> createCache(Clock clock, Duration retention) {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .ticker(clock::getNanos)
        .maximumSize(MAX_KEY_COUNT)
        .expireAfterWrite(retention)
        .build();
  }

  /** Counts a query that ran without a view, and whose tasks output {@code taskBytes}. */
  void recordUse(Aggregation aggregation, Snapshot snapshot, LongSummaryStatistics taskBytes) {
    ViewShape query = aggregation.shape();
    TableState state = requireNonNull(snapshot.findTable(query.table().id()));
    if (taskBytes.getCount() == 0
        || !FastPath.AUTOMATIC_VIEW_TABLE.admits(state.getLiveRowCount())
        || estimatePartitionBytes(aggregation, state, taskBytes) > MAX_SCAN_BYTES
        || PlanKeys.estimateBytes(query.listExpressions()) > MAX_SHAPE_BYTES
        || registry.precedesPurge(snapshot.getSequence())) {
      return;
    }
    // The partitions with further conjuncts, such as the edges of a range, are left to scans.
    Map.Entry<List<Expression>, List<Partition>> group =
        Collections.min(
            aggregation.partitionsByConjuncts().entrySet(),
            Comparator.comparingInt(entry -> entry.getKey().size()));
    List<Expression> conjuncts = group.getKey();
    List<List<Value>> partitions = Partition.listValues(group.getValue());
    List<Variable> varyingColumns =
        families
            .get(
                generalize(aggregation, conjuncts, listComparedColumns(conjuncts)),
                _ -> new QueryFamily(conjuncts))
            .recordUse(conjuncts, partitions);
    View view =
        varyingColumns == null ? null : addView(generalize(aggregation, conjuncts, varyingColumns));
    if (view != null) {
      view.demand.recordLocalUses(partitions, INITIAL_USE_COUNT, clock.getNanos());
    }
  }

  /** Returns null if {@code shape} was rejected, or cannot be added. */
  @Nullable View addView(ViewShape shape) {
    return registry.<@Nullable View>callAtSnapshot(
        _ -> {
          View view = registry.addView(shape, List.of());
          if (view != null && !view.isDeclared() && isRejected(view.digest)) {
            registry.removeView(view);
            return null;
          }
          return view;
        });
  }

  boolean isRejected(String digest) {
    return rejectedDigests.getIfPresent(digest) != null;
  }

  /** Drops an automatic view whose states are too large, or whose plan fails on some row. */
  void rejectView(View view) {
    rejectedDigests.put(view.digest, true);
    registry.removeView(view);
  }

  void retainTables(LongPredicate filter) {
    families
        .asMap()
        .keySet()
        .removeIf(shape -> !shape.listTables().stream().allMatch(table -> filter.test(table.id())));
  }

  /**
   * Unless it groups by partition, each task would output its groups once for each of its
   * partitions.
   */
  private static long estimatePartitionBytes(
      Aggregation aggregation, TableState state, LongSummaryStatistics taskBytes) {
    ViewPartitioning partitioning = aggregation.table().partitioning;
    if (partitioning.listIdentityFields().stream()
            .filter(field -> aggregation.shape().keys().contains(ViewShape.createColumn(0, field)))
            .count()
        == partitioning.fields.size()) {
      return taskBytes.getSum() / aggregation.countPartitions();
    }
    int partitionCount =
        Objects.requireNonNullElse(aggregation.table().findPartitions(), Map.of()).size();
    return taskBytes.getMax()
        * Math.min(
            taskBytes.getCount(), Math.ceilDiv(state.getFileCount(), Math.max(1, partitionCount)));
  }

  /** Returns the view that groups by {@code columns} instead of comparing them with constants. */
  private static ViewShape generalize(
      Aggregation aggregation, List<Expression> conjuncts, List<Variable> columns) {
    List<Variable> keys =
        Lists.concatenate(
            columns,
            Lists.mapAll(
                aggregation.table().partitioning.listIdentityFields(),
                field -> ViewShape.createColumn(0, field)));
    return ShapeExtractor.toView(
        aggregation.shape(),
        conjuncts.stream()
            .filter(
                conjunct ->
                    listComparedColumns(List.of(conjunct)).stream().noneMatch(keys::contains))
            .toList(),
        columns,
        aggregation.table());
  }

  /** Returns the columns that one of {@code conjuncts} compares with nothing but constants. */
  private static List<Variable> listComparedColumns(List<Expression> conjuncts) {
    Set<Variable> columns = new TreeSet<>(Comparator.comparingInt(Variable::id));
    for (Expression conjunct : conjuncts) {
      if (conjunct instanceof Expression.InList || conjunct instanceof Expression.Comparison) {
        List<Expression> operands =
            Expressions.getChildren(conjunct).stream()
                .filter(operand -> !(operand instanceof Expression.Constant))
                .toList();
        if (operands.size() == 1
            && operands.getFirst() instanceof Variable column
            && !column.type().hasUnequalEquivalents()) {
          columns.add(column);
        }
      }
    }
    return List.copyOf(columns);
  }
}
