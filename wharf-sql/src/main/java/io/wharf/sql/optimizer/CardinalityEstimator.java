package io.wharf.sql.optimizer;

import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;
import static io.wharf.sql.plan.Expressions.collectVariables;
import static io.wharf.sql.plan.Expressions.combineConjuncts;
import static io.wharf.sql.plan.Expressions.splitConjuncts;
import static java.util.Objects.requireNonNull;

import io.wharf.schema.Field;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanColumn;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Statistics;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.Domain;
import io.wharf.type.Intervals;
import io.wharf.type.PhysicalType;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.type.Value.LongValue;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Estimates row counts from the row counts and column bounds of tables. Estimates choose between
 * equivalent plans, and never affect a result. Everything is computed on demand, and once.
 */
public final class CardinalityEstimator {
  private static final double MIN_RECURSION_ROW_COUNT = 10_000;
  private static final double RECURSION_GROWTH = 100;

  /** So large that joins build on their other input, whose table then serves every iteration. */
  private static final double WORKING_TABLE_ROW_COUNT = 1e12;

  private static final double DEFAULT_SELECTIVITY = 0.33;
  private static final double PATTERN_SELECTIVITY = 0.1;
  private static final double MIN_ANTI_JOIN_SELECTIVITY = 0.25;
  private static final double DEFAULT_SERIES_LENGTH = 1000;
  private static final double MAX_DENSE_RANGE_PER_ROW = 2;
  private static final double MAX_ROW_COUNT = 1e100;
  private static final double MAX_NARROWING_ROW_COUNT = 100_000;

  private final Statistics statistics;
  private final List<PlanNode> sharedPlans;
  private final IdentityHashMap<PlanNode, Double> rowCounts = new IdentityHashMap<>();
  private final Map<Integer, ScanEstimate> scansById = new HashMap<>();
  private final Map<Variable, Supplier<ColumnEstimate>> columnSources = new HashMap<>();
  private final Map<Variable, ColumnEstimate> columns = new HashMap<>();

  /** A scan's filter does not change after predicate pushdown, which precedes every estimate. */
  private record ScanEstimate(double scannedRowCount, double outputRowCount) {}

  CardinalityEstimator(Statistics statistics, List<PlanNode> sharedPlans) {
    this.statistics = statistics;
    this.sharedPlans = sharedPlans;
  }

  int getWorkerCount() {
    return Math.max(1, statistics.getWorkerCount());
  }

  /** Returns at least 1. Also makes the columns of {@code node} known to the other methods. */
  public double estimateRowCount(PlanNode node) {
    Double rowCount = rowCounts.get(node);
    if (rowCount == null) {
      rowCount = Math.clamp(computeRowCount(node), 1, MAX_ROW_COUNT);
      rowCounts.put(node, rowCount);
    }
    return rowCount;
  }

  /**
   * Returns whether the keys of {@code node} should filter the scans that it is joined with, at any
   * cost. That holds for the rows of a writing WITH, whose statement conflicts with all that it
   * reads.
   */
  public boolean narrowsReadSets(PlanNode node) {
    return PlanNodes.containsMatch(
            node, part -> part instanceof ExternalInput input && input.isReturning())
        && estimateRowCount(node) <= MAX_NARROWING_ROW_COUNT;
  }

  /** Returns the rows in the files that the filter of {@code scan} does not prune. */
  public double estimateScannedRowCount(Scan scan) {
    return estimateScan(scan).scannedRowCount();
  }

  /**
   * Returns the fraction of the rows of {@code left} that have a row of {@code right} with equal
   * {@code keys}.
   */
  public double estimateMatchedFraction(PlanNode left, PlanNode right, List<JoinKey> keys) {
    double rightRowCount = estimateRowCount(right);
    return Math.min(
        1, rightRowCount * estimateKeySelectivity(keys, estimateRowCount(left), rightRowCount));
  }

