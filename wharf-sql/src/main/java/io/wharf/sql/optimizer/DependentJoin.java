package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.expression.Expressions.collectVariables;
import static io.wharf.sql.expression.Expressions.combineConjuncts;
import static io.wharf.sql.expression.Expressions.splitConjuncts;
import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesAny;
import static io.wharf.sql.optimizer.Plans.addFilter;
import static io.wharf.sql.optimizer.Plans.appendColumns;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.optimizer.Plans.selectColumns;

import io.wharf.sql.expression.ComparisonOperator;
import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Expression.Coalesce;
import io.wharf.sql.expression.Expression.Comparison;
import io.wharf.sql.expression.Expression.Constant;
import io.wharf.sql.expression.Variable;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.CteReference;
import io.wharf.sql.plan.PlanNode.ExchangeInput;
import io.wharf.sql.plan.PlanNode.Expand;
import io.wharf.sql.plan.PlanNode.ExternalInput;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Scan;
import io.wharf.sql.plan.PlanNode.Series;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Joins an outer plan with an inner plan that refers to its variables, by a plan that has no such
 * references (Neumann and Kemper, "Unnesting Arbitrary Queries").
 *
 * <p>Correlated predicates are pulled up into the join condition for as long as that is valid. Only
 * where it is not, the inner plan is joined with the domain: the distinct values of the correlated
 * variables, from a copy of the outer plan.
 */
final class DependentJoin {
  private final OptimizerContext context;
  private final PlanNode inner;
  private final List<Variable> correlatedVariables;
  private PlanNode outer;

  /**
   * An uncorrelated form of a subplan. For any outer row, the rows of the subplan are those of
   * {@code plan} that satisfy {@code predicates}.
   *
   * @param domain the column of {@code plan} that holds each correlated variable; empty if the plan
   *     has not been joined with the domain
   * @param ordering the order that a Limit above would observe
   */
  private record Unnested(
      PlanNode plan,
      List<Expression> predicates,
      Map<Variable, Variable> domain,
      List<SortKey> ordering) {
    Unnested withPlan(PlanNode newPlan) {
      return new Unnested(newPlan, predicates, domain, ordering);
    }

    Unnested withOrdering(List<SortKey> newOrdering) {
      return new Unnested(plan, predicates, domain, newOrdering);
    }

    /** Returns the columns of the plan that the predicates use. */
    List<Variable> getKeys() {
      Set<Variable> keys = collectVariables(combineConjuncts(predicates));
      keys.retainAll(plan.outputs());
      return List.copyOf(keys);
    }
  }

  DependentJoin(PlanNode outer, PlanNode inner, OptimizerContext context) {
    this.context = context;
    this.outer = outer;
    this.inner = inner;
    Set<Variable> free = PlanVariables.collectFree(inner);
    this.correlatedVariables =
        free.isEmpty() ? List.of() : free.stream().filter(outer.outputs()::contains).toList();
  }

  static boolean hasExactlyOneRow(PlanNode node) {
    return switch (node) {
      case Project project -> hasExactlyOneRow(project.input());
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Values values -> values.rows().size() == 1;
      default -> false;
    };
  }

  boolean isCorrelated() {
    return !correlatedVariables.isEmpty();
  }

  /** Returns the inner join. Its outputs include those of both plans. */
  PlanNode joinInner(Expression condition) {
    if (!isCorrelated()) {
      return createJoin(JoinKind.INNER, outer, inner, condition);
    }
    PlanNode joined =
        switch (inner) {
          case Project(var input, var assignments) -> {
            PlanNode source = new DependentJoin(outer, input, context).joinInner(Expression.TRUE);
            yield new Project(source, concatenate(Plans.passThrough(outer.outputs()), assignments));
          }
          case Filter(var input, var predicate) ->
              new DependentJoin(outer, input, context).joinInner(predicate);
          case Series series ->
              PlanNodes.mapChildren(
                  series,
                  input -> new DependentJoin(outer, input, context).joinInner(Expression.TRUE));
          case Aggregate aggregate when aggregate.keys().isEmpty() -> {
            Unnested input = unnestByKeys(aggregate.input());
            yield joinGlobalAggregate(outer, Map.of(), aggregate, input);
          }
          default -> join(JoinKind.INNER, Expression.TRUE, null);
        };
    return addFilter(joined, splitConjuncts(condition));
  }

