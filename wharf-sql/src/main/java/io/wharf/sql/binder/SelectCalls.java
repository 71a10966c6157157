package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.WindowSpecification;
import io.wharf.sql.optimizer.ExpressionAnalysis;
import io.wharf.sql.optimizer.PlanCopier;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The calls in one SELECT that plan nodes compute, each with the variable that stands for it in the
 * query's expressions. Equal calls share a variable.
 */
final class SelectCalls {
  private final BindState state;
  private final Map<String, WindowSpecification> namedWindows;
  private final Map<BoundAggregate, Variable> aggregates = new LinkedHashMap<>();
  private final Map<List<Expression>, Variable> groupings = new LinkedHashMap<>();
  private final Map<BoundWindowCall, Variable> windowCalls = new LinkedHashMap<>();
  private final Map<SeriesCall, Variable> series = new LinkedHashMap<>();
  private final Map<PlanNode, PlanNode> subqueriesByCanonicalPlan = new HashMap<>();

  /** The calls with a volatile argument, with one element for each occurrence. */
  private final List<Object> volatileCalls = new ArrayList<>();

  /** The bound forms of the query's own syntax nodes. Empty unless it has several grouping sets. */
  private final Set<Expression> writtenExpressions =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private final boolean hasSeveralGroupingSets;
  private boolean reusesVolatileCalls;
  private boolean groupsBySeries;

  /** Whether an expression in one clause may have to match an expression in another. */
  private final boolean matchesExpressions;

  /** The series of array subscripts; null if no call expands an array. */
  private @Nullable SeriesCall arraySubscripts;

  SelectCalls(
      BindState state,
      Map<String, WindowSpecification> windowDefinitions,
      boolean matchesExpressions,
      boolean hasSeveralGroupingSets) {
    this.hasSeveralGroupingSets = hasSeveralGroupingSets;
    this.matchesExpressions = matchesExpressions;
    this.state = state;
    this.namedWindows = new HashMap<>();
    windowDefinitions.forEach(
        (name, window) ->
            namedWindows.put(name, WindowBinder.inheritClauses(window, namedWindows)));
  }

  boolean hasSeveralGroupingSets() {
    return hasSeveralGroupingSets;
  }

  /** Records that {@code bound} is the value of {@code syntax}, and not a part of an expansion. */
  void recordWritten(Expr syntax, Expression bound) {
    if (!hasSeveralGroupingSets) {
      return;
    }
    writtenExpressions.add(bound);
    // The parser expands NOT IN and the like to two nodes at one position.
    if (syntax instanceof Expr.Not(Expr operand, int position)
        && operand.position() == position
        && bound instanceof Expression.Not(Expression negated)) {
      writtenExpressions.remove(negated);
    }
  }

  /** Returns whether this very object was passed to {@link #recordWritten}. */
  boolean isWritten(Expression expression) {
    return writtenExpressions.contains(expression);
  }

  Variable addAggregate(BoundAggregate call) {
    if (call.getInputs().stream()
        .flatMap(input -> Expressions.collectVariables(input).stream())
        .anyMatch(aggregates::containsValue)) {
      throw Clause.AGGREGATE.createMisplacedError(SqlState.GROUPING_ERROR, "aggregate functions");
    }
    return aggregates.computeIfAbsent(
        call.withArguments(separateVolatileArguments(call, call.arguments())),
        _ -> state.allocateVariable(call.function().getSqlName(), call.resultType()));
  }

  /** Returns the first equivalent of {@code plan}, so that repeated subqueries compare as equal. */
  PlanNode internSubquery(PlanNode plan) {
    return matchesExpressions
        ? subqueriesByCanonicalPlan.computeIfAbsent(PlanCopier.canonicalizePlan(plan), _ -> plan)
        : plan;
  }

  /**
   * Makes later calls, those of ORDER BY, share the variable of an equal call even if it is
   * volatile.
   */
  void reuseVolatileCalls() {
    reusesVolatileCalls = true;
  }

