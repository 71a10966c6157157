package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;
import static io.wharf.sql.optimizer.ExpressionAnalysis.mayFail;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesAny;
import static io.wharf.sql.optimizer.Plans.addFilter;
import static io.wharf.sql.optimizer.Plans.appendColumns;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.optimizer.Plans.selectColumns;
import static io.wharf.sql.plan.Expressions.collectVariables;
import static io.wharf.sql.plan.Expressions.combineConjuncts;
import static io.wharf.sql.plan.Expressions.splitConjuncts;

import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Coalesce;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Barrier;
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
import io.wharf.sql.plan.PlanNode.TopKeys;
import io.wharf.sql.plan.PlanNode.UnionAll;
import io.wharf.sql.plan.PlanNode.Values;
import io.wharf.sql.plan.PlanNode.Window;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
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
 *
 * <p>The result is that of evaluating the inner plan for each outer row: a volatile call is made
 * again for each, and an inner row that no outer row selects raises no error.
 */
final class DependentJoin {
  private final OptimizerContext context;
  private final PlanNode inner;
  private final OuterRows outer;

  /**
   * An uncorrelated form of a subplan. For any outer row, the rows of the subplan are those of
   * {@code plan} that satisfy {@code predicates}.
   *
   * @param domain the column of {@code plan} that holds each correlated variable; empty if the plan
   *     has not been joined with the domain
   * @param ordering the order that a Limit above would observe
   * @param restricted whether {@code plan} has only rows that some outer row selects
   */
  private record Unnested(
      PlanNode plan,
      List<Expression> predicates,
      Map<Variable, Variable> domain,
      List<SortKey> ordering,
      boolean restricted) {
    Unnested withPlan(PlanNode newPlan) {
      return new Unnested(newPlan, predicates, domain, ordering, restricted);
    }

    Unnested withOrdering(List<SortKey> newOrdering) {
      return new Unnested(plan, predicates, domain, newOrdering, restricted);
    }

    /** Returns the columns of the plan that the predicates use. */
    List<Variable> getKeys() {
      Set<Variable> keys = collectVariables(combineConjuncts(predicates));
      keys.retainAll(plan.outputs());
      return List.copyOf(keys);
    }
  }

  DependentJoin(PlanNode outer, PlanNode inner, OptimizerContext context) {
    this(outer, inner, findCorrelatedVariables(outer, inner), context);
  }

  private DependentJoin(
      PlanNode outer, PlanNode inner, List<Variable> variables, OptimizerContext context) {
    this.context = context;
    this.inner = inner;
    this.outer =
        new OuterRows(
            outer, variables, !variables.isEmpty() && Plans.containsVolatileCall(inner), context);
  }

  static List<Variable> findCorrelatedVariables(PlanNode outer, PlanNode inner) {
    Set<Variable> free = PlanVariables.collectFree(inner);
    return free.isEmpty() ? List.of() : free.stream().filter(outer.outputs()::contains).toList();
  }

  /**
   * A volatile {@code part} of the inner plan depends on the outer row even if it reads none of it.
   */
  private DependentJoin withInner(PlanNode part) {
    return Plans.containsVolatileCall(part)
        ? new DependentJoin(outer.getPlan(), part, outer.getVariables(), context)
        : new DependentJoin(outer.getPlan(), part, context);
  }

  static boolean hasExactlyOneRow(PlanNode node) {
    return switch (node) {
      case Project project -> hasExactlyOneRow(project.input());
      case Aggregate aggregate -> aggregate.keys().isEmpty();
      case Values values -> values.rows().size() == 1;
      case Scan _,
          ExternalInput _,
          Series _,
          Filter _,
          Barrier _,
          TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          Expand _,
          Join _,
          Sort _,
          Limit _,
          Window _,
          UnionAll _,
          CteReference _,
          ExchangeInput _ ->
          false;
    };
  }

  private boolean isCorrelated() {
    return !outer.getVariables().isEmpty();
  }

