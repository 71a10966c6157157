package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.concatenate;
import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;
import static io.wharf.sql.optimizer.ExpressionAnalysis.mayFail;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesAny;
import static io.wharf.sql.optimizer.Plans.appendColumns;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.plan.Expressions.combineConjuncts;
import static io.wharf.sql.plan.Expressions.splitConjuncts;
import static java.util.Objects.requireNonNull;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.And;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Coalesce;
import io.wharf.sql.plan.Expression.Comparison;
import io.wharf.sql.plan.Expression.IsNull;
import io.wharf.sql.plan.Expression.Not;
import io.wharf.sql.plan.Expression.Or;
import io.wharf.sql.plan.Expression.Subquery;
import io.wharf.sql.plan.Expression.SubqueryKind;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The input of a node with subqueries, which grows by one join for each.
 *
 * <p>A join evaluates its subquery for all rows. A guard is a predicate, never NULL, that is true
 * for the rows that reach an expression; the others must raise no error in it.
 */
final class SubqueryJoiner {
  /** The value of a subquery, valid for the rows that satisfy {@code guard}. */
  private record Replacement(Expression guard, Expression value) {}

  private final OptimizerContext context;
  private final Map<Subquery, Replacement> replacements = new HashMap<>();
  private PlanNode plan;

  SubqueryJoiner(PlanNode plan, OptimizerContext context) {
    this.plan = plan;
    this.context = context;
  }

  PlanNode getPlan() {
    return plan;
  }

  /** Returns {@code expression} over the columns of {@link #getPlan}, which it extends. */
  Expression replaceSubqueries(Expression expression) {
    return ExpressionAnalysis.containsSubquery(expression)
        ? protectPartial(replaceSubqueries(expression, Expression.TRUE))
        : expression;
  }

  /** Keeps {@code expression} above the joins if it is partial, and returns it. */
  private Expression protectPartial(Expression expression) {
    if (ExpressionAnalysis.isPartial(expression)) {
      plan = Plans.addBarrier(plan);
    }
    return expression;
  }

  void filter(Expression conjunct) {
    switch (conjunct) {
      case Subquery subquery when subquery.kind() != SubqueryKind.SCALAR ->
          joinMatches(prepare(subquery, Expression.TRUE), JoinKind.SEMI, null);
      case Not(Subquery subquery) when subquery.kind() != SubqueryKind.SCALAR ->
          filterNegated(prepare(subquery, Expression.TRUE));
      case Variable _,
          Expression.Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Case _,
          Coalesce _,
          Expression.Fail _,
          Subquery _ -> {
        Expression predicate = protectPartial(replaceInPredicate(conjunct, Expression.TRUE));
        plan = new Filter(plan, predicate);
      }
    }
  }

  private void filterNegated(Subquery subquery) {
    if (isTwoValued(subquery)) {
      joinMatches(subquery, JoinKind.ANTI, null);
    } else if (!OptimizerContext.canMakeRepeatable(subquery.plan())) {
      Expression any = aggregateTests(subquery);
      plan = new Filter(plan, new Not(any));
    } else {
      Subquery repeatable = makeRepeatable(subquery);
      joinMatches(repeatable, JoinKind.ANTI, null);
      Expression anyUnknown = findUnknownTest(repeatable);
      plan = new Filter(plan, new Not(anyUnknown));
    }
  }

  /** Where NULL is the same as false, ANY needs no search for an unknown test. */
  private Expression replaceInPredicate(Expression predicate, Expression guard) {
    if (predicate instanceof And || predicate instanceof Or) {
      return replaceInOperands(predicate, guard, this::replaceInPredicate);
    }
    return predicate instanceof Subquery subquery && subquery.kind() == SubqueryKind.ANY
        ? markMatches(skipUnreached(prepare(skipIfNeverReached(subquery, guard), guard), guard))
        : replaceSubqueries(predicate, guard);
  }

