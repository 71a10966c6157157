package io.wharf.sql.optimizer;

import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Assignment;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Case;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expression.When;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.PlanNodes;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.plan.WindowCall;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Requires {@link Decimals#MIN_SIGNIFICANT_DIGITS} digits of the products and powers that a
 * statement returns or stores, of their factors, and of those whose rounding error a division, a
 * logarithm or an extreme constant factor magnifies. The others need one digit; an aggregate of
 * powers is checked instead of its terms.
 */
final class ResultDigitChecks {
  /** The largest factor that keeps the rounding error of a term of scale 16 below 0.000001. */
  private static final BigDecimal MAX_TERM_FACTOR = BigDecimal.TEN.pow(10);

  private static final Set<ScalarFunction> SUM_FUNCTIONS =
      Set.of(
          ScalarFunction.ADD,
          ScalarFunction.SUBTRACT,
          ScalarFunction.GREATEST,
          ScalarFunction.LEAST);

  /** The expressions that a variable takes its values from. */
  private final Map<Variable, List<Expression>> sourcesByVariable = new HashMap<>();

  private final Map<Variable, Variable> argumentsByAggregate = new HashMap<>();
  private final Set<Variable> extremeVariables = new HashSet<>();
  private final List<Expression> inexactExpressions = new ArrayList<>();
  private final Set<Integer> visitedCteIds = new HashSet<>();
  private final Map<Integer, PlanNode> rewrittenCtePlans = new HashMap<>();
  private final Set<Variable> resultVariables = new HashSet<>();
  private final Deque<Variable> pendingVariables = new ArrayDeque<>();
  private boolean needsChecks;

  private ResultDigitChecks(PlanNode root) {
    collectSources(root);
  }

  /** Returns {@code root} with checks for the values of {@code outputs}. */
  static PlanNode rewrite(PlanNode root, List<Variable> outputs) {
    return new ResultDigitChecks(root).addChecks(root, outputs);
  }

  /** Like {@link #rewrite}, but replaces an output that is an aggregate with a checked copy. */
  static PlanNode rewriteQuery(PlanNode root, OptimizerContext context) {
    ResultDigitChecks checks = new ResultDigitChecks(root);
    PlanNode rewritten = checks.addChecks(root, root.outputs());
    if (root.outputs().stream().noneMatch(checks::isPowerAggregate)) {
      return rewritten;
    }
    return new PlanNode.Project(
        rewritten,
        Lists.mapAll(
            root.outputs(),
            output ->
                checks.isPowerAggregate(output)
                    ? new Assignment(context.duplicate(output), checkMagnitude(output, output))
                    : new Assignment(output, output)));
  }

  private PlanNode addChecks(PlanNode root, List<Variable> outputs) {
    outputs.forEach(this::markResult);
    for (Expression expression : inexactExpressions) {
      needsChecks |= !checkTerm(expression).equals(expression);
    }
    while (!pendingVariables.isEmpty()) {
      for (Expression source : getSources(pendingVariables.pop())) {
        needsChecks |= !checkResult(source).equals(source);
      }
    }
    return needsChecks ? rewriteNode(root) : root;
  }

  private void collectSources(PlanNode node) {
    PlanNodes.getExpressions(node).stream()
        .filter(value -> Expressions.containsMatch(value, child -> child.type().isInexact()))
        .forEach(inexactExpressions::add);
    if (node instanceof PlanNode.Project project) {
      project.assignments().forEach(item -> addSource(item.variable(), item.expression()));
    } else if (node instanceof PlanNode.Values values) {
      values.rows().forEach(row -> addSources(values.outputs(), row));
    } else if (node instanceof PlanNode.Expand expand) {
      expand.projections().forEach(row -> addSources(expand.outputs(), row));
    } else if (node instanceof PlanNode.UnionAll union) {
      union.inputs().forEach(input -> addSources(union.outputs(), input.outputs()));
    } else if (node instanceof PlanNode.Recursion recursion) {
      addSources(recursion.outputs(), recursion.seed().outputs());
      addSources(recursion.outputs(), recursion.step().outputs());
    } else if (node instanceof PlanNode.Aggregate aggregate) {
      aggregate.calls().forEach(this::addAggregate);
    } else if (node instanceof PlanNode.Window window) {
      for (WindowCall call : window.calls()) {
        if (call instanceof WindowCall.Aggregated aggregated) {
          addAggregate(aggregated.call());
        } else if (call instanceof WindowCall.Builtin builtin && !builtin.arguments().isEmpty()) {
          addSource(builtin.output(), builtin.arguments().getFirst());
        }
      }
    } else if (node instanceof PlanNode.CteReference reference) {
      addSources(reference.outputs(), reference.plan().outputs());
      if (!visitedCteIds.add(reference.cteId())) {
        return;
      }
    }
    PlanVariables.getSubplans(node).forEach(this::collectSources);
  }

  private void addAggregate(AggregateCall call) {
    if (call.arguments().isEmpty()) {
      return;
    }
    if (call.output().type().isInexact()) {
      argumentsByAggregate.put(call.output(), call.arguments().getFirst());
      if (call.function() == AggregateFunction.MIN || call.function() == AggregateFunction.MAX) {
        extremeVariables.add(call.output());
      }
    } else if (call.output().type().isString()) {
      // Arrays and JSON are also aggregated as text.
      addSource(call.output(), call.arguments().getFirst());
    }
  }

  private void addSources(List<Variable> variables, List<? extends Expression> row) {
    for (int index = 0; index < variables.size(); index++) {
      addSource(variables.get(index), row.get(index));
    }
  }

  private void addSource(Variable variable, Expression source) {
    if (!(source instanceof Expression.Constant) && !source.equals(variable)) {
      sourcesByVariable.computeIfAbsent(variable, _ -> new ArrayList<>()).add(source);
    }
  }

  private List<Expression> getSources(Variable variable) {
    return sourcesByVariable.getOrDefault(variable, List.of());
  }

  private void markResult(Variable variable) {
    if (resultVariables.add(variable)) {
      pendingVariables.push(variable);
    }
  }

  private PlanNode rewriteNode(PlanNode original) {
    if (original instanceof PlanNode.CteReference(int cteId, PlanNode plan, var outputs)) {
      PlanNode rewritten = rewrittenCtePlans.get(cteId);
      if (rewritten == null) {
        rewritten = rewriteNode(plan);
        rewrittenCtePlans.put(cteId, rewritten);
      }
      return new PlanNode.CteReference(cteId, rewritten, outputs);
    }
    PlanNode node = PlanVariables.mapSubplans(original, this::rewriteNode);
    if (node instanceof PlanNode.Project(var input, var assignments)) {
      return new PlanNode.Project(
          input,
          Lists.mapAll(
              assignments,
              item ->
                  new Assignment(
                      item.variable(), checkSource(item.variable(), item.expression()))));
    }
    if (node instanceof PlanNode.Values(var rows, var outputs)) {
      return new PlanNode.Values(Lists.mapAll(rows, row -> checkRow(outputs, row)), outputs);
    }
    return PlanNodes.mapExpressions(node, this::checkTerm);
  }

  private List<Expression> checkRow(List<Variable> outputs, List<Expression> row) {
    List<Expression> checked = new ArrayList<>();
    row.forEach(source -> checked.add(checkSource(outputs.get(checked.size()), source)));
    return checked;
  }

  private Expression checkSource(Variable variable, Expression source) {
    return resultVariables.contains(variable) && !source.equals(variable)
        ? checkResult(source)
        : checkTerm(source);
  }

  /** Returns {@code value} with checks only for the operands whose error is magnified within it. */
  private Expression checkTerm(Expression value) {
    return value instanceof Call call
        ? checkArguments(call, this::checkTerm)
        : Expressions.mapChildren(value, this::checkTerm);
  }

  /** Applies {@code defaultCheck} to the arguments whose error {@code call} does not magnify. */
  private Call checkArguments(Call call, UnaryOperator<Expression> defaultCheck) {
    List<Expression> checked = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      checked.add(
          argument.type().isInexact() && magnifiesArgument(call, checked.size())
              ? checkMagnified(argument)
              : defaultCheck.apply(argument));
    }
    return new Call(call.function(), checked, call.type());
  }

  private static boolean magnifiesArgument(Call call, int index) {
    return switch (call.function()) {
      case LN, LOG, LOG10 -> true;
      case DIVIDE -> index == 1;
      case MULTIPLY -> isExtremeConstant(call.arguments().get(1 - index));
      default -> false;
    };
  }

  private static boolean isExtremeConstant(Expression value) {
    if (value instanceof Cast cast) {
      return isExtremeConstant(cast.operand());
    }
    return value instanceof Expression.Constant(Type type, var number)
        && !number.isNull()
        && (type.isInteger() || type.kind() == TypeKind.DECIMAL)
        && Decimals.toBigDecimal(type, number).abs().compareTo(MAX_TERM_FACTOR) > 0;
  }

  /** A sum with powers is checked instead of its terms, which may be tiny beside a large one. */
  private Expression checkMagnified(Expression value) {
    boolean isPowerSum =
        isSum(value)
            && Expressions.containsMatch(value, node -> node instanceof Call call && isPower(call))
            && !ExpressionAnalysis.containsSubquery(value);
    return isPowerSum ? checkMagnitude(value, checkResult(value)) : checkResult(value);
  }

  /** Returns {@code value} with its checks, and marks the variables whose digits it depends on. */
  private Expression checkResult(Expression value) {
    if (value instanceof Variable variable) {
      markResult(variable);
      return isPowerAggregate(variable) ? checkMagnitude(variable, variable) : value;
    }
    if (value instanceof Call call) {
      return checkCall(call);
    }
    if (value instanceof Cast(Expression operand, Type type, boolean explicit)) {
      boolean rounds =
          (type.isInteger() || type.kind() == TypeKind.DECIMAL)
              && type.scale() < operand.type().scale();
      if (rounds && type.variant() == Type.Variant.DECLARED) {
        return checkTerm(value);
      }
      return rounds && type.variant() == Type.Variant.INEXACT
          ? new Cast(new Cast(checkResult(operand), toResultType(type), explicit), type, false)
          : new Cast(checkResult(operand), type, explicit);
    }
    if (value instanceof Case(var branches, var otherwise, var type)) {
      return new Case(
          Lists.mapAll(
              branches,
              branch -> new When(checkTerm(branch.condition()), checkResult(branch.result()))),
          checkResult(otherwise),
          type);
    }
    if (value instanceof Expression.Subquery subquery
        && subquery.kind() == Expression.SubqueryKind.SCALAR) {
      subquery.plan().outputs().forEach(this::markResult);
    }
    return value instanceof Expression.Coalesce
        ? Expressions.mapChildren(value, this::checkResult)
        : checkTerm(value);
  }

  private Expression checkCall(Call call) {
    Call checked =
        switch (call.function()) {
          case ADD, SUBTRACT, ROUND, TRUNC, CEIL, FLOOR, SIGN, GREATEST, LEAST, EXP ->
              checkArguments(call, this::checkTerm);
          default -> checkArguments(call, this::checkResult);
        };
    return call.type().isInexact() && (call.function() == ScalarFunction.MULTIPLY || isPower(call))
        ? new Cast(
            new Call(call.function(), checked.arguments(), toResultType(call.type())),
            call.type(),
            false)
        : checked;
  }

  /**
   * Includes the min and max of a product without a sum. Other aggregates are not checked, since
   * terms of both signs may leave a tiny remainder.
   */
  private boolean isPowerAggregate(Variable variable) {
    Variable argument = argumentsByAggregate.get(variable);
    return argument != null
        && hasPowerFactor(argument, extremeVariables.contains(variable), new HashSet<>());
  }

  private boolean hasPowerFactor(
      Expression value, boolean acceptsProduct, Set<Variable> visitedVariables) {
    if (!value.type().isInexact()) {
      return false;
    }
    if (acceptsProduct
        && value instanceof Call call
        && call.function() == ScalarFunction.MULTIPLY
        && !Expressions.containsMatch(call, ResultDigitChecks::isSum)) {
      return true;
    }
    if (value instanceof Call call
        && (isPower(call) || call.function() != ScalarFunction.MULTIPLY)) {
      return isPower(call);
    }
    List<Expression> factors =
        value instanceof Variable variable && visitedVariables.add(variable)
            ? getSources(variable)
            : Expressions.getChildren(value);
    return factors.stream()
        .anyMatch(factor -> hasPowerFactor(factor, acceptsProduct, visitedVariables));
  }

  private static boolean isSum(Expression value) {
    return value instanceof Call call && SUM_FUNCTIONS.contains(call.function());
  }

  private static boolean isPower(Call call) {
    return call.function() == ScalarFunction.POWER
        || call.function() == ScalarFunction.EXP
        || (call.function() == ScalarFunction.MULTIPLY
            && call.arguments().getFirst().equals(call.arguments().getLast()));
  }

  private static Type toResultType(Type type) {
    return type.withVariant(Type.Variant.INEXACT_RESULT);
  }

  /** Returns {@code result}, but fails if {@code total} is too small for its scale and not zero. */
  private static Expression checkMagnitude(Expression total, Expression result) {
    Type type = total.type();
    BigDecimal minimum = BigDecimal.valueOf(1, type.scale() - Decimals.MIN_SIGNIFICANT_DIGITS + 1);
    Expression underflows =
        new Expression.And(
            List.of(
                compare(total, ComparisonOperator.NOT_EQUAL, BigDecimal.ZERO),
                compare(
                    new Call(ScalarFunction.ABS, List.of(total), type),
                    ComparisonOperator.LESS,
                    minimum)));
    WharfException error = Decimals.createUnderflowError(type);
    Expression failure =
        new Expression.Fail(error.getSqlState(), String.valueOf(error.getMessage()), type);
    return new Case(List.of(new When(underflows, failure)), result, type);
  }

  private static Expression compare(
      Expression value, ComparisonOperator operator, BigDecimal bound) {
    return new Expression.Comparison(
        operator,
        value,
        new Expression.Constant(value.type(), Decimals.toValue(value.type(), bound)));
  }
}
