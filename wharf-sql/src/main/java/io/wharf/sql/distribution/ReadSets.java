package io.wharf.sql.distribution;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;

import io.wharf.sql.optimizer.ExpressionSimplifier;
import io.wharf.sql.optimizer.Plans;
import io.wharf.sql.plan.DistributedPlan.TableRead;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Fragment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKey;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.ScanVersion;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;

/** Derives the read set of a statement from the scans that its fragments execute. */
final class ReadSets {
  private ReadSets() {}

  /** {@code root} is the optimized plan that {@code fragments} were cut from. */
  static List<TableRead> collect(
      List<Fragment> fragments,
      PlanNode root,
      OptionalInt targetScanId,
      ExpressionSimplifier simplifier) {
    List<TableRead> reads = new ArrayList<>();
    for (Fragment fragment : fragments) {
      for (Scan part : PlanNodes.collect(fragment.root(), Scan.class)) {
        // The two scans of a table by bucket make one read, of all files.
        Scan scan = part.withBuckets(null);
        if (scan.version() instanceof ScanVersion.Current
            && (part.buckets() == null || !part.buckets().isResidual())) {
          boolean isTarget = targetScanId.equals(OptionalInt.of(scan.scanId()));
          reads.add(
              new TableRead(
                  scan, isTarget && keepsAllRows(root, Expression.TRUE, scan, simplifier)));
        }
      }
    }
    return reads;
  }

  /**
   * Returns true only if each row of {@code target}, with its dynamic filters applied, gives a row
   * of {@code node} that satisfies {@code predicate}.
   */
  private static boolean keepsAllRows(
      PlanNode node, Expression predicate, Scan target, ExpressionSimplifier simplifier) {
    return switch (node) {
      case Scan scan ->
          scan.scanId() == target.scanId()
              && simplifier
                  .simplifyPredicate(assumeNotNull(predicate, scan))
                  .equals(Expression.TRUE);
      case Project project ->
          keepsAllRows(
              project.input(),
              substitute(predicate, Plans.indexByVariable(project.assignments())),
              target,
              simplifier);
      case Filter filter ->
          keepsAllRows(
              filter.input(), new And(List.of(predicate, filter.predicate())), target, simplifier);
      case Join join -> {
        boolean onLeft = Plans.containsScan(join.left(), target.scanId());
        boolean keepsSide =
            switch (join.kind()) {
              case FULL -> true;
              case LEFT, SINGLE, MARK -> onLeft;
              case RIGHT -> !onLeft || isMatchedByDynamicFilter(join, target);
              case INNER, SEMI -> onLeft && isMatchedByDynamicFilter(join, target);
              case ANTI, RIGHT_SEMI, RIGHT_ANTI -> false;
            };
        yield keepsSide
            && keepsAllRows(onLeft ? join.left() : join.right(), predicate, target, simplifier);
      }
      case PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.Series _,
          PlanNode.Barrier _,
          PlanNode.Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.Sort _,
          PlanNode.Limit _,
          PlanNode.Window _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          false;
    };
  }

  /**
   * Returns whether the scan's only dynamic filter is the whole of the join's condition. It is this
   * join's own filter, because the nearest join above a target always gives it one.
   */
  private static boolean isMatchedByDynamicFilter(Join join, Scan target) {
    return join.condition().equals(Expression.TRUE)
        && !PlanNodes.containsMatch(join.left(), Join.class::isInstance)
        && !join.keys().isEmpty()
        && join.keys().stream().noneMatch(JoinKey::nullsEqual)
        && target.dynamicFilters().size() == 1
        && target.dynamicFilters().getFirst().keys().equals(mapAll(join.keys(), JoinKey::left));
  }

  private static Expression assumeNotNull(Expression expression, Scan scan) {
    if (expression instanceof IsNull(Variable variable)
        && scan.columns().stream()
            .anyMatch(column -> column.variable().equals(variable) && !column.field().nullable())) {
      return Expression.FALSE;
    }
    return Expressions.mapChildren(expression, child -> assumeNotNull(child, scan));
  }
}
