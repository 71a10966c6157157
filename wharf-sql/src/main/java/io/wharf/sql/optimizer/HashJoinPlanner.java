package io.wharf.sql.optimizer;

import static io.wharf.sql.optimizer.ExpressionAnalysis.mayFail;
import static io.wharf.sql.optimizer.Plans.appendColumns;
import static io.wharf.sql.plan.Expressions.combineConjuncts;
import static io.wharf.sql.plan.Expressions.splitConjuncts;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;

/**
 * Chooses the build side of each join and turns its equalities into keys. The target of a
 * modification is kept on the probe side wherever a dynamic filter could then narrow it.
 */
final class HashJoinPlanner {
  /**
   * A join that emits build rows cannot be broadcast, so exchanging its inputs must gain this much.
   */
  private static final double MIN_OUTER_COMMUTE_RATIO = 2;

  private static final double MAX_LOOKUP_ROW_COUNT = 100_000;

  /** Bounds the cost of a first execution, in which every worker builds the table. */
  private static final double MAX_REPLICATED_ROWS_PER_PROBE_ROW = 10;

  private final OptimizerContext context;
  private final OptionalInt targetScanId;
  private final PlanNode root;

  /** The scans of {@link #root} without their unused columns; empty until one is needed. */
  private final Map<Integer, Scan> prunedScansById = new HashMap<>();

  private HashJoinPlanner(PlanNode root, OptimizerContext context, OptionalInt targetScanId) {
    this.root = root;
    this.context = context;
    this.targetScanId = targetScanId;
  }

  static PlanNode rewrite(PlanNode root, OptimizerContext context, OptionalInt targetScanId) {
    return new HashJoinPlanner(root, context, targetScanId).rewriteNode(root);
  }

  private PlanNode rewriteNode(PlanNode original) {
    context.checkCancellation();
    PlanNode node = PlanNodes.mapChildren(original, this::rewriteNode);
    return node instanceof Join join
        ? extractKeys(shouldCommute(join) ? Plans.commute(join) : join)
        : node;
  }

  private boolean shouldCommute(Join join) {
    JoinKind kind = join.kind();
    if (kind == JoinKind.SINGLE || kind == JoinKind.MARK) {
      return false;
    }
    List<Variable> leftColumns = join.left().outputs();
    boolean hasKeys =
        splitConjuncts(join.condition()).stream()
            .anyMatch(conjunct -> ExpressionAnalysis.findEquality(conjunct, leftColumns) != null);
    if (hasKeys && kind != JoinKind.FULL && containsTarget(join.right())) {
      return true;
    }
    if (hasKeys
        && (kind == JoinKind.INNER || kind == JoinKind.SEMI)
        && containsTarget(join.left())) {
      return false;
    }
    boolean leftNarrowsReads = context.getEstimator().narrowsReadSets(join.left());
    if (hasKeys
        && (kind == JoinKind.INNER
            || kind == JoinKind.SEMI
            || kind == JoinKind.LEFT
            || kind == JoinKind.RIGHT)
        && !containsTarget(join.left())
        && leftNarrowsReads != context.getEstimator().narrowsReadSets(join.right())) {
      return leftNarrowsReads;
    }
    if (hasKeys && kind != JoinKind.FULL && isKept(join.right(), join.left())) {
      return false;
    }
    if (hasKeys && kind == JoinKind.INNER && isKept(join.left(), join.right())) {
      return true;
    }
    // A lookup table is replicated without an exchange, and bounds the cost of a wrong estimate.
    if (kind == JoinKind.INNER
        && hasKeys
        && isLookupTable(join.left()) != isLookupTable(join.right())
        && (join.left() instanceof Join || join.right() instanceof Join)) {
      return isLookupTable(join.left());
    }
    if (kind == JoinKind.INNER && hasKeys) {
      boolean replicatesLeft = avoidsShuffle(join.left(), join.right());
      if (replicatesLeft || avoidsShuffle(join.right(), join.left())) {
        return replicatesLeft;
      }
    }
    double ratio =
        context.getEstimator().estimateRowCount(join.right())
            / context.getEstimator().estimateRowCount(join.left());
    boolean symmetric = kind == JoinKind.INNER || kind == JoinKind.FULL;
    return symmetric ? ratio > 1 : (hasKeys && ratio > MIN_OUTER_COMMUTE_RATIO);
  }

