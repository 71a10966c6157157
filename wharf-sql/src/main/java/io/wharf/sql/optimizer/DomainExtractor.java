package io.wharf.sql.optimizer;

import static java.util.Objects.requireNonNull;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expression.InList;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.ScanColumn;
import io.wharf.sql.plan.Variable;
import io.wharf.statistics.Domain;
import io.wharf.statistics.Domain.Range;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives per-column domains from a predicate.
 *
 * <p>Invariant: every row that satisfies the predicate lies in all of the domains. The converse
 * does not hold, so domains can prune files and rows but cannot replace the predicate.
 */
public final class DomainExtractor {
  private DomainExtractor() {}

  /** Returns the domains of the table columns that the filter restricts, keyed by field id. */
  public static Map<Integer, Domain> extract(Scan scan) {
    Map<Variable, Domain> domains = extract(scan.filter());
    Map<Integer, Domain> domainsByFieldId = new LinkedHashMap<>();
    for (ScanColumn column : scan.columns()) {
      Domain domain = domains.get(column.variable());
      if (domain != null && column.field().hasFileStatistics()) {
        domainsByFieldId.merge(column.field().id(), domain, Domains::intersect);
      }
    }
    return domainsByFieldId;
  }

  /** Returns the domains of the variables that {@code predicate} restricts. */
  public static Map<Variable, Domain> extract(Expression predicate) {
    return switch (predicate) {
      case And(var operands) -> intersectAll(operands);
      case Or(var operands) -> uniteAll(operands);
      case Variable column -> Map.of(column, createPoints(column, List.of(Expression.TRUE)));
      case Not(Variable column) -> Map.of(column, createPoints(column, List.of(Expression.FALSE)));
      case IsNull(Variable column) -> Map.of(column, new Domain(column.type(), List.of(), true));
      case Not(IsNull(Variable column)) ->
          Map.of(column, new Domain(column.type(), List.of(Range.ALL), false));
      case Comparison(var operator, Variable column, Constant constant) ->
          Map.of(column, createDomain(column, operator, constant));
      case Comparison(var operator, Constant constant, Variable column) ->
          Map.of(column, createDomain(column, operator.commute(), constant));
      case InList(Variable column, var elements) when areConstants(elements) ->
          Map.of(column, createPoints(column, elements));
      case Not(InList(Variable column, var elements)) when areConstants(elements) ->
          Map.of(column, Domains.excludePoints(createPoints(column, elements)));
      case Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Case _,
          Expression.Coalesce _,
          Expression.Fail _,
          Expression.Subquery _ ->
          Map.of();
    };
  }

  private static Map<Variable, Domain> intersectAll(List<Expression> operands) {
    Map<Variable, Domain> domains = new LinkedHashMap<>();
    for (Expression operand : operands) {
      extract(operand)
          .forEach((column, domain) -> domains.merge(column, domain, Domains::intersect));
    }
    return domains;
  }

  private static Map<Variable, Domain> uniteAll(List<Expression> operands) {
    List<Map<Variable, Domain>> alternatives =
        Lists.mapAll(operands, (Expression operand) -> extract(operand));
    Map<Variable, Domain> domains = new LinkedHashMap<>();
    for (Variable column : alternatives.getFirst().keySet()) {
      if (alternatives.stream().allMatch(alternative -> alternative.containsKey(column))) {
        List<Range> ranges = new ArrayList<>();
        boolean nullAllowed = false;
        for (Map<Variable, Domain> alternative : alternatives) {
          Domain domain = requireNonNull(alternative.get(column));
          ranges.addAll(domain.ranges());
          nullAllowed |= domain.nullAllowed();
        }
        domains.put(column, Domains.normalize(column.type(), ranges, nullAllowed));
      }
    }
    return domains;
  }

  private static Domain createDomain(
      Variable column, ComparisonOperator operator, Constant constant) {
    Value value = constant.value();
    if (value.isNull()) {
      return new Domain(column.type(), List.of(), operator == ComparisonOperator.NOT_DISTINCT);
    }
    Range below = new Range(Value.NULL, false, value, operator == ComparisonOperator.LESS_OR_EQUAL);
    Range above =
        new Range(value, operator == ComparisonOperator.GREATER_OR_EQUAL, Value.NULL, false);
    List<Range> ranges =
        switch (operator) {
          case EQUAL, NOT_DISTINCT -> List.of(Range.between(value, value));
          case NOT_EQUAL -> List.of(below, above);
          case LESS, LESS_OR_EQUAL -> List.of(below);
          case GREATER, GREATER_OR_EQUAL -> List.of(above);
        };
    return new Domain(column.type(), ranges, false);
  }

  private static boolean areConstants(List<Expression> elements) {
    return elements.stream().allMatch(Constant.class::isInstance);
  }

  private static Domain createPoints(Variable column, List<Expression> constants) {
    List<Range> points = new ArrayList<>();
    for (Expression constant : constants) {
      Value value = ((Constant) constant).value();
      if (!value.isNull()) {
        points.add(Range.between(value, value));
      }
    }
    return Domains.normalize(column.type(), points, false);
  }
}
