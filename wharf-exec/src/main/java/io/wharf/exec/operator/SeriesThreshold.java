package io.wharf.exec.operator;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Producer;
import io.wharf.exec.pipeline.StreamingSink;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchSink;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Lets a series skip the values that cannot change the top-N that consumes it. The leading sort
 * keys are numbers or timestamps among the series' columns, and the last of them is its value. It
 * serves one run of the sort. Thread-safe.
 *
 * <p>Invariant: the sort has received at least {@code rowLimit} rows whose keys are at most the
 * threshold. A descending key is stored as its bitwise complement.
 */
public final class SeriesThreshold {
  private final PlanNode.Series series;
  private final long rowLimit;
  private final int[] sortColumns;
  private final int[] seriesColumns;

  /** For each key, all ones if it descends, and 0 otherwise. */
  private final long[] directionMasks;

  /** Null until the sort has enough rows. */
  private final AtomicReference<long @Nullable []> threshold = new AtomicReference<>();

  private SeriesThreshold(
      PlanNode.Series series,
      long rowLimit,
      int[] sortColumns,
      int[] seriesColumns,
      long[] directionMasks) {
    this.series = series;
    this.rowLimit = rowLimit;
    this.sortColumns = sortColumns;
    this.seriesColumns = seriesColumns;
    this.directionMasks = directionMasks;
  }

  /** Returns null unless the first {@code rowLimit} rows of {@code sort} follow a series' order. */
  public static @Nullable SeriesThreshold tryCreate(PlanNode.Sort sort, long rowLimit) {
    PlanNode.Series series = rowLimit == Long.MAX_VALUE ? null : findSeries(sort.input());
    List<Variable> sortKeys = new ArrayList<>();
    List<Variable> seriesKeys = new ArrayList<>();
    for (SortKey key : sort.keys()) {
      Variable source = series == null ? null : traceColumn(sort.input(), key.variable());
      if (series == null || source == null || !isSupportedKey(source.type())) {
        return null;
      }
      sortKeys.add(key.variable());
      seriesKeys.add(source);
      if (source.equals(series.value())) {
        return new SeriesThreshold(
            series,
            rowLimit,
            Batches.findIndexes(sortKeys, sort.input().outputs()),
            Batches.findIndexes(seriesKeys, series.outputs()),
            sort.keys().stream().mapToLong(sortKey -> sortKey.descending() ? -1 : 0).toArray());
      }
    }
    return null;
  }

  private static boolean isSupportedKey(Type type) {
    return type.isInteger()
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMPTZ
        || (type.kind() == TypeKind.DECIMAL && type.getPhysicalType() == PhysicalType.LONG);
  }

  private static PlanNode.@Nullable Series findSeries(PlanNode node) {
    if (node instanceof PlanNode.Series series) {
      return series;
    }
    PlanNode input = findStreamedInput(node);
    return input == null ? null : findSeries(input);
  }

  /** Returns null unless each output row of {@code node} derives from one row of that input. */
  private static @Nullable PlanNode findStreamedInput(PlanNode node) {
    return switch (node) {
      case PlanNode.Project project -> project.input();
      case PlanNode.Filter filter -> filter.input();
      case PlanNode.Join join when !join.kind().tracksBuildMatches() -> join.left();
      default -> null;
    };
  }

  /** Returns the column of the series below {@code node} that {@code column} copies, or null. */
  private static @Nullable Variable traceColumn(PlanNode node, Variable column) {
    PlanNode input = findStreamedInput(node);
    if (input == null) {
      return column;
    }
    Variable source = column;
    if (node instanceof PlanNode.Project project) {
      Assignment assignment = project.assignments().get(project.outputs().indexOf(column));
      source = assignment.expression() instanceof Variable copied ? copied : null;
    }
    return source != null && input.outputs().contains(source) ? traceColumn(input, source) : null;
  }

  public PlanNode.Series getSeries() {
    return series;
  }

  /** Returns {@code sortInput}, whose rows then lower the threshold. */
  public Producer observeRows(Producer sortInput) {
    return sinks -> sortInput.produce(() -> new ObservingSink(sinks.get()));
  }

  /**
   * Returns whether the sort needs none of the values at the indexes [start, end) of {@code
   * progression}, which is the series of row {@code row} of {@code inputs}.
   */
  boolean excludes(Batch inputs, int row, Progression progression, long start, long end) {
    long[] limit = threshold.get();
    // A calendar step such as '1 month -29 days' is not monotonic.
    if (limit == null || !(progression instanceof Progression.Linear)) {
      return false;
    }
    long[] leastKey = new long[limit.length];
    int valueIndex = limit.length - 1;
    if (!tryReadKey(inputs, row, seriesColumns, valueIndex, leastKey)) {
      return false;
    }
    long mask = directionMasks[valueIndex];
    leastKey[valueIndex] =
        Math.min(readValue(progression, start) ^ mask, readValue(progression, end - 1) ^ mask);
    return Arrays.compare(leastKey, limit) > 0;
  }

  private static long readValue(Progression progression, long index) {
    return ((LongColumn) progression.read(index, 1, new long[1])).values()[0];
  }

  /** Reads the first {@code count} of {@code columns}, and returns false if one is NULL. */
  private boolean tryReadKey(Batch batch, int row, int[] columns, int count, long[] key) {
    for (int index = 0; index < count; index++) {
      ColumnVector column = batch.getColumn(columns[index]);
      if (!(column instanceof LongColumn longs) || longs.isNull(row)) {
        return false;
      }
      key[index] = longs.values()[row] ^ directionMasks[index];
    }
    return true;
  }

  /** Offers the greatest key of each group of {@code rowLimit} rows as the threshold. */
  private final class ObservingSink extends StreamingSink {
    private final long[] key = new long[sortColumns.length];
    private final long[] greatestKey = new long[sortColumns.length];
    private long rowCount;

    ObservingSink(BatchSink downstream) {
      super(downstream);
    }

    @Override
    public boolean accept(Batch batch) {
      for (int row = 0; row < batch.rowCount(); row++) {
        if (tryReadKey(batch, row, sortColumns, key.length, key)) {
          if (rowCount == 0 || Arrays.compare(key, greatestKey) > 0) {
            System.arraycopy(key, 0, greatestKey, 0, key.length);
          }
          if (++rowCount == rowLimit) {
            rowCount = 0;
            threshold.accumulateAndGet(greatestKey.clone(), SeriesThreshold::selectLesserKey);
            break;
          }
        }
      }
      return downstream.accept(batch);
    }
  }

  private static long @Nullable [] selectLesserKey(
      long @Nullable [] current, long @Nullable [] offered) {
    return current == null || Arrays.compare(offered, current) < 0 ? offered : current;
  }
}