  /** Returns the inner join. Its outputs include those of both plans. */
  PlanNode joinInner(Expression condition) {
    if (!isCorrelated()) {
      return createJoin(JoinKind.INNER, outer.getPlan(), inner, condition);
    }
    PlanNode joined =
        switch (inner) {
          case Project(var input, var assignments) -> {
            PlanNode source = withInner(input).joinInner(Expression.TRUE);
            yield new Project(
                Plans.hasExpression(inner, ExpressionAnalysis::isPartial)
                    ? Plans.addBarrier(source)
                    : source,
                concatenate(Plans.passThrough(outer.getPlan().outputs()), assignments));
          }
          case Filter(var input, var predicate) -> withInner(input).joinInner(predicate);
          case Series series ->
              PlanNodes.mapChildren(series, input -> withInner(input).joinInner(Expression.TRUE));
          case Aggregate aggregate when aggregate.keys().isEmpty() -> {
            Unnested input = unnestAggregateInput(aggregate);
            yield joinGlobalAggregate(outer.getPlan(), Map.of(), aggregate, input);
          }
          case Scan _,
              ExternalInput _,
              Values _,
              Barrier _,
              Aggregate _,
              TopKeys _,
              PlanNode.Recursion _,
              PlanNode.WorkingTable _,
              Expand _,
              Join _,
              Sort _,
              Limit _,
              Window _,
              UnionAll _,
              CteReference _,
              ExchangeInput _ ->
              join(JoinKind.INNER, Expression.TRUE, null);
        };
    return addFilter(joined, splitConjuncts(condition));
  }

  /**
   * Returns the join of a kind that preserves no inner row. {@code mark} is null unless it is MARK.
   */
  PlanNode join(JoinKind kind, Expression condition, @Nullable Variable mark) {
    if (!isCorrelated()) {
      return createJoin(kind, outer.getPlan(), inner, condition, mark);
    }
    if (kind == JoinKind.LEFT || kind == JoinKind.SINGLE) {
      Set<Variable> used = collectVariables(condition);
      ProjectionPullup.Split split =
          ProjectionPullup.splitProjection(
              inner,
              assignment ->
                  mayFail(assignment.expression()) && !used.contains(assignment.variable()),
              true,
              context);
      if (!split.deferred().isEmpty()) {
        return appendColumns(
            Plans.addBarrier(withInner(split.plan()).join(kind, condition, mark)),
            split.deferred());
      }
    }
    if (inner instanceof Filter filter && mayFail(filter.predicate())) {
      PlanNode joined = tryJoinOnFilter(filter, kind, condition, mark);
      if (joined != null) {
        return joined;
      }
    }
    // PostgreSQL too filters all inner rows of a simple EXISTS or IN, which narrows the scan.
    Unnested unnested =
        (kind == JoinKind.SEMI || kind == JoinKind.ANTI)
                && inner instanceof Filter filter
                && !(filter.input() instanceof Aggregate)
                && !withInner(filter.input()).isCorrelated()
            ? applyPredicate(unnest(filter.input()), filter.predicate(), false)
            : unnest(inner);
    return createJoin(
        kind,
        outer.getPlan(),
        unnested.plan(),
        Connectives.conjoin(concatenate(unnested.predicates(), List.of(condition))),
        mark);
  }

  /**
   * Moves the volatile conjuncts of {@code filter} into the join condition, which is evaluated for
   * each pair of rows and needs no domain. Returns null if there is none, or one guards a conjunct.
   */
  private @Nullable PlanNode tryJoinOnFilter(
      Filter filter, JoinKind kind, Expression condition, @Nullable Variable mark) {
    List<Expression> kept = new ArrayList<>();
    List<Expression> moved = new ArrayList<>();
    for (Expression conjunct : splitConjuncts(filter.predicate())) {
      if (isVolatile(conjunct)) {
        moved.add(conjunct);
      } else if (!moved.isEmpty() && ExpressionAnalysis.isPartial(conjunct)) {
        return null;
      } else {
        kept.add(conjunct);
      }
    }
    return moved.isEmpty()
        ? null
        : withInner(addFilter(filter.input(), kept))
            .join(kind, Connectives.conjoin(concatenate(List.of(condition), moved)), mark);
  }

  private Unnested unnest(PlanNode node) {
    context.checkCancellation();
    boolean carriesOrder =
        node instanceof Sort || node instanceof Project || node instanceof Filter;
    if (!carriesOrder
        && Collections.disjoint(PlanVariables.collectFree(node), outer.getVariables())
        && !Plans.containsVolatileCall(node)) {
      OrderedPlan ordered = OrderedPlan.exposeKeys(node);
      return new Unnested(ordered.plan(), List.of(), Map.of(), ordered.keys(), false);
    }
    return switch (node) {
      case Filter filter -> unnestFilter(filter);
      case Barrier barrier -> {
        Unnested input = unnest(barrier.input());
        if (Plans.containsPartialExpression(inner)) {
          input = restrictRows(input);
        }
        yield input.withPlan(Plans.addBarrier(input.plan()));
      }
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
                window.ordering().isEmpty()
                    ? concatenate(input.ordering(), window.tieBreakers())
                    : window.tieBreakers(),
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
      case TopKeys _ -> throw new IllegalArgumentException("not a node of a logical plan: " + node);
      case Scan _,
          ExternalInput _,
          CteReference _,
          ExchangeInput _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _ ->
          throw new IllegalStateException("correlated leaf: " + node);
    };
  }