  private Expression replaceSubqueries(Expression expression, Expression guard) {
    if (!ExpressionAnalysis.containsSubquery(expression)) {
      return expression;
    }
    return switch (expression) {
      case Subquery subquery -> reuseOrReplace(subquery, guard);
      case Case searched -> replaceInBranches(searched, guard);
      case And _, Or _, Coalesce _ -> replaceInOperands(expression, guard, this::replaceSubqueries);
      case Variable _,
          Expression.Constant _,
          Expression.Parameter _,
          Expression.Call _,
          Expression.Cast _,
          Expression.Condition _,
          Expression.Fail _ ->
          Expressions.mapChildren(expression, child -> replaceSubqueries(child, guard));
    };
  }

  private Expression replaceInBranches(Case searched, Expression guard) {
    List<When> branches = new ArrayList<>();
    Expression remaining = guard;
    for (When branch : searched.branches()) {
      Expression condition =
          computeIfVolatile(replaceSubqueries(branch.condition(), remaining), remaining);
      branches.add(
          new When(
              condition,
              replaceSubqueries(branch.result(), narrowGuard(remaining, testTrue(condition)))));
      remaining = narrowGuard(remaining, new Not(testTrue(condition)));
    }
    return new Case(branches, replaceSubqueries(searched.otherwise(), remaining), searched.type());
  }

  /** Applies {@code replacer} to each operand of an AND, OR or COALESCE and to its guard. */
  private Expression replaceInOperands(
      Expression parent, Expression guard, BinaryOperator<Expression> replacer) {
    List<Expression> operands = Expressions.getChildren(parent);
    int lastIndex = operands.size() - 1;
    while (lastIndex >= 0 && !ExpressionAnalysis.containsSubquery(operands.get(lastIndex))) {
      lastIndex--;
    }
    Expression remaining = guard;
    for (int index = 0; index <= lastIndex; index++) {
      Expression operand = replacer.apply(operands.get(index), remaining);
      if (index < lastIndex) {
        operand = computeIfVolatile(operand, remaining);
        remaining =
            narrowGuard(
                remaining,
                parent instanceof Coalesce
                    ? new IsNull(operand)
                    : new Not(testTrue(parent instanceof And ? new Not(operand) : operand)));
      }
      operands.set(index, operand);
    }
    Iterator<Expression> replaced = operands.iterator();
    return Expressions.mapChildren(parent, _ -> replaced.next());
  }

  /**
   * Makes a volatile {@code operand} a column, so that a guard can repeat it. A correlated plan
   * gets no such column, because it could then not be copied.
   */
  private Expression computeIfVolatile(Expression operand, Expression guard) {
    Expression guarded = ExpressionAnalysis.addGuard(guard, operand);
    return isVolatile(operand) && !readsEnclosingQuery(guarded)
        ? appendColumn("operand", guarded)
        : operand;
  }

  private Variable appendColumn(String name, Expression value) {
    Variable column = context.allocate(name, value.type());
    Assignment assignment = new Assignment(column, protectPartial(value));
    plan = appendColumns(plan, List.of(assignment));
    return column;
  }

  /**
   * If {@code subquery} could fail on an outer value, returns replacements for its correlated
   * variables that are NULL where {@code guard} is false.
   */
  private Map<Variable, Variable> maskCorrelatedVariables(Subquery subquery, Expression guard) {
    if (guard.equals(Expression.TRUE)) {
      return Map.of();
    }
    Map<Variable, Variable> masks = new HashMap<>();
    for (Variable variable : DependentJoin.findCorrelatedVariables(plan, subquery.plan())) {
      if (PlanVariables.containsMatch(
          subquery.plan(),
          node ->
              Plans.hasExpression(
                  node,
                  expression -> usesAny(expression, List.of(variable)) && mayFail(expression)))) {
        masks.put(variable, appendColumn("key", ExpressionAnalysis.addGuard(guard, variable)));
      }
    }
    return masks;
  }

  /** BETWEEN, NULLIF and a simple CASE repeat their operand, which needs only one join. */
  private Expression reuseOrReplace(Subquery subquery, Expression guard) {
    Replacement earlier = replacements.get(subquery);
    if (earlier != null && splitConjuncts(guard).containsAll(splitConjuncts(earlier.guard()))) {
      return earlier.value();
    }
    Expression value = replaceSubquery(prepare(skipIfNeverReached(subquery, guard), guard), guard);
    if (!isVolatile(subquery) && !Plans.containsVolatileCall(subquery.plan())) {
      replacements.put(subquery, new Replacement(guard, value));
    }
    return value;
  }

