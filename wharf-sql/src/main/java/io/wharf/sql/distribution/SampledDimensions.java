package io.wharf.sql.distribution;

import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Statistics;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.ColumnStatistics;
import io.wharf.tuning.FastPath;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether every worker should pack a large build side whose statistics do not show that its
 * key is unique, or that its other columns have few values. Its first rows must show both, because
 * a table that cannot be packed would be built, and spilled, by every worker.
 */
final class SampledDimensions {
  /** So many of 30 million rows in random order show 18 repeated keys if each key has two rows. */
  private static final int SAMPLE_ROW_COUNT = 1 << 15;

  /** The rest of the table may have further values. */
  private static final int MAX_SAMPLED_PAYLOAD_COUNT = Batch.MAX_ROWS / 2;

  /** Reading and packing this many build rows takes less time than shuffling one probe row. */
  private static final double PACKED_ROWS_PER_SHUFFLED_ROW = 8;

  /** The keys of a filter that keeps less of a table are cheaper to send to the probe side. */
  private static final double MIN_LIFTED_FILTER_SELECTIVITY = 1.0 / 32;

  private final OptimizerContext context;
  private final int workerCount;

  SampledDimensions(OptimizerContext context, int workerCount) {
    this.context = context;
    this.workerCount = workerCount;
  }

  /**
   * Returns {@code join} with the filter of its build scan as its condition, or null if that cannot
   * be faster. The packed table of all rows then serves every constant of the filter.
   */
  @Nullable Join liftBuildFilter(Join join) {
    CardinalityEstimator estimator = context.getEstimator();
    Statistics statistics = context.getStatistics();
    PlanNode.Scan probeScan = Plans.findStreamedScan(join.left());
    if (!(join.right() instanceof PlanNode.Scan scan)
        || scan.filter().equals(Expression.TRUE)
        || !join.condition().equals(Expression.TRUE)
        || join.kind().tracksBuildMatches()
        || join.kind() == PlanNode.JoinKind.MARK
        || probeScan == null
        || !FastPath.SPARSE_JOIN_TABLE.admits(estimator.estimateScannedRowCount(scan))
        || statistics.recordsReadSet()
        || statistics.findBucketLayout(probeScan, Map.of()) != null) {
      return null;
    }
    Set<Variable> outputs = new LinkedHashSet<>(scan.outputs());
    outputs.addAll(Expressions.collectVariables(scan.filter()));
    PlanNode.Scan wholeScan = scan.withFilter(Expression.TRUE).withOutputs(List.copyOf(outputs));
    return estimator.estimateRowCount(scan)
            >= MIN_LIFTED_FILTER_SELECTIVITY * (double) statistics.estimateRowCount(scan, Map.of())
        ? join.withInputs(join.left(), wholeScan).withCondition(scan.filter())
        : null;
  }

  /**
   * {@code build} is the replicated right input of {@code join}, which has one key, and {@code
   * payload} lists the other columns of it that the join reads.
   */
  boolean shouldPack(Join join, PlanNode build, List<Variable> payload) {
    CardinalityEstimator estimator = context.getEstimator();
    Statistics statistics = context.getStatistics();
    Variable key = join.keys().getFirst().right();
    PlanNode.ScanColumn keyColumn = Plans.findScanColumn(build, key);
    if (keyColumn == null || key.type().getPhysicalType() != PhysicalType.LONG) {
      return false;
    }
    PlanNode.Scan scan = PlanNodes.collect(build, PlanNode.Scan.class).getFirst();
    double rowCount = estimator.estimateScannedRowCount(scan);
    double probeRowCount = estimator.estimateRowCount(join.left());
    if (!FastPath.SPARSE_JOIN_TABLE.admits(rowCount)
        || rowCount * JoinDistributor.MIN_PROBE_ROWS_PER_PACKED_ROW > probeRowCount
        || rowCount * workerCount > probeRowCount * PACKED_ROWS_PER_SHUFFLED_ROW) {
      return false;
    }
    ColumnStatistics bounds = statistics.findColumnStatistics(scan, keyColumn.field().id());
    double countedPayloadCount =
        estimator.multiplyDistinctCounts(
            payload.stream().filter(estimator::hasDistinctCount).toList());
    if (bounds == null
        || !(bounds.minimum() instanceof Value.LongValue(long minimum)
            && bounds.maximum() instanceof Value.LongValue(long maximum))
        || countedPayloadCount > Batch.MAX_ROWS
        || !statistics.canKeepPackedTable(
            build, (long) rowCount, maximum - minimum, (int) Math.ceil(countedPayloadCount))) {
      return false;
    }
    PlanNode sample =
        new PlanNode.Limit(
            build,
            new Constant(Type.BIGINT, Value.of(SAMPLE_ROW_COUNT)),
            new Constant(Type.BIGINT, Value.NULL));
    long payloadCount = payload.isEmpty() ? 1 : countGroups(sample, payload);
    return payloadCount <= MAX_SAMPLED_PAYLOAD_COUNT
        && statistics.canKeepPackedTable(
            build, (long) rowCount, maximum - minimum, (int) payloadCount)
        && hasUniqueValues(sample, key);
  }

  /** Returns {@link Long#MAX_VALUE} if the rows cannot be read while planning. */
  private long countGroups(PlanNode rows, List<Variable> keys) {
    List<Value> counts = tryEvaluate(countRows(groupRows(rows, keys), List.of()));
    return counts != null && counts.getFirst() instanceof Value.LongValue(long count)
        ? count
        : Long.MAX_VALUE;
  }

  private boolean hasUniqueValues(PlanNode rows, Variable column) {
    Aggregate counts = countRows(rows, List.of(column));
    PlanNode distinctCounts = groupRows(counts, List.of(counts.calls().getFirst().output()));
    return List.of(Value.of(1)).equals(tryEvaluate(distinctCounts));
  }

  private @Nullable List<Value> tryEvaluate(PlanNode plan) {
    return context.getStatistics().tryEvaluateColumn(plan);
  }

  private Aggregate countRows(PlanNode rows, List<Variable> keys) {
    AggregateCall count = AggregateCall.countRows(context.allocate("count", Type.BIGINT), null);
    return new Aggregate(rows, keys, List.of(count), PlanNode.Step.SINGLE);
  }

  private static PlanNode groupRows(PlanNode rows, List<Variable> keys) {
    return new Aggregate(rows, keys, List.of(), PlanNode.Step.SINGLE);
  }
}
