package io.wharf.sql.plan;

import static io.wharf.sql.collection.Lists.mapAll;

import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Traverses plans. The plan of a {@link CteReference} is a child; that of a subquery is not. */
public final class PlanNodes {
  private PlanNodes() {}

  public static List<PlanNode> getChildren(PlanNode node) {
    return switch (node) {
      case Scan _, ExternalInput _, Values _, ExchangeInput _, PlanNode.WorkingTable _ -> List.of();
      case PlanNode.Recursion recursion -> List.of(recursion.seed(), recursion.step());
      case Series series -> List.of(series.input());
      case Filter filter -> List.of(filter.input());
      case Barrier barrier -> List.of(barrier.input());
      case Project project -> List.of(project.input());
      case Aggregate aggregate -> List.of(aggregate.input());
      case TopKeys top -> List.of(top.input());
      case Expand expand -> List.of(expand.input());
      case Join join -> List.of(join.left(), join.right());
      case Sort sort -> List.of(sort.input());
      case Limit limit -> List.of(limit.input());
      case Window window -> List.of(window.input());
      case UnionAll union -> union.inputs();
      case CteReference reference -> List.of(reference.plan());
    };
  }

  /** Returns {@code node} with {@code mapper} applied to each child, from left to right. */
  public static PlanNode mapChildren(PlanNode node, UnaryOperator<PlanNode> mapper) {
    return switch (node) {
      case Scan _, ExternalInput _, Values _, ExchangeInput _, PlanNode.WorkingTable _ -> node;
      case PlanNode.Recursion(var seed, var step, var rowsId, var distinct, var outputs) ->
          new PlanNode.Recursion(mapper.apply(seed), mapper.apply(step), rowsId, distinct, outputs);
      case Series(
              var input,
              var start,
              var stop,
              var step,
              var value,
              var partitioned,
              var ordered) ->
          new Series(mapper.apply(input), start, stop, step, value, partitioned, ordered);
      case Filter(var input, var predicate) -> new Filter(mapper.apply(input), predicate);
      case Barrier(var input) -> new Barrier(mapper.apply(input));
      case Project(var input, var assignments) -> new Project(mapper.apply(input), assignments);
      case Aggregate(var input, var keys, var calls, var step) ->
          new Aggregate(mapper.apply(input), keys, calls, step);
      case Expand(var input, var projections, var outputs) ->
          new Expand(mapper.apply(input), projections, outputs);
      case TopKeys(var input, var keys, var measure, var count, var step, var isRest, var bounds) ->
          new TopKeys(mapper.apply(input), keys, measure, count, step, isRest, bounds);
      case Join join -> join.withInputs(mapper.apply(join.left()), mapper.apply(join.right()));
      case Sort(var input, var keys) -> new Sort(mapper.apply(input), keys);
      case Limit(var input, var count, var offset) -> new Limit(mapper.apply(input), count, offset);
      case Window(
              var input,
              var partitionKeys,
              var ordering,
              var tieBreakers,
              var calls,
              var rankLimit) ->
          new Window(mapper.apply(input), partitionKeys, ordering, tieBreakers, calls, rankLimit);
      case UnionAll(var inputs, var outputs) -> new UnionAll(mapAll(inputs, mapper), outputs);
      case CteReference(var cteId, var plan, var outputs) ->
          new CteReference(cteId, mapper.apply(plan), outputs);
    };
  }

  /** Returns the components of {@code node} that are expressions, not just variables. */
  public static List<Expression> getExpressions(PlanNode node) {
    return switch (node) {
      case Scan scan -> List.of(scan.filter());
      case Values values -> flatten(values.rows());
      case Filter filter -> List.of(filter.predicate());
      case Project project -> mapAll(project.assignments(), Assignment::expression);
      case Expand expand -> flatten(expand.projections());
      case Join join -> List.of(join.condition());
      case Limit limit -> List.of(limit.count(), limit.offset());
      case ExternalInput _,
          Series _,
          Barrier _,
          Aggregate _,
          TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          Sort _,
          Window _,
          UnionAll _,
          CteReference _,
          ExchangeInput _ ->
          List.of();
    };
  }

  /**
   * Like {@link #getExpressions}, for an analysis that does not depend on the values of constants.
   */
  public static List<Expression> getRepresentativeExpressions(PlanNode node) {
    return node instanceof Values values
        ? flatten(values.getRepresentativeRows())
        : getExpressions(node);
  }

  /** Replaces each of {@link #getExpressions}. {@code mapper} must keep a constant as it is. */
  public static PlanNode mapExpressions(PlanNode node, UnaryOperator<Expression> mapper) {
    return switch (node) {
      case Scan scan -> scan.withFilter(mapper.apply(scan.filter()));
      case Values(var rows, var outputs) ->
          rows instanceof ConstantRows
              ? node
              : new Values(mapAll(rows, row -> mapAll(row, mapper)), outputs);
      case Filter(var input, var predicate) -> new Filter(input, mapper.apply(predicate));
      case Project(var input, var assignments) ->
          new Project(
              input,
              mapAll(
                  assignments,
                  old -> new Assignment(old.variable(), mapper.apply(old.expression()))));
      case Expand(var input, var projections, var outputs) ->
          new Expand(input, mapAll(projections, row -> mapAll(row, mapper)), outputs);
      case Join join -> join.withCondition(mapper.apply(join.condition()));
      case Limit(var input, var count, var offset) ->
          new Limit(input, mapper.apply(count), mapper.apply(offset));
      case ExternalInput _,
          Series _,
          Barrier _,
          Aggregate _,
          TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          Sort _,
          Window _,
          UnionAll _,
          CteReference _,
          ExchangeInput _ ->
          node;
    };
  }

  /** Returns the nodes of class {@code nodeClass} in the tree of {@code root}, in pre-order. */
  public static <T extends PlanNode> List<T> collect(PlanNode root, Class<T> nodeClass) {
    List<T> matches = new ArrayList<>();
    visitAll(
        root,
        node -> {
          if (nodeClass.isInstance(node)) {
            matches.add(nodeClass.cast(node));
          }
        });
    return matches;
  }

  /** Passes each node in the tree of {@code root} to {@code visitor}, in pre-order. */
  public static void visitAll(PlanNode root, Consumer<PlanNode> visitor) {
    visitor.accept(root);
    for (PlanNode child : getChildren(root)) {
      visitAll(child, visitor);
    }
  }

  /** Returns whether {@code root} or any of its descendants satisfies {@code predicate}. */
  public static boolean containsMatch(PlanNode root, Predicate<PlanNode> predicate) {
    if (predicate.test(root)) {
      return true;
    }
    for (PlanNode child : getChildren(root)) {
      if (containsMatch(child, predicate)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns whether the rows of {@code node} differ between the iterations of {@code recursion}.
   */
  public static boolean readsWorkingTable(PlanNode node, PlanNode.Recursion recursion) {
    return containsMatch(
        node,
        leaf ->
            leaf instanceof PlanNode.WorkingTable table
                && table.rowsId().equals(recursion.rowsId()));
  }

  private static List<Expression> flatten(List<List<Expression>> rows) {
    List<Expression> expressions = new ArrayList<>();
    rows.forEach(expressions::addAll);
    return expressions;
  }
}