  /**
   * Returns the join of a kind that preserves no inner row. {@code mark} is null unless it is MARK.
   */
  PlanNode join(JoinKind kind, Expression condition, @Nullable Variable mark) {
    if (!isCorrelated()) {
      return createJoin(kind, outer, inner, condition, mark);
    }
    Unnested unnested = unnest(inner);
    return createJoin(
        kind,
        outer,
        unnested.plan(),
        Connectives.conjoin(concatenate(unnested.predicates(), List.of(condition))),
        mark);
  }

  private Unnested unnest(PlanNode node) {
    boolean carriesOrder =
        node instanceof Sort || node instanceof Project || node instanceof Filter;
    if (!carriesOrder
        && Collections.disjoint(PlanVariables.collectFree(node), correlatedVariables)) {
      return new Unnested(node, List.of(), Map.of(), Plans.findOrdering(node));
    }
    return switch (node) {
      case Filter filter -> applyPredicate(unnest(filter.input()), filter.predicate());
      case Project project -> unnestProject(project);
      case Sort sort -> unnest(sort.input()).withOrdering(sort.keys());
      case Limit limit -> unnestLimit(limit);
      case Join join -> unnestJoin(join);
      case Aggregate aggregate -> unnestAggregate(aggregate);
      case Window window -> {
        Unnested input = unnestByKeys(window.input());
        yield input.withPlan(
            new Window(
                input.plan(),
                unite(window.partitionKeys(), input.getKeys()),
                window.ordering(),
                window.tieBreakers(),
                window.calls(),
                /* rankLimit= */ 0));
      }
      case Series series -> {
        Unnested input = unnest(series.input());
        yield input.withPlan(PlanNodes.mapChildren(series, _ -> input.plan()));
      }
      case Values(var rows, var outputs) -> unnest(new Expand(Plans.ONE_ROW, rows, outputs));
      case Expand expand -> unnestExpand(expand);
      case UnionAll union -> unnestUnion(union);
      case Scan _, ExternalInput _, CteReference _, ExchangeInput _ ->
          throw new IllegalStateException("correlated leaf: " + node);
    };
  }

  private Unnested applyPredicate(Unnested unnested, Expression predicate) {
    boolean isRowDependent =
        isVolatile(predicate)
            && (usesAny(predicate, correlatedVariables) || !unnested.predicates().isEmpty());
    Unnested input = isRowDependent ? bindDomain(unnested) : unnested;
    List<Expression> local = new ArrayList<>();
    List<Expression> pulled = new ArrayList<>(input.predicates());
    for (Expression conjunct : splitConjuncts(substitute(predicate, input.domain()))) {
      (usesAny(conjunct, correlatedVariables) ? pulled : local).add(conjunct);
    }
    return new Unnested(addFilter(input.plan(), local), pulled, input.domain(), input.ordering());
  }

  private Unnested unnestProject(Project project) {
    Unnested input = unnestInput(project, project.input());
    List<Variable> hidden = unite(input.getKeys(), mapAll(input.ordering(), SortKey::variable));
    hidden.removeAll(project.outputs());
    List<Assignment> assignments =
        mapAll(
            project.assignments(),
            old -> new Assignment(old.variable(), substitute(old.expression(), input.domain())));
    return input.withPlan(
        new Project(input.plan(), concatenate(assignments, Plans.passThrough(hidden))));
  }

  private Unnested unnestExpand(Expand expand) {
    Unnested input = unnestInput(expand, expand.input());
    List<Variable> hidden = new ArrayList<>(input.getKeys());
    hidden.removeAll(expand.outputs());
    List<List<Expression>> projections =
        mapAll(
            expand.projections(),
            row ->
                concatenate(
                    mapAll(row, (Expression value) -> substitute(value, input.domain())), hidden));
    return input
        .withPlan(new Expand(input.plan(), projections, concatenate(expand.outputs(), hidden)))
        .withOrdering(List.of());
  }

