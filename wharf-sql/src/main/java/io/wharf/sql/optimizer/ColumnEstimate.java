package io.wharf.sql.optimizer;

import io.wharf.statistics.ColumnStatistics;
import io.wharf.statistics.Domain;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.type.Value.DoubleValue;
import io.wharf.type.Value.LongValue;
import org.jspecify.annotations.Nullable;

/**
 * What is estimated about the values of one column.
 *
 * @param distinctCount from a sketch, or an upper estimate: the width of the range, or the table's
 *     row count
 * @param isCounted whether {@code distinctCount} is from a sketch
 * @param minimum NaN unless the bounds are known numbers
 * @param sourceId the same for the columns of one scan; negative for a computed column
 * @param sourceRowCount the rows of the table before any filter
 */
record ColumnEstimate(
    double distinctCount,
    boolean isCounted,
    double minimum,
    double maximum,
    double nullFraction,
    int sourceId,
    double sourceRowCount) {
  static final ColumnEstimate UNKNOWN =
      new ColumnEstimate(
          Double.POSITIVE_INFINITY,
          false,
          Double.NaN,
          Double.NaN,
          0.1,
          -1,
          Double.POSITIVE_INFINITY);

  private static final double UNKNOWN_POINT_SELECTIVITY = 0.05;
  private static final double UNKNOWN_RANGE_SELECTIVITY = 0.5;

  /** A range on a computed column is usually a HAVING threshold or a bound on a rank. */
  private static final double COMPUTED_RANGE_SELECTIVITY = 0.1;

  /** A string column whose bounds are single characters is taken to be a flag. */
  private static final double FLAG_DISTINCT_COUNT = 3;

  /** Within three standard errors of a sketch, a column is taken to be a key. */
  private static final double MIN_UNIQUE_FRACTION = 0.7;

  /** {@code statistics} is null if the table has none for the column. */
  static ColumnEstimate of(
      Type type, @Nullable ColumnStatistics statistics, int scanId, double rowCount) {
    if (statistics == null) {
      return new ColumnEstimate(
          rowCount, false, Double.NaN, Double.NaN, UNKNOWN.nullFraction, scanId, rowCount);
    }
    double nullFraction =
        statistics.nullCount() < 0
            ? UNKNOWN.nullFraction
            : Math.min(1, statistics.nullCount() / rowCount);
    if (statistics.distinctSketch() != null) {
      double estimate = Math.max(1, statistics.distinctSketch().estimateDistinctCount());
      return new ColumnEstimate(
          estimate >= MIN_UNIQUE_FRACTION * rowCount ? rowCount : estimate,
          true,
          Double.NaN,
          Double.NaN,
          nullFraction,
          scanId,
          rowCount);
    }
    if (isSingleCharacter(statistics.minimum()) && isSingleCharacter(statistics.maximum())) {
      return new ColumnEstimate(
          Math.min(rowCount, FLAG_DISTINCT_COUNT),
          false,
          Double.NaN,
          Double.NaN,
          0,
          scanId,
          rowCount);
    }
    double minimum = toNumber(statistics.minimum(), Double.NaN);
    double maximum = toNumber(statistics.maximum(), Double.NaN);
    boolean discrete = type.getPhysicalType() == PhysicalType.LONG && maximum >= minimum;
    return new ColumnEstimate(
        discrete ? Math.min(rowCount, maximum - minimum + 1) : rowCount,
        false,
        minimum,
        maximum,
        nullFraction,
        scanId,
        rowCount);
  }

  static ColumnEstimate ofDistinctCount(double distinctCount) {
    return new ColumnEstimate(
        distinctCount,
        false,
        Double.NaN,
        Double.NaN,
        UNKNOWN.nullFraction,
        -1,
        Double.POSITIVE_INFINITY);
  }

  /** Returns the estimate for the rows that lie in {@code domain}. */
  ColumnEstimate restrict(Domain domain) {
    boolean onlyPoints = domain.ranges().stream().allMatch(ColumnEstimate::isPoint);
    double remaining =
        onlyPoints ? domain.ranges().size() : distinctCount * estimateSelectivity(domain);
    // The bounds of a key must keep describing its whole table.
    boolean narrowsBounds =
        BucketEstimator.isTimestamp(domain.type()) && !domain.ranges().isEmpty();
    double low = narrowsBounds ? toNumber(domain.ranges().getFirst().low(), minimum) : minimum;
    double high = narrowsBounds ? toNumber(domain.ranges().getLast().high(), maximum) : maximum;
    return new ColumnEstimate(
        Math.max(1, Math.min(distinctCount, remaining)),
        isCounted,
        Math.min(Math.max(minimum, low), maximum),
        Math.max(Math.min(maximum, high), minimum),
        nullFraction,
        sourceId,
        sourceRowCount);
  }

  double estimateSelectivity(Domain domain) {
    boolean bounded = Double.isFinite(maximum - minimum);
    double fraction = 0;
    for (Domain.Range range : domain.ranges()) {
      if (isPoint(range)) {
        fraction +=
            bounded || isCounted
                ? 1 / distinctCount
                : Math.max(UNKNOWN_POINT_SELECTIVITY, 1 / distinctCount);
      } else if (range.equals(Domain.Range.ALL)) {
        fraction += 1;
      } else if (bounded && maximum > minimum) {
        double width =
            Math.min(maximum, toNumber(range.high(), maximum))
                - Math.max(minimum, toNumber(range.low(), minimum));
        fraction += width >= 0 ? width / (maximum - minimum) + 1 / distinctCount : 0;
      } else if (sourceId < 0) {
        fraction += COMPUTED_RANGE_SELECTIVITY;
      } else {
        fraction +=
            range.low().isNull() || range.high().isNull()
                ? UNKNOWN_RANGE_SELECTIVITY
                : UNKNOWN_RANGE_SELECTIVITY / 2;
      }
    }
    return Math.min(1, fraction) * (1 - nullFraction) + (domain.nullAllowed() ? nullFraction : 0);
  }

  private static boolean isSingleCharacter(Value value) {
    return value instanceof Value.BytesValue(byte[] bytes) && bytes.length == 1;
  }

  private static boolean isPoint(Domain.Range range) {
    return !range.low().isNull() && range.low().equals(range.high());
  }

  private static double toNumber(Value value, double defaultValue) {
    return switch (value) {
      case LongValue(long number) -> (double) number;
      case DoubleValue(double number) when !Double.isNaN(number) -> number;
      case Value.NullValue _, DoubleValue _, Value.Int128Value _, Value.BytesValue _ ->
          defaultValue;
    };
  }
}
