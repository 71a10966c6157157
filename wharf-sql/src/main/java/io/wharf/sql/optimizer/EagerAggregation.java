package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.plan.Expressions.collectVariables;
import static java.util.Objects.requireNonNull;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates one input of a join before the join (Yan and Larson's eager aggregation). That input
 * is grouped by the columns that the join and the grouping keys read, and the aggregation above
 * combines the results.
 *
 * <p>Rows without a match are aggregated too, so a call is moved only if its argument cannot fail
 * and its sum has digits to spare.
 */
final class EagerAggregation {
  private static final double MIN_ROWS_PER_GROUP = 8;
  private static final double MAX_PARTIAL_GROUP_COUNT = 2_000_000;

  /** A join that keeps less of the input is better served by a dynamic filter. */
  private static final double MIN_JOINED_FRACTION = 0.5;

  private static final double MIN_EXPENSIVE_FANOUT = 2;

  private final OptimizerContext context;
  private final Aggregate aggregate;

  /** The joins from the aggregation down to {@code input}. All but the last are inner joins. */
  private final List<Join> path;

  private final Join join;

  /** The aggregation's input columns as expressions of the join's outputs. */
  private final Map<Variable, Expression> definitions;

  private final boolean isLeft;
  private final PlanNode input;
  private final Set<Variable> inputColumns;

  /** Whether the join emits rows in which all of {@code inputColumns} are NULL. */
  private final boolean isNullExtended;

  private EagerAggregation(
      OptimizerContext context,
      Aggregate aggregate,
      Map<Variable, Expression> definitions,
      List<Join> path,
      boolean isLeft) {
    this.context = context;
    this.aggregate = aggregate;
    this.definitions = definitions;
    this.path = path;
    this.isLeft = isLeft;
    join = path.getLast();
    input = isLeft ? join.left() : join.right();
    inputColumns = new HashSet<>(input.outputs());
    isNullExtended =
        join.kind() == JoinKind.FULL || join.kind() == (isLeft ? JoinKind.RIGHT : JoinKind.LEFT);
  }

  /** Runs after joins are ordered, and before they have keys. */
  static PlanNode rewrite(PlanNode original, OptimizerContext context) {
    context.checkCancellation();
    PlanNode node =
        original instanceof Aggregate aggregate ? rewriteAggregate(aggregate, context) : original;
    return PlanNodes.mapChildren(node, child -> rewrite(child, context));
  }

  private static PlanNode rewriteAggregate(Aggregate aggregate, OptimizerContext context) {
    PlanNode source = aggregate.input();
    while (source instanceof Project project) {
      source = project.input();
    }
    if (!(source instanceof Join)) {
      return aggregate;
    }
    Project used =
        new Project(
            aggregate.input(),
            Plans.passThrough(List.copyOf(PlanVariables.collectUsed(aggregate))));
    while (used.input() instanceof Project inner) {
      if (!isRenaming(used) && !isRenaming(inner)) {
        return aggregate;
      }
      Map<Variable, Expression> innerDefinitions = Plans.indexByVariable(inner.assignments());
      used =
          new Project(
              inner.input(),
              mapAll(
                  used.assignments(),
                  column ->
                      new Assignment(
                          column.variable(),
                          ExpressionAnalysis.substitute(column.expression(), innerDefinitions))));
    }
    EagerAggregation chosen =
        Plans.hasExpression(used, ExpressionAnalysis::isVolatile)
            ? null
            : findCandidate(
                context,
                aggregate,
                Plans.indexByVariable(used.assignments()),
                List.of((Join) source));
    if (chosen == null) {
      return aggregate;
    }
    FastPath.EAGER_AGGREGATION.recordUse();
    return chosen.createPlan();
  }

  /** Returns the lowest profitable input at or below the last join of {@code path}, or null. */
  private static @Nullable EagerAggregation findCandidate(
      OptimizerContext context,
      Aggregate aggregate,
      Map<Variable, Expression> definitions,
      List<Join> path) {
    Join join = path.getLast();
    if (Plans.hasExpression(join, ExpressionAnalysis::isVolatile)) {
      return null;
    }
    for (boolean isLeft : new boolean[] {true, false}) {
      EagerAggregation candidate =
          new EagerAggregation(context, aggregate, definitions, path, isLeft);
      if (!candidate.isApplicable()) {
        continue;
      }
      EagerAggregation lower =
          join.kind() == JoinKind.INNER && candidate.input instanceof Join next
              ? findCandidate(context, aggregate, definitions, concatenate(path, List.of(next)))
              : null;
      if (lower != null || candidate.isProfitable()) {
        return lower != null ? lower : candidate;
      }
    }
    return null;
  }

  private static boolean isRenaming(Project project) {
    return project.assignments().stream()
        .allMatch(column -> ExpressionAnalysis.isTrivial(column.expression()));
  }

  private boolean isApplicable() {
    boolean emitsEachRow =
        switch (join.kind()) {
          case INNER, LEFT, RIGHT, FULL -> true;
          case SEMI, ANTI, MARK, SINGLE -> isLeft;
          case RIGHT_SEMI, RIGHT_ANTI -> !isLeft;
        };
    List<Variable> keys = listInnerKeys();
    // An aggregation without keys would turn an empty input into a row.
    return emitsEachRow
        && !keys.isEmpty()
        && keys.stream().noneMatch(key -> key.type().hasUnequalEquivalents())
        && aggregate.calls().stream().allMatch(this::isMovable);
  }

  private boolean isMovable(AggregateCall call) {
    return Reaggregation.supportsCall(call)
        && listCallInputs(call).stream()
            .map(this::getDefinition)
            .allMatch(
                expression ->
                    ExpressionAnalysis.usesOnly(expression, inputColumns)
                        && (isNullExtended
                            ? expression instanceof Variable
                            : !ExpressionAnalysis.mayFail(expression)));
  }

  /** A probe of a replicated table costs less than grouping a row: see journal/sql-cliffs.md. */
  private boolean isProfitable() {
    CardinalityEstimator estimator = context.getEstimator();
    double rowCount = estimator.estimateRowCount(input);
    double joinedCount = estimator.estimateRowCount(join);
    double groupCount = estimator.multiplyDistinctCounts(listInnerKeys());
    if (!FastPath.EAGER_AGGREGATION.admits(rowCount)
        || path.stream()
            .anyMatch(
                above -> estimator.estimateRowCount(above) < MIN_JOINED_FRACTION * rowCount)) {
      return false;
    }
    if (FastPath.EAGER_AGGREGATION.admits(groupCount) && groupsByKeyAndStrings()) {
      return true;
    }
    if (groupCount * MIN_ROWS_PER_GROUP > rowCount) {
      return false;
    }
    // A shuffle shrinks only if each worker's partial step holds, and reduces, its groups.
    boolean shrinksShuffle =
        estimator.estimateRowCount(isLeft ? join.right() : join.left())
                > Plans.MAX_REPLICATED_ROW_COUNT
            && groupCount <= MAX_PARTIAL_GROUP_COUNT
            && groupCount * MIN_ROWS_PER_GROUP * estimator.getWorkerCount() <= rowCount;
    return isNullExtended || joinedCount >= MIN_EXPENSIVE_FANOUT * rowCount || shrinksShuffle;
  }

  /**
   * Returns whether the groups are those of the join's key, with several strings of the other
   * input. Only the narrow groups below the join are then exchanged.
   */
  private boolean groupsByKeyAndStrings() {
    List<Expression> keys = mapAll(aggregate.keys(), this::getDefinition);
    Expression.Comparison equality =
        ExpressionAnalysis.findEquality(join.condition(), input.outputs());
    return equality != null
        && listInnerKeys().equals(List.of(equality.left()))
        && (keys.contains(equality.left()) || keys.contains(equality.right()))
        && keys.stream()
                .filter(
                    key -> key.type().isString() && !ExpressionAnalysis.usesAny(key, inputColumns))
                .count()
            > 1;
  }

  private List<Variable> listInnerKeys() {
    Set<Variable> used = new HashSet<>();
    path.forEach(above -> used.addAll(collectVariables(above.condition())));
    aggregate.keys().forEach(key -> used.addAll(collectVariables(getDefinition(key))));
    return input.outputs().stream().filter(used::contains).distinct().toList();
  }

  private PlanNode createPlan() {
    List<Variable> innerKeys = listInnerKeys();
    List<Assignment> innerInputs = Plans.passThrough(innerKeys);
    List<Assignment> outerInputs =
        Plans.assignAll(aggregate.keys(), mapAll(aggregate.keys(), this::getDefinition));
    List<Assignment> results = Plans.passThrough(aggregate.keys());
    List<AggregateCall> innerCalls = new ArrayList<>();
    List<AggregateCall> outerCalls = new ArrayList<>();
    for (AggregateCall call : aggregate.calls()) {
      AggregateCall inner = createInnerCall(call, innerInputs);
      Expression partial =
          isNullExtended && listCallInputs(call).isEmpty()
              ? Reaggregation.replaceNull(inner.output(), 1)
              : inner.output();
      Reaggregation outer = Reaggregation.create(call, assign(partial, outerInputs), context);
      results.add(new Assignment(call.output(), outer.result()));
      innerCalls.add(inner);
      outerCalls.add(outer.outerCall());
    }
    PlanNode groups =
        new Aggregate(new Project(input, innerInputs), innerKeys, innerCalls, Step.SINGLE);
    Join joined =
        Plans.createJoin(
            join.kind(),
            isLeft ? groups : join.left(),
            isLeft ? join.right() : groups,
            join.condition(),
            join.mark());
    for (int index = path.size() - 2; index >= 0; index--) {
      Join above = path.get(index);
      boolean replacesLeft = above.left().equals(path.get(index + 1));
      joined =
          Plans.createJoin(
              JoinKind.INNER,
              replacesLeft ? joined : above.left(),
              replacesLeft ? above.right() : joined,
              above.condition());
    }
    return new Project(
        new Aggregate(new Project(joined, outerInputs), aggregate.keys(), outerCalls, Step.SINGLE),
        results);
  }

  private AggregateCall createInnerCall(AggregateCall call, List<Assignment> inputs) {
    List<Variable> arguments = new ArrayList<>();
    for (Variable argument : call.arguments()) {
      // The sum of a narrower integer is a bigint, which could overflow.
      boolean needsWidening =
          call.function() == AggregateFunction.SUM && call.output().type().isInteger();
      Expression value = getDefinition(argument);
      arguments.add(assign(needsWidening ? new Cast(value, Type.BIGINT, false) : value, inputs));
    }
    Variable filter = call.filter();
    return createCall(
        call.function(), arguments, filter == null ? null : assign(getDefinition(filter), inputs));
  }

  private AggregateCall createCall(
      AggregateFunction function, List<Variable> arguments, @Nullable Variable filter) {
    List<Type> types = Expressions.getTypes(arguments);
    Variable output = context.allocate(function.getSqlName(), function.resolve(types).resultType());
    return new AggregateCall(output, function, arguments, types, false, filter, List.of());
  }

  private Variable assign(Expression expression, List<Assignment> assignments) {
    Variable variable =
        context.allocate(
            expression instanceof Variable column ? column.name() : "expression",
            expression.type());
    assignments.add(new Assignment(variable, expression));
    return variable;
  }

  private Expression getDefinition(Variable column) {
    return requireNonNull(definitions.get(column));
  }

  private static List<Variable> listCallInputs(AggregateCall call) {
    return Stream.concat(call.arguments().stream(), Stream.ofNullable(call.filter())).toList();
  }
}