  /** Unnests {@code input}, with the domain if the expressions of {@code parent} are correlated. */
  private Unnested unnestInput(PlanNode parent, PlanNode input) {
    Unnested unnested = unnest(input);
    boolean isRowDependent =
        !unnested.predicates().isEmpty()
            && PlanNodes.getExpressions(parent).stream().anyMatch(ExpressionAnalysis::isVolatile);
    return !isRowDependent
            && Collections.disjoint(PlanVariables.collectUsed(parent), correlatedVariables)
        ? unnested
        : bindDomain(unnested);
  }

  private Unnested unnestAggregate(Aggregate aggregate) {
    Unnested input = unnestByKeys(aggregate.input());
    if (!aggregate.keys().isEmpty()) {
      return input
          .withPlan(
              new Aggregate(
                  input.plan(),
                  unite(aggregate.keys(), input.getKeys()),
                  aggregate.calls(),
                  Step.SINGLE))
          .withOrdering(List.of());
    }
    Unnested domain = createDomain();
    return domain.withPlan(joinGlobalAggregate(domain.plan(), domain.domain(), aggregate, input));
  }

  /**
   * A row of {@code driver} without input rows gets the aggregates of the empty set, so counts are
   * 0.
   */
  private PlanNode joinGlobalAggregate(
      PlanNode driver, Map<Variable, Variable> domain, Aggregate aggregate, Unnested input) {
    List<AggregateCall> calls = new ArrayList<>();
    List<Assignment> counts = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      switch (call.function()) {
        case COUNT, REGR_COUNT, APPROX_COUNT_DISTINCT -> {
          Variable count = context.duplicate(call.output());
          calls.add(call.withOutput(count));
          counts.add(
              new Assignment(
                  call.output(),
                  new Coalesce(
                      List.of(count, new Constant(Type.BIGINT, Value.of(0))), Type.BIGINT)));
        }
        default -> calls.add(call);
      }
    }
    PlanNode grouped = new Aggregate(input.plan(), input.getKeys(), calls, Step.SINGLE);
    return appendColumns(
        createJoin(
            JoinKind.LEFT,
            driver,
            grouped,
            substitute(combineConjuncts(input.predicates()), domain)),
        counts);
  }

  private Unnested unnestLimit(Limit limit) {
    Unnested input = unnestByKeys(limit.input());
    RowLimit bounds = RowLimit.of(limit);
    Variable rowNumber = context.allocate("row_number", Type.BIGINT);
    WindowCall call =
        new WindowCall.Builtin(
            rowNumber, WindowFunction.ROW_NUMBER, List.of(), WindowCall.Frame.DEFAULT);
    List<Expression> inRange =
        List.of(
            new Comparison(
                ComparisonOperator.GREATER,
                rowNumber,
                new Constant(Type.BIGINT, Value.of(bounds.offset()))),
            new Comparison(
                ComparisonOperator.LESS_OR_EQUAL,
                rowNumber,
                new Constant(Type.BIGINT, Value.of(bounds.getInputRowCount()))));
    return input.withPlan(
        addFilter(
            new Window(
                input.plan(),
                input.getKeys(),
                input.ordering(),
                /* tieBreakers= */ List.of(),
                List.of(call),
                /* rankLimit= */ 0),
            inRange));
  }

  private Unnested unnestJoin(Join join) {
    Unnested left = unnest(join.left()).withOrdering(List.of());
    Unnested right = unnest(join.right());
    if (join.kind() == JoinKind.FULL) {
      return unnestFullJoin(bindDomain(left), bindDomain(right), join.condition());
    }
    Expression condition =
        Connectives.conjoin(concatenate(right.predicates(), List.of(join.condition())));
    if (join.kind() == JoinKind.INNER) {
      return applyPredicate(
          left.withPlan(createJoin(JoinKind.INNER, left.plan(), right.plan(), Expression.TRUE)),
          condition);
    }
    Unnested preserved = usesAny(condition, correlatedVariables) ? bindDomain(left) : left;
    return preserved.withPlan(
        createJoin(
            join.kind(),
            preserved.plan(),
            right.plan(),
            substitute(condition, preserved.domain()),
            join.mark()));
  }

  private Unnested unnestFullJoin(Unnested left, Unnested right, Expression condition) {
    Expression matches =
        substitute(
            Connectives.conjoin(concatenate(right.predicates(), List.of(condition))),
            left.domain());
    List<Assignment> columns =
        mapAll(
            correlatedVariables,
            variable ->
                new Assignment(
                    context.duplicate(variable),
                    new Coalesce(
                        List.of(
                            substitute(variable, left.domain()),
                            substitute(variable, right.domain())),
                        variable.type())));
    return withDomain(
        appendColumns(createJoin(JoinKind.FULL, left.plan(), right.plan(), matches), columns),
        mapAll(columns, Assignment::variable));
  }

  private Unnested unnestUnion(UnionAll union) {
    List<PlanNode> inputs = new ArrayList<>();
    for (PlanNode input : union.inputs()) {
      Unnested bound = bindDomain(unnest(input));
      inputs.add(
          selectColumns(
              bound.plan(), concatenate(input.outputs(), List.copyOf(bound.domain().values()))));
    }
    List<Variable> columns = mapAll(correlatedVariables, context::duplicate);
    return withDomain(new UnionAll(inputs, concatenate(union.outputs(), columns)), columns);
  }

  private Unnested unnestByKeys(PlanNode node) {
    return requireKeys(unnest(node));
  }

  /**
   * Returns a form in which an outer row selects one value of the keys, so they can be grouped by.
   */
  private Unnested requireKeys(Unnested input) {
    List<Variable> columns = input.plan().outputs();
    List<Assignment> computedKeys = new ArrayList<>();
    List<Expression> predicates = new ArrayList<>();
    for (Expression predicate : input.predicates()) {
      Comparison equality = ExpressionAnalysis.findEquality(predicate, columns);
      if (equality != null) {
        predicates.add(
            new Comparison(
                equality.operator(),
                context.toVariable(equality.left(), computedKeys),
                equality.right()));
      } else if (usesAny(predicate, columns)) {
        return bindDomain(input);
      } else {
        predicates.add(predicate);
      }
    }
    return new Unnested(
        appendColumns(input.plan(), computedKeys), predicates, input.domain(), input.ordering());
  }

  private Unnested bindDomain(Unnested input) {
    if (!input.domain().isEmpty()) {
      return input;
    }
    Unnested domain = createDomain();
    Expression condition = substitute(combineConjuncts(input.predicates()), domain.domain());
    return domain
        .withPlan(createJoin(JoinKind.INNER, input.plan(), domain.plan(), condition))
        .withOrdering(input.ordering());
  }

  private Unnested createDomain() {
    outer = context.makeRepeatable(outer);
    PlanCopier copier = new PlanCopier(outer, context);
    List<Variable> columns =
        mapAll(correlatedVariables, variable -> (Variable) copier.translate(variable));
    return withDomain(new Aggregate(copier.getCopy(), columns, List.of(), Step.SINGLE), columns);
  }

  /** {@code columns} of {@code plan} hold the correlated variables, in order. */
  private Unnested withDomain(PlanNode plan, List<Variable> columns) {
    Map<Variable, Variable> domain = new LinkedHashMap<>();
    List<Expression> predicates = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      domain.put(correlatedVariables.get(index), columns.get(index));
      predicates.add(
          new Comparison(
              ComparisonOperator.NOT_DISTINCT, correlatedVariables.get(index), columns.get(index)));
    }
    return new Unnested(plan, predicates, domain, List.of());
  }

  private static List<Variable> unite(List<Variable> first, List<Variable> second) {
    return new ArrayList<>(new LinkedHashSet<>(concatenate(first, second)));
  }
}