  /** Makes each occurrence of {@code call} evaluate its volatile {@code arguments} by itself. */
  private List<Expression> separateVolatileArguments(Object call, List<Expression> arguments) {
    if (arguments.stream().noneMatch(ExpressionAnalysis::isVolatile)) {
      return arguments;
    }
    int index = reusesVolatileCalls ? volatileCalls.indexOf(call) : -1;
    if (index < 0) {
      volatileCalls.add(call);
    }
    int variant = index < 0 ? volatileCalls.size() - 1 : index;
    List<Expression> separated = new ArrayList<>();
    for (Expression argument : arguments) {
      Expression unique = argument;
      if (ExpressionAnalysis.isVolatile(argument)) {
        do {
          unique = PlanBuilders.createVariant(unique, variant + 1);
        } while (separated.contains(unique));
      }
      separated.add(unique);
    }
    return separated;
  }

  Variable addGrouping(List<Expression> arguments) {
    return groupings.computeIfAbsent(
        arguments, _ -> state.allocateVariable("grouping", Type.INTEGER));
  }

  Variable addWindowCall(BoundWindowCall call, String name, Type type) {
    return windowCalls.computeIfAbsent(
        call.mapArguments(arguments -> separateVolatileArguments(call, arguments)),
        _ -> state.allocateVariable(name, type));
  }

  Variable addSeries(SeriesCall call) {
    if (!series.isEmpty() && !series.containsKey(call)) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "a select list can have only one set-returning function");
    }
    return series.computeIfAbsent(
        call, _ -> state.allocateVariable(SeriesCall.FUNCTION_NAME, call.start().type()));
  }

  /** Returns the subscript that all expanded arrays share, extended to reach {@code length}. */
  Variable addArraySubscripts(Expression length) {
    SeriesCall previous = arraySubscripts;
    if (previous == null) {
      arraySubscripts = SeriesCall.countTo(length);
      return addSeries(arraySubscripts);
    }
    Variable subscript = Objects.requireNonNull(series.remove(previous));
    arraySubscripts =
        SeriesCall.countTo(
            FunctionCatalog.resolveFunction("greatest", List.of(previous.stop(), length)));
    series.put(arraySubscripts, subscript);
    return subscript;
  }

  Map<String, WindowSpecification> getNamedWindows() {
    return namedWindows;
  }

  Map<BoundAggregate, Variable> getAggregates() {
    return aggregates;
  }

  Map<List<Expression>, Variable> getGroupings() {
    return groupings;
  }

  Map<BoundWindowCall, Variable> getWindowCalls() {
    return windowCalls;
  }

  Map<SeriesCall, Variable> getSeries() {
    return series;
  }

  /** Returns whether the series is expanded before the aggregation, instead of after it. */
  boolean groupsBySeries() {
    return groupsBySeries;
  }

  /** Refuses a GROUP BY key that contains an aggregate or a window function, and notes a series. */
  void checkGroupingKey(Expression key) {
    for (Variable variable : Expressions.collectVariables(key)) {
      if (aggregates.containsValue(variable) || groupings.containsValue(variable)) {
        throw Clause.GROUP_BY.createMisplacedError(SqlState.GROUPING_ERROR, "aggregate functions");
      } else if (windowCalls.containsValue(variable)) {
        throw Clause.GROUP_BY.createMisplacedError(SqlState.WINDOWING_ERROR, "window functions");
      } else if (series.containsValue(variable)) {
        groupsBySeries = true;
        series
            .keySet()
            .forEach(
                call ->
                    List.of(call.start(), call.stop(), call.step())
                        .forEach(this::checkGroupingKey));
      }
      state
          .getSharedOperands()
          .mapDefinition(
              variable,
              definition -> {
                checkGroupingKey(definition);
                return definition;
              });
    }
  }
}