  /**
   * Returns whether {@code table} should be the build side even if {@code other} has fewer rows.
   * Workers then cache its join table, and neither input is exchanged.
   */
  private boolean avoidsShuffle(PlanNode table, PlanNode other) {
    CardinalityEstimator estimator = context.getEstimator();
    return !isReplicable(other)
        && isCachedBuild(table, estimator.estimateRowCount(other), estimator);
  }

  /**
   * Returns whether workers should keep all of {@code table} for probes of {@code probeRowCount}
   * rows.
   */
  static boolean isCachedBuild(
      PlanNode table, double probeRowCount, CardinalityEstimator estimator) {
    return table instanceof Scan scan
        && scan.filter().equals(Expression.TRUE)
        && estimator.estimateRowCount(scan)
            <= Math.min(
                Plans.MAX_REPLICATED_ROW_COUNT,
                MAX_REPLICATED_ROWS_PER_PROBE_ROW * probeRowCount / estimator.getWorkerCount());
  }

  private boolean isKept(PlanNode table, PlanNode probe) {
    return context.getKeptJoinTables().isKept(table, probe, this::pruneScan);
  }

  private Scan pruneScan(Scan scan) {
    if (prunedScansById.isEmpty()) {
      PlanNodes.collect(new ColumnPruner().prune(root, root.outputs()), Scan.class)
          .forEach(pruned -> prunedScansById.put(pruned.scanId(), pruned));
    }
    return prunedScansById.getOrDefault(scan.scanId(), scan);
  }

  private boolean isReplicable(PlanNode node) {
    return node instanceof Scan scan
        && context.getEstimator().estimateScannedRowCount(scan) <= Plans.MAX_REPLICATED_ROW_COUNT;
  }

  private boolean isLookupTable(PlanNode node) {
    return node instanceof Scan scan
        && context.getEstimator().estimateScannedRowCount(scan) <= MAX_LOOKUP_ROW_COUNT;
  }

  private boolean containsTarget(PlanNode node) {
    return targetScanId.isPresent() && Plans.containsScan(node, targetScanId.getAsInt());
  }

  private Join extractKeys(Join join) {
    List<Variable> leftColumns = join.left().outputs();
    List<Assignment> leftKeys = new ArrayList<>();
    List<Assignment> rightKeys = new ArrayList<>();
    List<JoinKey> keys = new ArrayList<>(join.keys());
    List<Expression> residual = new ArrayList<>();
    for (Expression conjunct : splitConjuncts(join.condition())) {
      Comparison equality = ExpressionAnalysis.findEquality(conjunct, leftColumns);
      // A key is computed for every input row, so one that can fail is avoided if another key
      // exists.
      if (equality == null || (!keys.isEmpty() && !residual.isEmpty() && mayFail(equality))) {
        residual.add(conjunct);
      } else {
        keys.add(
            new JoinKey(
                context.toVariable(equality.left(), leftKeys),
                context.toVariable(equality.right(), rightKeys),
                equality.operator() == ComparisonOperator.NOT_DISTINCT));
      }
    }
    PlanNode right = appendColumns(join.right(), rightKeys);
    boolean testsExistence =
        join.kind() == JoinKind.SEMI
            || join.kind() == JoinKind.ANTI
            || join.kind() == JoinKind.MARK;
    if (testsExistence && join.condition().equals(Expression.TRUE)) {
      right = RowLimit.keepFirstRows(right, List.of(), 1);
    }
    return new Join(
        join.kind(),
        appendColumns(join.left(), leftKeys),
        right,
        keys,
        combineConjuncts(residual),
        join.mark(),
        join.outputs(),
        join.unmatchedOnlyOutputs());
  }
}
