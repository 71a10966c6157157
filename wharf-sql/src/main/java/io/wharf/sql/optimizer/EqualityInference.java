package io.wharf.sql.optimizer;

import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.plan.Expressions.splitConjuncts;

import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Carries comparisons with constants across a join's equalities: {@code a = b AND a < 5} gives
 * {@code b < 5}.
 */
final class EqualityInference {
  private EqualityInference() {}

  /**
   * Returns further conjuncts that hold for each pair of input rows of {@code join} that satisfies
   * {@code conjuncts}.
   */
  static List<Expression> infer(Join join, List<Expression> conjuncts) {
    List<Expression> facts = new ArrayList<>(conjuncts);
    collectFacts(join.left(), facts);
    collectFacts(join.right(), facts);
    EquivalenceClasses equalities = new EquivalenceClasses();
    facts.removeIf(equalities::addIfEquality);
    Set<Expression> known = new HashSet<>(facts);
    List<Expression> inferred = new ArrayList<>();
    for (Expression fact : facts) {
      Variable column = findConstrainedColumn(fact);
      for (Set<Variable> members : equalities.getClasses()) {
        if (column != null && members.contains(column)) {
          members.stream()
              .map(member -> substitute(fact, Map.of(column, member)))
              .filter(known::add)
              .forEach(inferred::add);
        }
      }
    }
    return inferred;
  }

  /**
   * Adds predicates that hold for every row of {@code node}. They may name columns that it does not
   * output.
   */
  private static void collectFacts(PlanNode node, List<Expression> facts) {
    switch (node) {
      case Filter filter -> {
        facts.addAll(splitConjuncts(filter.predicate()));
        collectFacts(filter.input(), facts);
      }
      case Project project -> {
        for (Assignment assignment : project.assignments()) {
          // Used only to carry comparisons, which reject NULL, so "=" is a valid stand-in for a
          // copy.
          if (ExpressionAnalysis.isTrivial(assignment.expression())
              && !assignment.expression().equals(assignment.variable())) {
            facts.add(
                new Comparison(
                    ComparisonOperator.EQUAL, assignment.variable(), assignment.expression()));
          }
        }
        collectFacts(project.input(), facts);
      }
      case Join join when join.kind() == JoinKind.INNER -> {
        facts.addAll(splitConjuncts(join.condition()));
        collectFacts(join.left(), facts);
        collectFacts(join.right(), facts);
      }
      case Join join when join.kind() != JoinKind.FULL -> collectFacts(join.left(), facts);
      case Aggregate aggregate when !aggregate.keys().isEmpty() ->
          collectFacts(aggregate.input(), facts);
      case Barrier _, Sort _, Limit _, Window _ ->
          collectFacts(PlanNodes.getChildren(node).getFirst(), facts);
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.Series _,
          Aggregate _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          Join _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ -> {}
    }
  }

  /** Returns null unless {@code fact} compares one column with non-null constants. */
  private static @Nullable Variable findConstrainedColumn(Expression fact) {
    return switch (fact) {
      case Comparison(var _, Variable column, Constant constant) when !constant.value().isNull() ->
          column;
      case InList(Variable column, var elements)
          when elements.stream().allMatch(Constant.class::isInstance) ->
          column;
      case Variable _,
          Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Expression.Fail _,
          Expression.Subquery _ ->
          null;
    };
  }
}