  /**
   * Returns the fraction of pairs of rows whose {@code keys} are equal. The keys between two tables
   * count as one composite key, which has at most as many values as the smaller table has rows.
   */
  double estimateKeySelectivity(List<JoinKey> keys, double leftRowCount, double rightRowCount) {
    Map<List<Integer>, Double> valueCountsByTables = new LinkedHashMap<>();
    for (JoinKey key : keys) {
      ColumnEstimate left = getColumn(key.left());
      ColumnEstimate right = getColumn(key.right());
      double leftCount =
          Double.isInfinite(left.distinctCount()) ? leftRowCount : left.distinctCount();
      double rightCount =
          Double.isInfinite(right.distinctCount()) ? rightRowCount : right.distinctCount();
      // The smaller table is taken to hold the key that the other one references.
      double referencedCount =
          left.sourceRowCount() <= right.sourceRowCount()
              ? Math.min(leftCount, leftRowCount)
              : Math.min(rightCount, rightRowCount);
      double valueCount = Math.max(Math.min(leftCount, rightCount), referencedCount);
      double limit =
          Math.min(
              left.sourceId() < 0 ? leftRowCount : left.sourceRowCount(),
              right.sourceId() < 0 ? rightRowCount : right.sourceRowCount());
      valueCountsByTables.merge(
          List.of(left.sourceId(), right.sourceId()),
          valueCount,
          (first, second) -> Math.max(Math.max(first, second), Math.min(first * second, limit)));
    }
    double selectivity = 1;
    for (double valueCount : valueCountsByTables.values()) {
      selectivity /= valueCount;
    }
    return selectivity;
  }

  /**
   * Returns whether {@code column} of {@code node} has room for a value per row, and little more.
   */
  public boolean isDenseKey(PlanNode node, Variable column) {
    double _ = estimateRowCount(node);
    ColumnEstimate estimate = getColumn(column);
    double range = estimate.maximum() - estimate.minimum() + 1;
    return column.type().getPhysicalType() == PhysicalType.LONG
        && range >= estimate.sourceRowCount()
        && range <= MAX_DENSE_RANGE_PER_ROW * estimate.sourceRowCount();
  }

  /** Returns the distance between the least and the greatest value, or NaN if it is unknown. */
  public double estimateValueSpan(Variable column) {
    ColumnEstimate estimate = getColumn(column);
    return estimate.maximum() - estimate.minimum();
  }

  /** Returns whether a scan produces the values of {@code column}. */
  public boolean isStoredColumn(Variable column) {
    return getColumn(column).sourceId() >= 0;
  }

  /** Returns false for strings without a sketch, such as those of adopted files. */
  public boolean hasDistinctCount(Variable column) {
    ColumnEstimate estimate = getColumn(column);
    return !column.type().isString()
        || estimate.isCounted()
        || estimate.distinctCount() < estimate.sourceRowCount();
  }

  double estimateSelectivity(Expression predicate) {
    return estimateSelectivity(predicate, this::getColumn);
  }

  ColumnEstimate getColumn(Variable variable) {
    ColumnEstimate column = columns.get(variable);
    if (column == null) {
      Supplier<ColumnEstimate> source = columnSources.get(variable);
      if (source == null) {
        return ColumnEstimate.UNKNOWN;
      }
      column = source.get();
      columns.put(variable, column);
    }
    return column;
  }

  private double computeRowCount(PlanNode node) {
    double inputRowCount = 0;
    for (PlanNode child : PlanNodes.getChildren(node)) {
      inputRowCount += estimateRowCount(child);
    }
    return switch (node) {
      case Scan scan -> estimateScan(scan).outputRowCount();
      case ExternalInput input -> (double) input.estimatedRowCount();
      case Values values -> values.rows().size();
      case Series series -> inputRowCount * estimateSeriesLength(series);
      case Filter filter -> inputRowCount * estimateSelectivity(filter.predicate());
      case Project project -> {
        defineColumns(project.assignments());
        yield inputRowCount;
      }
      case Aggregate aggregate -> Math.min(inputRowCount, multiplyDistinctCounts(aggregate.keys()));
      case Expand expand -> {
        defineColumns(PredicatePushdown.findCommonColumns(expand));
        yield inputRowCount * expand.projections().size();
      }
      case Join join -> estimateJoin(join);
      case Limit limit -> Math.min(inputRowCount, (double) RowLimit.of(limit).count());
      case PlanNode.Recursion recursion ->
          Math.max(MIN_RECURSION_ROW_COUNT, RECURSION_GROWTH * estimateRowCount(recursion.seed()));
      case PlanNode.WorkingTable _ -> WORKING_TABLE_ROW_COUNT;
      case Barrier _, TopKeys _, Sort _, Window _ -> inputRowCount;
      case UnionAll union -> {
        defineColumns(Plans.assignAll(union.outputs(), union.inputs().getFirst().outputs()));
        yield inputRowCount;
      }
      case CteReference reference -> {
        defineColumns(Plans.assignAll(reference.outputs(), reference.plan().outputs()));
        yield inputRowCount;
      }
      case ExchangeInput sharedColumns ->
          estimateRowCount(sharedPlans.get(sharedColumns.exchangeId()));
    };
  }