  private Unnested unnestFilter(Filter filter) {
    Set<Variable> used = collectVariables(filter.predicate());
    ProjectionPullup.Split split =
        ProjectionPullup.splitProjection(
            filter.input(),
            assignment ->
                !Collections.disjoint(used, outer.getVariables())
                    && !used.contains(assignment.variable())
                    && mayFail(assignment.expression()),
            false,
            context);
    return split.deferred().isEmpty()
        ? applyPredicate(unnest(filter.input()), filter.predicate(), true)
        : unnest(appendColumns(new Filter(split.plan(), filter.predicate()), split.deferred()));
  }

  /** With {@code defersErrors}, a conjunct fails only on a row that some outer row selects. */
  private Unnested applyPredicate(Unnested unnested, Expression predicate, boolean defersErrors) {
    Unnested input = isVolatile(predicate) ? bindDomain(unnested) : unnested;
    List<Expression> local = new ArrayList<>();
    List<Expression> deferred = new ArrayList<>();
    List<Expression> partial = new ArrayList<>();
    List<Expression> pulled = new ArrayList<>(input.predicates());
    boolean mayDefer =
        defersErrors && (!pulled.isEmpty() || usesAny(predicate, outer.getVariables()));
    for (Expression conjunct : splitConjuncts(substitute(predicate, input.domain()))) {
      if (usesAny(conjunct, outer.getVariables())) {
        (defersErrors && ExpressionAnalysis.isPartial(conjunct) ? partial : pulled).add(conjunct);
      } else if (!mayDefer || !mayFail(conjunct)) {
        local.add(conjunct);
      } else if (ExpressionAnalysis.mayBeJoinKey(conjunct, input.plan())) {
        local.addAll(deferred);
        deferred.clear();
        local.add(conjunct);
      } else {
        deferred.add(conjunct);
      }
    }
    if (!partial.isEmpty()) {
      // Behind a guard, it is neither a hash key nor a filter on one input.
      pulled.add(ExpressionAnalysis.addGuard(conjoinNonPartial(pulled), combineConjuncts(partial)));
    }
    pulled = splitConjuncts(Connectives.conjoin(pulled));
    local.addAll(0, inferEqualities(input, pulled));
    Unnested filtered =
        new Unnested(
            addFilter(input.plan(), local),
            pulled,
            input.domain(),
            input.ordering(),
            input.restricted() && pulled.equals(input.predicates()));
    if (deferred.isEmpty()) {
      return filtered;
    }
    Unnested restricted = restrictRows(filtered);
    return restricted.withPlan(addFilter(restricted.plan(), deferred));
  }

  /**
   * Returns the equalities of two inner values that {@code predicates} equate with one outer value,
   * except those that the predicates of {@code input} imply. Without them, a join of the two
   * values' relations would be a cross product.
   */
  private static List<Expression> inferEqualities(Unnested input, List<Expression> predicates) {
    Map<Expression, Comparison> firstByOuterValue = new HashMap<>();
    List<Expression> equalities = new ArrayList<>();
    for (Expression predicate : predicates) {
      Comparison equality = ExpressionAnalysis.findEquality(predicate, input.plan().outputs());
      if (equality == null || mayFail(equality.left())) {
        continue;
      }
      Comparison first = firstByOuterValue.putIfAbsent(equality.right(), equality);
      if (first != null && !input.predicates().contains(predicate)) {
        equalities.add(
            new Comparison(
                first.operator() == ComparisonOperator.EQUAL
                    ? ComparisonOperator.EQUAL
                    : equality.operator(),
                first.left(),
                equality.left()));
      }
    }
    return equalities;
  }

  /** Drops the rows that no outer row selects, ahead of an operator that could fail on them. */
  private Unnested restrictRows(Unnested input) {
    Expression condition = conjoinNonPartial(input.predicates());
    if (condition.equals(Expression.TRUE)) {
      return input;
    }
    if (input.restricted()) {
      return input.withPlan(Plans.addBarrier(input.plan()));
    }
    if (PlanVariables.collectFree(outer.getPlan()).isEmpty()) {
      // Unlike the domain, this keeps the predicates, through which filters reach the inner scans.
      return new Unnested(
          new Barrier(outer.retainMatches(input.plan(), condition)),
          input.predicates(),
          input.domain(),
          input.ordering(),
          true);
    }
    // The enclosing DependentJoin could not pull predicates out of a semi-join's right input.
    return OptimizerContext.canMakeRepeatable(outer.getPlan()) ? bindDomain(input) : input;
  }

