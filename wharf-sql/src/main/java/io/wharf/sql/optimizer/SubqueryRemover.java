package io.wharf.sql.optimizer;

import static io.wharf.sql.collection.Lists.mapAll;
import static io.wharf.sql.expression.Expressions.combineConjuncts;
import static io.wharf.sql.expression.Expressions.splitConjuncts;
import static io.wharf.sql.optimizer.ExpressionAnalysis.isVolatile;
import static io.wharf.sql.optimizer.ExpressionAnalysis.substitute;
import static io.wharf.sql.optimizer.ExpressionAnalysis.usesAny;
import static io.wharf.sql.optimizer.Plans.addFilter;
import static io.wharf.sql.optimizer.Plans.appendColumns;
import static io.wharf.sql.optimizer.Plans.createJoin;
import static io.wharf.sql.optimizer.Plans.selectColumns;
import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Expression.And;
import io.wharf.sql.expression.Expression.Case;
import io.wharf.sql.expression.Expression.Coalesce;
import io.wharf.sql.expression.Expression.Comparison;
import io.wharf.sql.expression.Expression.Constant;
import io.wharf.sql.expression.Expression.IsNull;
import io.wharf.sql.expression.Expression.Not;
import io.wharf.sql.expression.Expression.Or;
import io.wharf.sql.expression.Expression.Subquery;
import io.wharf.sql.expression.Expression.SubqueryKind;
import io.wharf.sql.expression.Expression.When;
import io.wharf.sql.expression.Expressions;
import io.wharf.sql.expression.Variable;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNode.Aggregate;
import io.wharf.sql.plan.PlanNode.Filter;
import io.wharf.sql.plan.PlanNode.Join;
import io.wharf.sql.plan.PlanNode.JoinKind;
import io.wharf.sql.plan.PlanNode.Limit;
import io.wharf.sql.plan.PlanNode.Project;
import io.wharf.sql.plan.PlanNode.Sort;
import io.wharf.sql.plan.PlanNode.Step;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Replaces subqueries and LATERAL inputs with joins, innermost first. {@link DependentJoin} removes
 * the correlation of each. The result has no RIGHT join, which halves the cases of later passes.
 */
final class SubqueryRemover {
  private final OptimizerContext context;

  private SubqueryRemover(OptimizerContext context) {
    this.context = context;
  }

  static PlanNode rewrite(PlanNode root, OptimizerContext context) {
    return new SubqueryRemover(context).rewriteNode(root);
  }

  private PlanNode rewriteNode(PlanNode original) {
    context.checkCancellation();
    return switch (PlanNodes.mapChildren(original, this::rewriteNode)) {
      case Filter(var input, var predicate) when ExpressionAnalysis.containsSubquery(predicate) ->
          rewriteFilter(input, predicate);
      case Project project
          when project.assignments().stream()
              .anyMatch(
                  assignment -> ExpressionAnalysis.containsSubquery(assignment.expression())) -> {
        OuterPlan outer = new OuterPlan(project.input());
        List<Assignment> assignments =
            mapAll(
                project.assignments(),
                old ->
                    new Assignment(
                        old.variable(),
                        outer.replaceSubqueries(old.expression(), Expression.TRUE)));
        yield new Project(outer.plan, assignments);
      }
      case Join join ->
          selectColumns(
              rewriteJoin(join.kind() == JoinKind.RIGHT ? Plans.commute(join) : join),
              join.outputs());
      case PlanNode node -> node;
    };
  }