  private Expression replaceSubquery(Subquery prepared, Expression guard) {
    if (prepared.kind() == SubqueryKind.SCALAR) {
      return joinScalar(prepared.plan(), prepared.plan().outputs().getFirst(), guard);
    }
    Subquery subquery = skipUnreached(prepared, guard);
    if (isTwoValued(subquery)) {
      return markMatches(subquery);
    }
    if (!OptimizerContext.canMakeRepeatable(subquery.plan())) {
      return aggregateTests(subquery);
    }
    Subquery repeatable = makeRepeatable(subquery);
    return combineTests(markMatches(repeatable), findUnknownTest(repeatable));
  }

  /** Returns the value of an ANY subquery from one evaluation, which cannot use a hash join. */
  private Expression aggregateTests(Subquery subquery) {
    Variable test = context.allocate("test", Type.BOOLEAN);
    Variable isNull = context.allocate("is_null", Type.BOOLEAN);
    PlanNode tests =
        new Project(
            subquery.plan(), List.of(new Assignment(test, requireNonNull(subquery.test()))));
    AggregateCall anyTrue = createDisjunction("any_true", test);
    AggregateCall anyNull = createDisjunction("any_null", isNull);
    PlanNode summary =
        new Aggregate(
            appendColumns(tests, List.of(new Assignment(isNull, new IsNull(test)))),
            List.of(),
            List.of(anyTrue, anyNull),
            Step.SINGLE);
    plan = new DependentJoin(plan, summary, context).joinInner(Expression.TRUE);
    return combineTests(anyTrue.output(), anyNull.output());
  }

  private AggregateCall createDisjunction(String name, Variable argument) {
    return new AggregateCall(
        context.allocate(name, Type.BOOLEAN),
        AggregateFunction.BOOL_OR,
        List.of(argument),
        List.of(Type.BOOLEAN),
        false,
        null,
        List.of());
  }

  private static Expression combineTests(Expression anyTrue, Expression anyUnknown) {
    return new Case(
        List.of(
            new When(anyTrue, Expression.TRUE), new When(anyUnknown, ExpressionSimplifier.UNKNOWN)),
        Expression.FALSE,
        Type.BOOLEAN);
  }

  /** Returns {@code value}, an expression on the only row of {@code inner}, for each outer row. */
  private Expression joinScalar(PlanNode inner, Expression value, Expression guard) {
    boolean hasOneRow = DependentJoin.hasExactlyOneRow(inner);
    if (hasOneRow
        && inner instanceof Project project
        && !Plans.containsVolatileCall(inner)
        && (isCorrelated(inner) || SubqueryGates.mustBeReached(project, guard))) {
      // Inlined, the projection is evaluated only for the rows that need it.
      return joinScalar(
          project.input(), substitute(value, Plans.indexByVariable(project.assignments())), guard);
    }
    PlanNode guarded = skipUnreached(inner, guard);
    DependentJoin join = new DependentJoin(plan, guarded, context);
    plan =
        DependentJoin.hasExactlyOneRow(guarded)
            ? join.joinInner(Expression.TRUE)
            : join.join(JoinKind.SINGLE, guard, null);
    return value;
  }

  private Subquery skipUnreached(Subquery subquery, Expression guard) {
    return new Subquery(
        subquery.kind(), skipUnreached(subquery.plan(), guard), subquery.test(), subquery.type());
  }

  /**
   * Correlates {@code inner} with {@code guard}, so that a node that can fail gets input only for
   * the outer rows that reach the subquery.
   */
  private PlanNode skipUnreached(PlanNode inner, Expression guard) {
    if (!PlanNodes.containsMatch(inner, node -> SubqueryGates.mustBeReached(node, guard))
        || isIndependent(inner, guard)
        // A new correlation would repeat a volatile call for each outer row.
        || (isCorrelated(inner) ? guard.equals(Expression.TRUE) : Plans.containsVolatileCall(inner))
        || !OptimizerContext.canMakeRepeatable(new Filter(plan, guard))) {
      return inner;
    }
    return SubqueryGates.filterInputs(inner, appendGuard(guard), guard);
  }