  private static Expression conjoinNonPartial(List<Expression> predicates) {
    return combineConjuncts(
        predicates.stream().filter(predicate -> !ExpressionAnalysis.isPartial(predicate)).toList());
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

  /**
   * Unnests {@code input} to a form on which the expressions of {@code parent} can be evaluated.
   */
  private Unnested unnestInput(PlanNode parent, PlanNode input) {
    Unnested unnested = unnest(input);
    if (Plans.hasExpression(parent, this::dependsOnOuterRow)) {
      unnested = bindDomain(unnested);
    }
    return Plans.mayFail(parent) ? restrictRows(unnested) : unnested;
  }

  private boolean dependsOnOuterRow(Expression expression) {
    return isVolatile(expression) || usesAny(expression, outer.getVariables());
  }

  private Unnested unnestAggregate(Aggregate aggregate) {
    Unnested input = unnestAggregateInput(aggregate);
    if (!aggregate.keys().isEmpty()) {
      return input
          .withPlan(
              new Aggregate(
                  input.plan(),
                  unite(aggregate.keys(), input.getKeys()),
                  addInputOrdering(aggregate, input),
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
    for (AggregateCall call : addInputOrdering(aggregate, input)) {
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

  /**
   * Unnesting removes the sorts of {@code input}, so a call that observes the order sorts itself.
   */
  private static List<AggregateCall> addInputOrdering(Aggregate aggregate, Unnested input) {
    return aggregate.calls().stream()
        .map(
            call ->
                call.function().isOrderSensitive() && call.ordering().isEmpty() && !call.distinct()
                    ? call.withoutDistinct(input.ordering())
                    : call)
        .toList();
  }

  private Unnested unnestAggregateInput(Aggregate aggregate) {
    Unnested rows = unnest(aggregate.input());
    Unnested nearest = tryKeepNearestRows(rows, AsOfRewriter.findDecidingOrder(aggregate), 1);
    return requireKeys(nearest == null ? rows : nearest);
  }

  /** See {@link AsOfRewriter#tryRewrite}. */
  private @Nullable Unnested tryKeepNearestRows(
      Unnested input, List<SortKey> ordering, long count) {
    AsOfRewriter.NearestRows nearest =
        AsOfRewriter.tryRewrite(input.plan(), input.predicates(), ordering, count, context);
    return nearest == null
        ? null
        : new Unnested(
            nearest.plan(), nearest.predicates(), input.domain(), input.ordering(), false);
  }

  private Unnested unnestLimit(Limit limit) {
    Unnested rows = unnest(limit.input());
    RowLimit bounds = RowLimit.of(limit);
    Unnested nearest = tryKeepNearestRows(rows, rows.ordering(), bounds.getInputRowCount());
    if (nearest != null && bounds.offset() == 0) {
      return nearest;
    }
    Unnested input = requireKeys(nearest == null ? rows : nearest);
    Variable rowNumber = context.allocate("row_number", Type.BIGINT);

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
            Plans.numberRows(input.plan(), input.getKeys(), input.ordering(), rowNumber), inRange));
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
          condition,
          true);
    }
    Unnested preserved = dependsOnOuterRow(condition) ? bindDomain(left) : left;
    if (Plans.mayFail(join)) {
      preserved = restrictRows(preserved);
    }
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
            outer.getVariables(),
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
    List<Variable> columns = mapAll(outer.getVariables(), context::duplicate);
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
        appendColumns(input.plan(), computedKeys),
        predicates,
        input.domain(),
        input.ordering(),
        input.restricted());
  }

  private Unnested bindDomain(Unnested input) {
    if (!input.domain().isEmpty()) {
      return input;
    }
    Unnested domain = createDomain();
    Expression condition = substitute(combineConjuncts(input.predicates()), domain.domain());
    PlanNode joined = createJoin(JoinKind.INNER, input.plan(), domain.plan(), condition);
    return domain
        .withPlan(input.predicates().isEmpty() ? joined : new Barrier(joined))
        .withOrdering(input.ordering());
  }

  private Unnested createDomain() {
    PlanNode domain = outer.createDomain();
    return withDomain(domain, domain.outputs());
  }

  /** {@code columns} of {@code plan} hold the correlated variables, in order. */
  private Unnested withDomain(PlanNode plan, List<Variable> columns) {
    Map<Variable, Variable> domain = new LinkedHashMap<>();
    List<Expression> predicates = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      domain.put(outer.getVariables().get(index), columns.get(index));
      predicates.add(
          new Comparison(
              ComparisonOperator.NOT_DISTINCT,
              outer.getVariables().get(index),
              columns.get(index)));
    }
    return new Unnested(plan, predicates, domain, List.of(), true);
  }

  private static List<Variable> unite(List<Variable> first, List<Variable> second) {
    return new ArrayList<>(new LinkedHashSet<>(concatenate(first, second)));
  }
}