  private PlanNode rewriteJoin(Join join) {
    Map<Boolean, List<Expression>> conjuncts = partitionBySubquery(join.condition());
    Expression plainCondition = combineConjuncts(requireNonNull(conjuncts.get(false)));
    Expression subqueryCondition = combineConjuncts(requireNonNull(conjuncts.get(true)));
    if (join.kind() == JoinKind.INNER) {
      return rewriteFilter(
          new DependentJoin(join.left(), join.right(), context).joinInner(plainCondition),
          subqueryCondition);
    }
    if (join.kind() == JoinKind.FULL && !subqueryCondition.equals(Expression.TRUE)) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a subquery in the condition of a FULL join is not supported");
    }
    // A condition with a subquery becomes a filter on the right input, which makes that input
    // lateral.
    return subqueryCondition.equals(Expression.TRUE)
        ? new DependentJoin(join.left(), join.right(), context)
            .join(join.kind(), plainCondition, join.mark())
        : new DependentJoin(join.left(), rewriteFilter(join.right(), join.condition()), context)
            .join(join.kind(), Expression.TRUE, join.mark());
  }

  private PlanNode rewriteFilter(PlanNode input, Expression predicate) {
    Map<Boolean, List<Expression>> conjuncts = partitionBySubquery(predicate);
    OuterPlan outer = new OuterPlan(addFilter(input, requireNonNull(conjuncts.get(false))));
    requireNonNull(conjuncts.get(true)).forEach(outer::filter);
    return selectColumns(outer.plan, input.outputs());
  }

  private static Map<Boolean, List<Expression>> partitionBySubquery(Expression predicate) {
    return splitConjuncts(predicate).stream()
        .collect(Collectors.partitioningBy(ExpressionAnalysis::containsSubquery));
  }

  /** The input of a node with subqueries, which grows by one join for each. */
  private final class OuterPlan {
    private PlanNode plan;

    OuterPlan(PlanNode plan) {
      this.plan = plan;
    }

    void filter(Expression conjunct) {
      switch (conjunct) {
        case Subquery subquery when subquery.kind() != SubqueryKind.SCALAR ->
            joinMatches(prepare(subquery, Map.of()), JoinKind.SEMI, null);
        case Not(Subquery subquery) when subquery.kind() != SubqueryKind.SCALAR ->
            filterNegated(prepare(subquery, Map.of()));
        default -> {
          Expression predicate = replaceInPredicate(conjunct);
          plan = new Filter(plan, predicate);
        }
      }
    }

    private void filterNegated(Subquery subquery) {
      if (isTwoValued(subquery)) {
        joinMatches(subquery, JoinKind.ANTI, null);
      } else {
        Subquery repeatable = makeRepeatable(subquery);
        joinMatches(repeatable, JoinKind.ANTI, null);
        Expression anyUnknown = findUnknownTest(repeatable);
        plan = new Filter(plan, new Not(anyUnknown));
      }
    }

    /** Where NULL is the same as false, ANY needs no search for an unknown test. */
    private Expression replaceInPredicate(Expression predicate) {
      return switch (predicate) {
        case And _, Or _ -> Expressions.mapChildren(predicate, this::replaceInPredicate);
        case Subquery subquery when subquery.kind() == SubqueryKind.ANY ->
            markMatches(prepare(subquery, Map.of()));
        default -> replaceSubqueries(predicate, Expression.TRUE);
      };
    }

    /**
     * {@code guard} is true for the rows that evaluate {@code expression}; others raise no 21000.
     */
    Expression replaceSubqueries(Expression expression, Expression guard) {
      if (!ExpressionAnalysis.containsSubquery(expression)) {
        return expression;
      }
      return switch (expression) {
        case Subquery subquery ->
            replaceSubquery(prepare(subquery, maskCorrelatedVariables(subquery, guard)), guard);
        case Case searched -> {
          List<When> branches = new ArrayList<>();
          Expression remaining = guard;
          for (When branch : searched.branches()) {
            Expression condition = replaceSubqueries(branch.condition(), remaining);
            branches.add(
                new When(
                    condition,
                    replaceSubqueries(branch.result(), narrowGuard(remaining, condition))));
            remaining =
                narrowGuard(
                    remaining,
                    new Not(new Coalesce(List.of(condition, Expression.FALSE), Type.BOOLEAN)));
          }
          yield new Case(
              branches, replaceSubqueries(searched.otherwise(), remaining), searched.type());
        }
        case Coalesce coalesce -> {
          List<Expression> operands = new ArrayList<>();
          Expression remaining = guard;
          for (Expression operand : coalesce.operands()) {
            operands.add(replaceSubqueries(operand, remaining));
            remaining = narrowGuard(remaining, new IsNull(operands.getLast()));
          }
          yield new Coalesce(operands, coalesce.type());
        }
        default -> Expressions.mapChildren(expression, child -> replaceSubqueries(child, guard));
      };
    }

    /**
     * A join evaluates {@code subquery} for every outer row. If it could fail on an outer value,
     * returns replacements for its correlated variables that are NULL where {@code guard} is not
     * true.
     */
    private Map<Variable, Variable> maskCorrelatedVariables(Subquery subquery, Expression guard) {
      if (guard.equals(Expression.TRUE)) {
        return Map.of();
      }
      List<Expression> expressions = new ArrayList<>(Expressions.getChildren(subquery));
      PlanVariables.visitAll(
          subquery.plan(), node -> expressions.addAll(PlanNodes.getExpressions(node)));
      Map<Variable, Variable> replacements = new HashMap<>();
      List<Assignment> masks = new ArrayList<>();
      for (Variable variable : plan.outputs()) {
        if (expressions.stream()
            .anyMatch(
                expression ->
                    usesAny(expression, List.of(variable))
                        && ExpressionAnalysis.mayFail(expression))) {
          Expression masked =
              new Case(
                  List.of(new When(guard, variable)),
                  new Constant(variable.type(), Value.NULL),
                  variable.type());
          replacements.put(variable, context.toVariable(masked, masks));
        }
      }
      plan = appendColumns(plan, masks);
      return replacements;
    }

    private Expression replaceSubquery(Subquery subquery, Expression guard) {
      if (subquery.kind() == SubqueryKind.SCALAR) {
        return joinScalar(subquery.plan(), subquery.plan().outputs().getFirst(), guard);
      }
      if (isTwoValued(subquery)) {
        return markMatches(subquery);
      }
      Subquery repeatable = makeRepeatable(subquery);
      When anyTrue = new When(markMatches(repeatable), Expression.TRUE);
      When anyUnknown = new When(findUnknownTest(repeatable), ExpressionSimplifier.UNKNOWN);
      return new Case(List.of(anyTrue, anyUnknown), Expression.FALSE, Type.BOOLEAN);
    }

    /**
     * Returns {@code value}, an expression on the only row of {@code inner}, for each outer row.
     */
    private Expression joinScalar(PlanNode inner, Expression value, Expression guard) {
      DependentJoin join = new DependentJoin(plan, inner, context);
      if (!DependentJoin.hasExactlyOneRow(inner)) {
        plan = join.join(JoinKind.SINGLE, guard, null);
      } else if (join.isCorrelated() && inner instanceof Project project) {
        // Inlined, the projection is evaluated only for the rows that need it.
        return joinScalar(
            project.input(),
            substitute(value, Plans.indexByVariable(project.assignments())),
            guard);
      } else {
        plan = join.joinInner(Expression.TRUE);
      }
      return value;
    }

    private Variable markMatches(Subquery subquery) {
      Variable mark = context.allocate("matched", Type.BOOLEAN);
      joinMatches(subquery, JoinKind.MARK, mark);
      return mark;
    }

    private void joinMatches(Subquery subquery, JoinKind kind, @Nullable Variable mark) {
      Expression test = subquery.test();
      plan =
          test == null
              ? new DependentJoin(plan, stripForExistence(subquery.plan()), context)
                  .join(kind, Expression.TRUE, mark)
              : new DependentJoin(plan, subquery.plan(), context).join(kind, test, mark);
    }

    /**
     * Returns whether the test is NULL for any row. For one comparison this needs no nested loop.
     */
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
      Variable anyNull = context.allocate("any_null", Type.BOOLEAN);
      PlanNode summary =
          new Aggregate(
              new Project(
                  inner, List.of(new Assignment(isNull, new IsNull(innerFirst ? first : second)))),
              List.of(),
              List.of(
                  new AggregateCall(
                      anyNull,
                      AggregateFunction.BOOL_OR,
                      List.of(isNull),
                      List.of(Type.BOOLEAN),
                      false,
                      null,
                      List.of())),
              Step.SINGLE);
      plan = new DependentJoin(plan, summary, context).joinInner(Expression.TRUE);
      // any_null is NULL if and only if the subquery has no row.
      return new And(
          List.of(
              new Not(new IsNull(anyNull)),
              new Or(List.of(anyNull, new IsNull(innerFirst ? second : first)))));
    }

    /** Removes nested subqueries from a copy, since the binder may have duplicated the original. */
    private Subquery prepare(Subquery original, Map<Variable, Variable> replacements) {
      Subquery subquery = copy(original, replacements);
      PlanNode inner = rewriteNode(subquery.plan());
      Expression test = subquery.test();
      return new Subquery(
          subquery.kind(),
          inner,
          test == null
              ? null
              : computeOuterOperands(replaceSubqueries(test, Expression.TRUE), inner),
          subquery.type());
    }

    /** Evaluates the volatile parts of {@code test} once for each outer row, not for each pair. */
    private Expression computeOuterOperands(Expression test, PlanNode inner) {
      if (!isVolatile(test)) {
        return test;
      }
      if (usesAny(test, inner.outputs())) {
        return Expressions.mapChildren(test, child -> computeOuterOperands(child, inner));
      }
      Variable operand = context.allocate("operand", test.type());
      plan = appendColumns(plan, List.of(new Assignment(operand, test)));
      return operand;
    }

    private boolean isTwoValued(Subquery subquery) {
      return subquery.test() == null
          || Nullability.isNeverNull(
              subquery.test(), createJoin(JoinKind.INNER, plan, subquery.plan(), Expression.TRUE));
    }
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

  private static Expression narrowGuard(Expression guard, Expression condition) {
    return isVolatile(condition) ? guard : Connectives.conjoin(List.of(guard, condition));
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
      default -> plan;
    };
  }
}