  /**
   * Leaves an uncorrelated {@code subquery} without input unless some outer row reaches it. Unlike
   * {@link #skipUnreached}, this adds no correlation, so it is still evaluated once.
   */
  private Subquery skipIfNeverReached(Subquery subquery, Expression guard) {
    PlanNode rows = subquery.plan();
    boolean isVolatile = Plans.containsVolatileCall(rows);
    // These projections are inlined or removed.
    while (!isVolatile
        && rows instanceof Project project
        && (subquery.kind() == SubqueryKind.EXISTS
            || (subquery.kind() == SubqueryKind.SCALAR && DependentJoin.hasExactlyOneRow(rows)))
        && !Plans.hasExpression(rows, ExpressionAnalysis::containsSubquery)) {
      rows = project.input();
    }
    if (!PlanVariables.containsMatch(rows, node -> SubqueryGates.mustBeReached(node, guard))
        || !isIndependent(subquery.plan(), guard)) {
      return subquery;
    }
    Variable reached = appendGuard(guard);
    plan = context.makeRepeatable(plan);
    PlanNode gated = SubqueryGates.gateSources(subquery.plan(), new Filter(plan, reached), context);
    return new Subquery(subquery.kind(), gated, subquery.test(), subquery.type());
  }

  /** In a CASE, the conjuncts of {@code guard} cannot be separated. */
  private Variable appendGuard(Expression guard) {
    return appendColumn("reached", ExpressionAnalysis.addGuard(guard, Expression.TRUE));
  }

  private boolean isIndependent(PlanNode inner, Expression guard) {
    return !isCorrelated(inner) && !readsEnclosingQuery(guard);
  }

  /** Returns whether the plan would be correlated with {@code column} as a new column. */
  private boolean readsEnclosingQuery(Expression column) {
    return !PlanVariables.collectFree(new Filter(plan, new IsNull(column))).isEmpty();
  }

  private boolean isCorrelated(PlanNode inner) {
    return !DependentJoin.findCorrelatedVariables(plan, inner).isEmpty();
  }

  private Variable markMatches(Subquery subquery) {
    Variable mark = context.allocate("matched", Type.BOOLEAN);
    joinMatches(subquery, JoinKind.MARK, mark);
    return mark;
  }

  private void joinMatches(Subquery subquery, JoinKind kind, @Nullable Variable mark) {
    Expression test = subquery.test();
    PlanNode inner = subquery.plan();
    // A select list that reads the outer row would need a copy of the outer plan. A condition does
    // not.
    if (test != null
        && inner instanceof Project project
        && !Plans.mayFail(project)
        && !Plans.containsVolatileCall(project)
        && Plans.hasExpression(project, expression -> usesAny(expression, plan.outputs()))) {
      test = substitute(test, Plans.indexByVariable(project.assignments()));
      inner = project.input();
    }
    plan =
        new DependentJoin(plan, inner, context)
            .join(kind, test == null ? Expression.TRUE : test, mark);
  }

  /** Returns whether the test is NULL for any row. For one comparison this needs no nested loop. */
  private Expression findUnknownTest(Subquery original) {
    Subquery subquery = copy(original, Map.of());
    PlanNode inner = subquery.plan();
    Expression test = requireNonNull(subquery.test());
    if (!(test instanceof Comparison(var _, var first, var second))
        || usesAny(first, inner.outputs()) == usesAny(second, inner.outputs())) {
      return markMatches(new Subquery(SubqueryKind.ANY, inner, new IsNull(test), Type.BOOLEAN));
    }
    boolean innerFirst = usesAny(first, inner.outputs());
    Variable isNull = context.allocate("is_null", Type.BOOLEAN);
    AggregateCall disjunction = createDisjunction("any_null", isNull);
    Variable anyNull = disjunction.output();
    PlanNode summary =
        new Aggregate(
            new Project(
                inner, List.of(new Assignment(isNull, new IsNull(innerFirst ? first : second)))),
            List.of(),
            List.of(disjunction),
            Step.SINGLE);
    plan = new DependentJoin(plan, summary, context).joinInner(Expression.TRUE);
    // any_null is NULL if and only if the subquery has no row.
    return new And(
        List.of(
            new Not(new IsNull(anyNull)),
            new Or(List.of(anyNull, new IsNull(innerFirst ? second : first)))));
  }

