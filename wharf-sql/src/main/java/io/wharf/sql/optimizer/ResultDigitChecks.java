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
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Requires {@link Decimals#MIN_SIGNIFICANT_DIGITS} digits of the products and powers that a
 * statement returns or stores, of their factors, and of those whose rounding error an operation
 * magnifies, as a division, a logarithm or a large factor does. Those that it only adds, compares,
 * rounds or aggregates need one digit; an aggregate of powers is checked instead of its terms.
 */
final class ResultDigitChecks {
  /** Which products and powers of an expression need the digits. */
  private enum Strictness {
    /** Only those whose error is magnified within the expression. */
    TERM,
    /** Its value and its factors, in every row that computes them. */
    RESULT,
    /** Also its terms, but only in the rows that evaluate the expression. */
    BRANCH
  }

  /** The largest factor by which a term with few digits may be multiplied. */
  private static final BigDecimal MAX_TERM_FACTOR =
      BigDecimal.TEN.pow(Decimals.MIN_SIGNIFICANT_DIGITS);

  /** The expressions that a variable takes its values from. */
  private final Map<Variable, List<Expression>> sourcesByVariable = new HashMap<>();

  private final Map<Variable, Variable> argumentsByAggregate = new HashMap<>();
  private final Set<Variable> extremeVariables = new HashSet<>();
  private final List<Expression> expressions = new ArrayList<>();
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
                    ? new Assignment(context.duplicate(output), checkMagnitude(output))
                    : new Assignment(output, output)));
  }

  private PlanNode addChecks(PlanNode root, List<Variable> outputs) {
    outputs.forEach(this::markResult);
    for (Expression expression : expressions) {
      needsChecks |= !check(expression, Strictness.TERM).equals(expression);
    }
    while (!pendingVariables.isEmpty()) {
      for (Expression source : getSources(pendingVariables.pop())) {
        needsChecks |= !check(source, Strictness.RESULT).equals(source);
      }
    }
    return needsChecks ? rewriteNode(root) : root;
  }

  private void collectSources(PlanNode node) {
    PlanNodes.getExpressions(node).stream()
        .filter(ResultDigitChecks::hasInexactValue)
        .forEach(expressions::add);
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
    return PlanNodes.mapExpressions(node, expression -> check(expression, Strictness.TERM));
  }

  private List<Expression> checkRow(List<Variable> outputs, List<Expression> row) {
    List<Expression> checked = new ArrayList<>();
    row.forEach(source -> checked.add(checkSource(outputs.get(checked.size()), source)));
    return checked;
  }

  private Expression checkSource(Variable variable, Expression source) {
    return check(
        source,
        resultVariables.contains(variable) && !source.equals(variable)
            ? Strictness.RESULT
            : Strictness.TERM);
  }

  private static boolean hasInexactValue(Expression expression) {
    return Expressions.containsMatch(expression, node -> node.type().isInexact());
  }

  /** Returns {@code value} with its checks, and marks the variables whose digits it depends on. */
  private Expression check(Expression value, Strictness strictness) {
    return switch (value) {
      case Variable variable -> checkVariable(variable, strictness);
      case Call call -> checkCall(call, strictness);
      case Cast cast -> checkCast(cast, strictness);
      case Case(var branches, var otherwise, var type) ->
          new Case(
              Lists.mapAll(
                  branches,
                  branch ->
                      new When(
                          check(branch.condition(), relax(strictness)),
                          check(branch.result(), strictness))),
              check(otherwise, strictness),
              type);
      case Expression.Coalesce _ -> checkChildren(value, strictness);
      case Expression.Comparison(_, var left, var right)
          when isTinyConstant(left, right.type()) || isTinyConstant(right, left.type()) ->
          checkChildren(value, tighten(strictness));
      case Expression.Subquery subquery
          when subquery.kind() == Expression.SubqueryKind.SCALAR
              && strictness != Strictness.TERM -> {
        subquery.plan().outputs().forEach(this::markResult);
        yield value;
      }
      default -> checkChildren(value, relax(strictness));
    };
  }

  private Expression checkChildren(Expression value, Strictness strictness) {
    return Expressions.mapChildren(value, child -> check(child, strictness));
  }

  private static Strictness tighten(Strictness strictness) {
    return strictness == Strictness.TERM ? Strictness.RESULT : strictness;
  }

  /** A branch stays strict, so that it holds no further branches and the size stays polynomial. */
  private static Strictness relax(Strictness strictness) {
    return strictness == Strictness.RESULT ? Strictness.TERM : strictness;
  }

  private Expression checkVariable(Variable variable, Strictness strictness) {
    if (strictness == Strictness.RESULT) {
      markResult(variable);
    }
    boolean needsMagnitude =
        (strictness != Strictness.TERM && isPowerAggregate(variable))
            || (strictness == Strictness.BRANCH && hasPowerFactor(variable, true, new HashSet<>()));
    return needsMagnitude ? checkMagnitude(variable) : variable;
  }

  private Expression checkCast(Cast cast, Strictness strictness) {
    Type type = cast.type();
    Type sourceType = cast.operand().type();
    boolean rounds =
        (type.isInteger() || type.kind() == TypeKind.DECIMAL) && type.scale() < sourceType.scale();
    if (rounds && type.variant() == Type.Variant.DECLARED) {
      return checkChildren(cast, relax(strictness));
    }
    if (sourceType.isInexact() && type.getPhysicalType() == PhysicalType.DOUBLE) {
      // What a float is multiplied by is not traced.
      return checkChildren(cast, tighten(strictness));
    }
    return rounds && type.variant() == Type.Variant.INEXACT && strictness != Strictness.TERM
        ? new Cast(
            new Cast(check(cast.operand(), strictness), toResultType(type), cast.explicit()),
            type,
            false)
        : checkChildren(cast, strictness);
  }

  private Expression checkCall(Call call, Strictness strictness) {
    Expression checked =
        switch (call.function()) {
          case ROUND, TRUNC, CEIL, FLOOR, SIGN, EXP -> checkChildren(call, relax(strictness));
          case ADD, SUBTRACT, GREATEST, LEAST -> checkSum(call, strictness);
          case LN, LOG, LOG10, SQRT -> checkChildren(call, tighten(strictness));
          case POWER ->
              checkChildren(
                  call,
                  findNumber(call.arguments().getLast())
                          .filter(exponent -> exponent.compareTo(BigDecimal.ONE) >= 0)
                          .isPresent()
                      ? strictness
                      : tighten(strictness));
          case MULTIPLY, DIVIDE ->
              strictness == Strictness.TERM ? checkFactors(call) : checkChildren(call, strictness);
          default -> checkChildren(call, strictness);
        };
    return strictness != Strictness.TERM
            && call.type().isInexact()
            && (call.function() == ScalarFunction.MULTIPLY || isPower(call))
        ? new Cast(
            new Call(call.function(), Expressions.getChildren(checked), toResultType(call.type())),
            call.type(),
            false)
        : checked;
  }

  /** A result that is small needs the digits of its terms, which large terms that cancel have. */
  private Expression checkSum(Call sum, Strictness strictness) {
    if (!sum.type().isInexact() || strictness == Strictness.TERM) {
      return checkChildren(sum, relax(strictness));
    }
    if (strictness == Strictness.BRANCH || !isRepeatable(sum)) {
      return checkChildren(sum, strictness);
    }
    return choose(
        compareMagnitude(sum, ComparisonOperator.LESS, getMinimum(sum.type())),
        checkChildren(sum, Strictness.BRANCH),
        checkChildren(sum, Strictness.TERM));
  }

  private Expression checkFactors(Call call) {
    Expression left = call.arguments().getFirst();
    Expression right = call.arguments().getLast();
    return new Call(
        call.function(),
        call.function() == ScalarFunction.DIVIDE
            ? List.of(checkScaledTerm(left, right, true), check(right, Strictness.RESULT))
            : List.of(checkScaledTerm(left, right, false), checkScaledTerm(right, left, false)),
        call.type());
  }

  /** Checks {@code term} in the rows in which {@code factor}, or a division by it, magnifies it. */
  private Expression checkScaledTerm(Expression term, Expression factor, boolean divides) {
    if (!term.type().isInexact()) {
      return check(term, Strictness.TERM);
    }
    if (!isRepeatable(term) || !isRepeatable(factor) || factor.type().kind() != TypeKind.DECIMAL) {
      return check(term, Strictness.RESULT);
    }
    // The error of a product or a quotient may have been magnified already.
    BigDecimal limit = isScaled(term, new HashSet<>()) ? BigDecimal.ONE : MAX_TERM_FACTOR;
    BigDecimal bound = divides ? BigDecimal.ONE.divide(limit) : limit;
    Optional<BigDecimal> number = findNumber(factor);
    if (number.isPresent()) {
      int order = number.get().abs().compareTo(bound);
      return check(term, (divides ? order < 0 : order > 0) ? Strictness.RESULT : Strictness.TERM);
    }
    return choose(
        compareMagnitude(
            factor, divides ? ComparisonOperator.LESS : ComparisonOperator.GREATER, bound),
        check(term, Strictness.BRANCH),
        check(term, Strictness.TERM));
  }

  private boolean isScaled(Expression value, Set<Variable> visitedVariables) {
    if (!value.type().isInexact() || (value instanceof Call call && isPower(call))) {
      return false;
    }
    return (value instanceof Call call
            && (call.function() == ScalarFunction.MULTIPLY
                || call.function() == ScalarFunction.DIVIDE))
        || listOrigins(value, visitedVariables).stream()
            .anyMatch(origin -> isScaled(origin, visitedVariables));
  }

  private List<Expression> listOrigins(Expression value, Set<Variable> visitedVariables) {
    return value instanceof Variable variable && visitedVariables.add(variable)
        ? getSources(variable)
        : Expressions.getChildren(value);
  }

  private static boolean isRepeatable(Expression value) {
    return !Expressions.containsMatch(
        value,
        node ->
            node instanceof Expression.Subquery
                || (node instanceof Call call && call.function().isVolatile()));
  }

  private static Expression choose(Expression condition, Expression strict, Expression otherwise) {
    return strict.equals(otherwise)
        ? otherwise
        : new Case(List.of(new When(condition, strict)), otherwise, otherwise.type());
  }

  /** Returns the number if {@code value} is an exact constant, or a cast of one. */
  private static Optional<BigDecimal> findNumber(Expression value) {
    if (value instanceof Cast cast && cast.type().kind() == TypeKind.DECIMAL) {
      return findNumber(cast.operand());
    }
    return value instanceof Expression.Constant(Type type, var number)
            && !number.isNull()
            && (type.isInteger() || type.kind() == TypeKind.DECIMAL)
        ? Optional.of(Decimals.toBigDecimal(type, number))
        : Optional.empty();
  }

  /** Returns whether {@code value} is within the rounding error of a term of the usual scale. */
  private static boolean isTinyConstant(Expression value, Type otherType) {
    return otherType.isInexact()
        && findNumber(value)
            .filter(
                number ->
                    number.signum() != 0
                        && number.abs().compareTo(getMinimum(Decimals.DEFAULT_TYPE)) < 0)
            .isPresent();
  }

  /**
   * Includes the min and max of any product. Other aggregates are not checked, since terms of both
   * signs may leave a tiny remainder.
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
        && call.function() == ScalarFunction.MULTIPLY) {
      return true;
    }
    if (value instanceof Call call
        && (isPower(call) || call.function() != ScalarFunction.MULTIPLY)) {
      return isPower(call);
    }
    return listOrigins(value, visitedVariables).stream()
        .anyMatch(factor -> hasPowerFactor(factor, acceptsProduct, visitedVariables));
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

  /** Returns an expression that fails if {@code total} is too small for its scale and not zero. */
  private static Expression checkMagnitude(Variable total) {
    Type type = total.type();
    Expression underflows =
        new Expression.And(
            List.of(
                compareMagnitude(total, ComparisonOperator.NOT_EQUAL, BigDecimal.ZERO),
                compareMagnitude(total, ComparisonOperator.LESS, getMinimum(type))));
    WharfException error = Decimals.createUnderflowError(type);
    Expression failure =
        new Expression.Fail(error.getSqlState(), String.valueOf(error.getMessage()), type);
    return new Case(List.of(new When(underflows, failure)), total, type);
  }

  /** Returns the smallest value of {@code type} that has enough digits. */
  private static BigDecimal getMinimum(Type type) {
    return BigDecimal.valueOf(1, type.scale() - Decimals.MIN_SIGNIFICANT_DIGITS + 1);
  }

  /** Compares as floats, because the type of {@code value} may not hold {@code bound}. */
  private static Expression compareMagnitude(
      Expression value, ComparisonOperator operator, BigDecimal bound) {
    return new Expression.Comparison(
        operator,
        new Call(ScalarFunction.ABS, List.of(new Cast(value, Type.DOUBLE, false)), Type.DOUBLE),
        new Expression.Constant(Type.DOUBLE, new Value.DoubleValue(bound.doubleValue())));
  }
}