  private ScanEstimate estimateScan(Scan scan) {
    return scansById.computeIfAbsent(
        scan.scanId(),
        _ -> {
          double tableRowCount = (double) Math.max(1, statistics.estimateRowCount(scan, Map.of()));
          Map<Integer, Domain> domains = DomainExtractor.extract(scan);
          Map<Variable, Supplier<ColumnEstimate>> unfiltered = new HashMap<>();
          for (ScanColumn column : scan.columns()) {
            Field field = column.field();
            Supplier<ColumnEstimate> source =
                () ->
                    ColumnEstimate.of(
                        field.type(),
                        statistics.findColumnStatistics(scan, field.id()),
                        scan.scanId(),
                        tableRowCount);
            Domain domain = domains.get(field.id());
            unfiltered.put(column.variable(), source);
            columnSources.put(
                column.variable(), domain == null ? source : () -> source.get().restrict(domain));
          }
          double scannedRowCount =
              domains.isEmpty()
                  ? tableRowCount
                  : (double) statistics.estimateRowCount(scan, domains);
          double selectivity =
              estimateSelectivity(
                  scan.filter(), variable -> requireNonNull(unfiltered.get(variable)).get());
          return new ScanEstimate(
              scannedRowCount, Math.min(scannedRowCount, tableRowCount * selectivity));
        });
  }

  private double estimateJoin(Join join) {
    double leftRowCount = estimateRowCount(join.left());
    double rightRowCount = estimateRowCount(join.right());
    List<JoinKey> keys = new ArrayList<>(join.keys());
    List<Expression> residual = new ArrayList<>();
    List<Variable> leftColumns = join.left().outputs();
    for (Expression conjunct : splitConjuncts(join.condition())) {
      if (ExpressionAnalysis.findEquality(conjunct, leftColumns)
          instanceof Comparison(var _, Variable left, Variable right)) {
        keys.add(new JoinKey(left, right, false));
      } else {
        residual.add(conjunct);
      }
    }
    double pairCount =
        leftRowCount
            * rightRowCount
            * estimateKeySelectivity(keys, leftRowCount, rightRowCount)
            * estimateSelectivity(combineConjuncts(residual));
    return switch (join.kind()) {
      case INNER -> pairCount;
      case LEFT -> Math.max(pairCount, leftRowCount);
      case RIGHT -> Math.max(pairCount, rightRowCount);
      case FULL -> Math.max(pairCount, Math.max(leftRowCount, rightRowCount));
      case SEMI -> Math.min(pairCount, leftRowCount);
      case RIGHT_SEMI -> Math.min(pairCount, rightRowCount);
      case ANTI -> Math.max(leftRowCount - pairCount, leftRowCount * MIN_ANTI_JOIN_SELECTIVITY);
      case RIGHT_ANTI ->
          Math.max(rightRowCount - pairCount, rightRowCount * MIN_ANTI_JOIN_SELECTIVITY);
      case SINGLE, MARK -> leftRowCount;
    };
  }

