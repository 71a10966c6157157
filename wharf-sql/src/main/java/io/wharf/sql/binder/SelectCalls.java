package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.WindowSpecification;
import io.wharf.sql.expression.Expression;
import io.wharf.sql.expression.Expressions;
import io.wharf.sql.expression.Variable;
import io.wharf.sql.function.FunctionCatalog;
import io.wharf.type.Type;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  /** The series of array subscripts; null if no call expands an array. */
  private @Nullable SeriesCall arraySubscripts;

  SelectCalls(BindState state, Map<String, WindowSpecification> windowDefinitions) {
    this.state = state;
    this.namedWindows = new HashMap<>();
    windowDefinitions.forEach(
        (name, window) ->
            namedWindows.put(name, WindowBinder.inheritClauses(window, namedWindows)));
  }

  Variable addAggregate(BoundAggregate call) {
    if (call.getInputs().stream()
        .flatMap(input -> Expressions.collectVariables(input).stream())
        .anyMatch(aggregates::containsValue)) {
      throw Clause.AGGREGATE.createMisplacedError(SqlState.GROUPING_ERROR, "aggregate functions");
    }
    return aggregates.computeIfAbsent(
        call, _ -> state.allocateVariable(call.function().getSqlName(), call.resultType()));
  }

  Variable addGrouping(List<Expression> arguments) {
    return groupings.computeIfAbsent(
        arguments, _ -> state.allocateVariable("grouping", Type.INTEGER));
  }

  Variable addWindowCall(BoundWindowCall call, String name, Type type) {
    return windowCalls.computeIfAbsent(call, _ -> state.allocateVariable(name, type));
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

  /** Refuses a GROUP BY key that, through an ordinal or an alias, contains one of the calls. */
  void checkGroupingKey(Expression key) {
    for (Variable variable : Expressions.collectVariables(key)) {
      if (aggregates.containsValue(variable) || groupings.containsValue(variable)) {
        throw Clause.GROUP_BY.createMisplacedError(SqlState.GROUPING_ERROR, "aggregate functions");
      } else if (windowCalls.containsValue(variable)) {
        throw Clause.GROUP_BY.createMisplacedError(SqlState.WINDOWING_ERROR, "window functions");
      } else if (series.containsValue(variable)) {
        throw Clause.GROUP_BY.createMisplacedError(
            SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions");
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
