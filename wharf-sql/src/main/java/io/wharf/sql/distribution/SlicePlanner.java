package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.concatenate;

import io.wharf.schema.Bucketing;
import io.wharf.schema.PartitionField;
import io.wharf.sql.optimizer.CardinalityEstimator;
import io.wharf.sql.optimizer.DomainExtractor;
import io.wharf.sql.optimizer.OptimizerContext;
import io.wharf.sql.plan.Fragment.Distribution;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanBuckets;
import io.wharf.sql.plan.PlanNode.ScanColumn;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Statistics;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Divides the scan below an aggregation of many keys by the bucket slices that workers cache, as
 * {@link BucketPlanner} does by the buckets of a table's files.
 */
final class SlicePlanner {
  private static final int MAX_COLUMN_COUNT = 12;
  private static final int MAX_UNSPLIT_VALUE_COUNT = 1 << 19;

  private record Candidate(Scan scan, ScanBuckets buckets) {}

  private final OptimizerContext context;
  private final Statistics statistics;
  private final BucketPlanner buckets;

  /** The statistics count each question as a use, and may give another answer the next time. */
  private final Map<ScanColumn, Optional<Bucketing>> bucketingsByKey = new HashMap<>();

  SlicePlanner(OptimizerContext context, Statistics statistics, BucketPlanner buckets) {
    this.context = context;
    this.statistics = statistics;
    this.buckets = buckets;
  }

  /** Returns whether {@link #tryDivide} would divide the undistributed input of the aggregation. */
  boolean canDivide(Aggregate aggregate) {
    return findCandidate(
            aggregate, List.of(Branch.ofUnpartitioned(aggregate.input(), Distribution.SOURCE)))
        != null;
  }

  /**
   * Returns {@code inputs} divided by a key or the DISTINCT argument of the aggregation, or null.
   */
  @Nullable Branch tryDivide(Aggregate aggregate, List<Branch> inputs) {
    Candidate candidate = findCandidate(aggregate, inputs);
    return candidate == null
        ? null
        : buckets.divideScan(inputs.getFirst().root(), candidate.scan(), candidate.buckets());
  }

  /** Returns whether a task's distinct sets need all of its threads, or may have to spill. */
  boolean hasLargeSets(Aggregate aggregate) {
    List<Variable> columns = concatenate(aggregate.keys(), aggregate.listDistinctCountArguments());
    return estimateGroupCount(aggregate, columns)
            > (double) FastPath.BUCKET_SLICES.scaleLimit(MAX_UNSPLIT_VALUE_COUNT)
                * statistics.getWorkerCount()
        || exceedsTaskMemory(aggregate);
  }

  /** Returns whether the distinct sets of one bucket are too large to be held undivided. */
  boolean exceedsTaskMemory(Aggregate aggregate) {
    return DistinctSplitter.estimateSetBytes(aggregate, context.getEstimator())
        > (double) statistics.getMaxSetBytes() * statistics.getWorkerCount();
  }

  private double estimateGroupCount(Aggregate aggregate, List<Variable> keys) {
    return context
        .getEstimator()
        .estimateRowCount(new Aggregate(aggregate.input(), keys, List.of(), PlanNode.Step.SINGLE));
  }

  private @Nullable Candidate findCandidate(Aggregate aggregate, List<Branch> inputs) {
    if (!FastPath.BUCKET_SLICES.isEnabled()
        || inputs.size() != 1
        || inputs.getFirst().distribution() != Distribution.SOURCE) {
      return null;
    }
    PlanNode root = inputs.getFirst().root();
    Scan scan = findSliceableScan(root);
    if (scan == null) {
      return null;
    }
    List<Variable> keys = new ArrayList<>(aggregate.keys());
    if (BucketPlanner.countsOneDistinctKey(aggregate)) {
      keys.addAll(aggregate.listDistinctCountArguments());
    }
    ScanColumn column = chooseKeyColumn(aggregate, keys, root, scan);
    if (column == null || buckets.findBuckets(inputs, keys) != null) {
      return null;
    }
    return bucketingsByKey
        .computeIfAbsent(
            column,
            _ ->
                Optional.ofNullable(
                    statistics.findSliceBuckets(
                        scan, DomainExtractor.extract(scan), column.field())))
        .map(
            bucketing ->
                new Candidate(
                    scan,
                    new ScanBuckets(
                        column.variable(),
                        bucketing,
                        /* isResidual= */ false,
                        /* isSliced= */ true)))
        .orElse(null);
  }

  private static @Nullable Scan findSliceableScan(PlanNode root) {
    PlanNode leaf = root;
    while (leaf instanceof PlanNode.Filter || leaf instanceof PlanNode.Project) {
      leaf = PlanNodes.getChildren(leaf).getFirst();
    }
    return leaf instanceof Scan scan
            && scan.version() instanceof ScanVersion.Current
            && !scan.replicated()
            && scan.dynamicFilters().isEmpty()
            && scan.columns().size() <= MAX_COLUMN_COUNT
            && scan.columns().stream()
                .map(ScanColumn::field)
                .allMatch(field -> field.hasFileStatistics() && !field.type().isNested())
            && scan.columns().stream().map(ScanColumn::field).distinct().count()
                == scan.columns().size()
        ? scan
        : null;
  }

  /** Returns the column among {@code keys} with the most values, if they are known to be many. */
  private @Nullable ScanColumn chooseKeyColumn(
      Aggregate aggregate, List<Variable> keys, PlanNode root, Scan scan) {
    CardinalityEstimator estimator = context.getEstimator();
    ScanColumn bestColumn = null;
    double bestCount = 0;
    for (Variable key : keys) {
      double valueCount = estimateGroupCount(aggregate, List.of(key));
      if (valueCount <= bestCount
          || !FastPath.BUCKET_SLICES.admits(valueCount)
          || !estimator.hasDistinctCount(key)
          || !PartitionField.supportsBuckets(key.type())
          || key.type().hasUnequalEquivalents()) {
        continue;
      }
      for (ScanColumn column : scan.columns()) {
        if (scan.outputs().contains(column.variable())
            && BucketPlanner.groupsByColumn(root, scan, column.variable(), List.of(key))) {
          bestColumn = column;
          bestCount = valueCount;
        }
      }
    }
    return bestColumn;
  }
}