  /** Removes nested subqueries from a copy, since the binder may have duplicated the original. */
  private Subquery prepare(Subquery original, Expression guard) {
    Subquery subquery = copy(original, maskCorrelatedVariables(original, guard));
    Expression test = subquery.test();
    PlanNode rows = SubqueryRemover.rewrite(subquery.plan(), context);
    PlanNode inner =
        context.shareIfVolatile(
            subquery.kind() == SubqueryKind.EXISTS ? stripForExistence(rows) : rows);
    return new Subquery(
        subquery.kind(),
        inner,
        test == null ? null : computeOuterOperands(test, inner, guard),
        subquery.type());
  }

  /**
   * Evaluates the volatile parts of {@code test} once for each outer row, not for each pair, and
   * those that can fail only where {@code guard} is true.
   */
  private Expression computeOuterOperands(Expression test, PlanNode inner, Expression guard) {
    if (usesAny(test, inner.outputs())) {
      return Expressions.mapChildren(test, child -> computeOuterOperands(child, inner, guard));
    }
    Expression operand = replaceSubqueries(test, guard);
    return (guard.equals(Expression.TRUE) ? isVolatile(operand) : mayFail(operand))
        ? appendColumn("operand", ExpressionAnalysis.addGuard(guard, operand))
        : operand;
  }

  private boolean isTwoValued(Subquery subquery) {
    return subquery.test() == null
        || Nullability.isNeverNull(
            subquery.test(), createJoin(JoinKind.INNER, plan, subquery.plan(), Expression.TRUE));
  }

  private Subquery copy(Subquery subquery, Map<Variable, Variable> replacements) {
    PlanCopier copier = new PlanCopier(subquery.plan(), replacements, context);
    return new Subquery(
        subquery.kind(),
        copier.getCopy(),
        subquery.test() == null ? null : copier.translate(subquery.test()),
        subquery.type());
  }

  private Subquery makeRepeatable(Subquery subquery) {
    return new Subquery(
        subquery.kind(), context.makeRepeatable(subquery.plan()), subquery.test(), subquery.type());
  }

  private static Expression testTrue(Expression condition) {
    return new Coalesce(List.of(condition, Expression.FALSE), Type.BOOLEAN);
  }

  private Expression narrowGuard(Expression guard, Expression condition) {
    context.checkCancellation();
    return isVolatile(condition)
        ? guard
        : combineConjuncts(concatenate(splitConjuncts(guard), List.of(condition)));
  }

  /** Removes the top nodes that cannot change whether {@code plan} has a row. */
  private static PlanNode stripForExistence(PlanNode plan) {
    return switch (plan) {
      case Project project -> stripForExistence(project.input());
      case Sort sort -> stripForExistence(sort.input());
      case Aggregate aggregate ->
          aggregate.keys().isEmpty() ? Plans.ONE_ROW : stripForExistence(aggregate.input());
      case Limit limit
          when RowLimit.isConstant(limit)
              && RowLimit.of(limit).count() > 0
              && RowLimit.of(limit).offset() == 0 ->
          stripForExistence(limit.input());
      case PlanNode.Scan _,
          PlanNode.ExternalInput _,
          PlanNode.Values _,
          PlanNode.Series _,
          Filter _,
          PlanNode.Barrier _,
          PlanNode.TopKeys _,
          PlanNode.Recursion _,
          PlanNode.WorkingTable _,
          PlanNode.Expand _,
          PlanNode.Join _,
          Limit _,
          PlanNode.Window _,
          PlanNode.UnionAll _,
          PlanNode.CteReference _,
          PlanNode.ExchangeInput _ ->
          plan;
    };
  }
}