  private static double estimateSeriesLength(Series series) {
    if (series.input() instanceof Values values && values.rows().size() == 1) {
      Map<Variable, Expression> arguments =
          Plans.indexByVariable(Plans.assignAll(values.outputs(), values.rows().getFirst()));
      if (arguments.get(series.start()) instanceof Constant(var _, LongValue(long start))
          && arguments.get(series.stop()) instanceof Constant(var _, LongValue(long stop))
          && arguments.get(series.step()) instanceof Constant(var _, Value step)) {
        double stepSize =
            switch (step) {
              case LongValue(long size) -> (double) size;
              case Value.Int128Value(long high, long low) ->
                  (double) Intervals.normalizeHigh(high, low) * Intervals.MICROSECONDS_PER_DAY
                      + (double) Intervals.normalizeLow(low);
              case Value.NullValue _, Value.DoubleValue _, Value.BytesValue _ -> 0;
            };
        return stepSize == 0 ? 1 : ((double) stop - (double) start) / stepSize + 1;
      }
    }
    return DEFAULT_SERIES_LENGTH;
  }

  private void defineColumns(List<Assignment> assignments) {
    for (Assignment assignment : assignments) {
      Expression expression = assignment.expression();
      if (!expression.equals(assignment.variable())) {
        columnSources.putIfAbsent(assignment.variable(), () -> estimateColumn(expression));
      }
    }
  }

  private ColumnEstimate estimateColumn(Expression expression) {
    if (expression instanceof Variable variable) {
      return getColumn(variable);
    }
    if (expression.type().kind() == TypeKind.BOOLEAN) {
      return ColumnEstimate.ofDistinctCount(2);
    }
    return isVolatile(expression)
        ? ColumnEstimate.UNKNOWN
        : ColumnEstimate.ofDistinctCount(
            Math.min(
                multiplyDistinctCounts(collectVariables(expression)),
                multiplyOperandCounts(expression)));
  }

  /** An expression has no more values than its operands have combinations. */
  private double multiplyOperandCounts(Expression expression) {
    if (expression instanceof Variable variable) {
      return getColumn(variable).distinctCount();
    }
    if (expression.type().kind() == TypeKind.BOOLEAN) {
      return 2;
    }
    double product = 1;
    for (Expression operand : Expressions.getChildren(expression)) {
      product *= multiplyOperandCounts(operand);
    }
    return Math.min(product, BucketEstimator.estimateBucketCount(expression, this::getColumn));
  }

  /** Returns an upper estimate of the distinct combinations of {@code variables}. */
  public double multiplyDistinctCounts(Collection<Variable> variables) {
    double product = 1;
    for (Variable variable : variables) {
      product *= getColumn(variable).distinctCount();
    }
    return product;
  }

  /**
   * Conjuncts on one column are estimated together through its domain. The rest count as
   * independent.
   */
  private static double estimateSelectivity(
      Expression predicate, Function<Variable, ColumnEstimate> columnLookup) {
    List<Expression> restrictions = new ArrayList<>();
    double selectivity = 1;
    for (Expression conjunct : splitConjuncts(predicate)) {
      if (collectVariables(conjunct).size() == 1 && !DomainExtractor.extract(conjunct).isEmpty()) {
        restrictions.add(conjunct);
      } else {
        selectivity *=
            switch (conjunct) {
              case Or(var operands) ->
                  Math.min(
                      1,
                      operands.stream()
                          .mapToDouble(operand -> estimateSelectivity(operand, columnLookup))
                          .sum());
              case Not(var operand) -> 1 - estimateSelectivity(operand, columnLookup);
              case Comparison comparison
                  when comparison.operator() == ComparisonOperator.NOT_EQUAL ->
                  1 - PATTERN_SELECTIVITY;
              case Comparison comparison when comparison.operator() == ComparisonOperator.EQUAL ->
                  PATTERN_SELECTIVITY;
              case Call _, IsNull _ -> PATTERN_SELECTIVITY;
              case Variable _,
                  Constant _,
                  Expression.Parameter _,
                  Expression.Cast _,
                  Expression.Condition _,
                  Expression.Case _,
                  Expression.Coalesce _,
                  Expression.Fail _,
                  Expression.Subquery _ ->
                  DEFAULT_SELECTIVITY;
            };
      }
    }
    for (Map.Entry<Variable, Domain> entry :
        DomainExtractor.extract(combineConjuncts(restrictions)).entrySet()) {
      selectivity *= columnLookup.apply(entry.getKey()).estimateSelectivity(entry.getValue());
    }
    return selectivity;
  }
}
