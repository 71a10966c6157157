package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ResolvedSignature;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.List;

/** Binds a function call, after deciding its kind from its name. */
final class CallBinder {
  private CallBinder() {}

  static Expression bind(Expr.FunctionCall call, Scope scope) {
    checkDatabase(call, scope);
    if (call.ignoresNulls()) {
      WindowFunction function = WindowFunction.find(call.name());
      if (function == null || function.findNullSkippingForm() == null) {
        throw WharfException.format(
            SqlState.WRONG_OBJECT_TYPE,
            "IGNORE NULLS applies to lag, lead, first_value, last_value and nth_value, not to %s",
            call.name());
      }
    }
    Expression derived = DerivedCalls.tryBind(call, scope);
    if (derived != null) {
      return derived;
    }
    if (call.name().equals("array_agg")) {
      return ArrayBinder.bindAggregate(call, scope);
    }
    if (JsonBinder.isAggregate(call)) {
      return JsonBinder.bindAggregate(call, scope);
    }
    AggregateFunction aggregate = AggregateFunction.find(call.name());
    if (aggregate != null) {
      return call.window() == null
          ? AggregateBinder.bindAggregate(aggregate, call, scope)
          : WindowBinder.bindAggregate(aggregate, call, call.window(), scope);
    }
    WindowFunction windowFunction = WindowFunction.find(call.name());
    if (windowFunction != null) {
      if (call.window() == null) {
        throw call.withinGroup()
            ? new WharfException(
                SqlState.FEATURE_NOT_SUPPORTED, "hypothetical-set aggregates are not supported")
            : WharfException.format(
                SqlState.WRONG_OBJECT_TYPE,
                "window function %s requires an OVER clause",
                call.name());
      }
      checkNoAggregateSyntax(call);
      return WindowBinder.bindBuiltin(windowFunction, call, call.window(), scope);
    }
    Expression result =
        switch (call.name()) {
          case "grouping" -> AggregateBinder.bindGrouping(call, scope);
          case SeriesCall.FUNCTION_NAME -> bindSeries(call, scope);
          default ->
              Expansion.isExpansion(call)
                  ? bindExpansion(call, scope)
                  : bindScalarCall(call, scope);
        };
    checkNoAggregateSyntax(call);
    if (call.window() != null) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE,
          "OVER specified, but %s is not a window function nor an aggregate function",
          call.name());
    }
    return result;
  }

  static void checkDatabase(Expr.FunctionCall call, Scope scope) {
    if (call.databaseName() != null) {
      scope.state().getRelations().checkDatabase(call.databaseName());
    }
  }

  /** Converts {@code arguments} to the parameter types of {@code signature}. */
  static List<Expression> coerceArguments(
      List<Expression> arguments, ResolvedSignature signature, BindState state) {
    List<Expression> coerced = new ArrayList<>();
    for (int index = 0; index < arguments.size(); index++) {
      coerced.add(
          state.coerce(
              arguments.get(index), signature.argumentTypes().get(index), CastContext.IMPLICIT));
    }
    return coerced;
  }

  private static void checkNoAggregateSyntax(Expr.FunctionCall call) {
    if (call.star() || call.distinct() || !call.orderBy().isEmpty() || call.filter() != null) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE,
          "*, DISTINCT, ORDER BY or FILTER specified, but %s is not an aggregate function",
          call.name());
    }
  }

  private static Expression bindScalarCall(Expr.FunctionCall call, Scope scope) {
    if (JsonBinder.isConstructor(call)) {
      return FunctionCatalog.resolveFunction(call.name(), JsonBinder.bindArguments(call, scope));
    }
    BuiltinCatalog.SqlFunction function =
        BuiltinCatalog.findFunction(call.name(), call.arguments().size());
    if (function != null) {
      return CatalogCalls.expand(function, scope.bindAll(call.arguments()), scope.state());
    }
    return bindScalar(
        call,
        Lists.mapAll(call.arguments(), argument -> CatalogCalls.bindDisplayed(argument, scope)),
        scope);
  }

  private static Expression bindScalar(
      Expr.FunctionCall call, List<Expression> arguments, Scope scope) {
    String name = call.name();
    BindState state = scope.state();
    int argumentCount = arguments.size();
    if (name.equals("coalesce") && argumentCount > 0) {
      List<Expression> operands = Coercions.coerceToCommonType("COALESCE", arguments);
      return new Expression.Coalesce(operands, operands.getFirst().type());
    }
    if (name.equals("nullif") && argumentCount == 2) {
      return bindNullIf(
          state.getSharedOperands().share(arguments.getFirst(), 2), arguments.getLast(), state);
    }
    if (name.equals("date") && argumentCount == 1) {
      return Coercions.coerce(arguments.getFirst(), Type.DATE, CastContext.EXPLICIT);
    }
    if (name.equals("isfinite")
        && argumentCount == 1
        && (Coercions.isDateTime(arguments.getFirst().type())
            || arguments.getFirst().type().kind() == TypeKind.INTERVAL)) {
      // No date, timestamp or interval is infinite.
      return PlanBuilders.createCase(
          List.of(
              new Expression.When(
                  new Expression.IsNull(arguments.getFirst()),
                  PlanBuilders.createNull(Type.BOOLEAN))),
          Expression.TRUE);
    }
    if (name.equals("pg_typeof") && argumentCount == 1) {
      return PlanBuilders.createText(arguments.getFirst().type().kind().getSqlName());
    }

    if (name.equals("merge_action") && argumentCount == 0) {
      if (scope.mergeAction() == null) {
        throw new WharfException(
            SqlState.SYNTAX_ERROR,
            "MERGE_ACTION() can only be used in the RETURNING list of a MERGE command");
      }
      return scope.mergeAction();
    }
    SignalBinder.checkNotNested(name);
    if (name.equals("set_config")) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "set_config takes three arguments, and must be the whole last item of the outermost SELECT list");
    }
    Expression sessionValue = SessionFunctions.findValue(name, arguments, state);
    if (sessionValue != null) {
      return sessionValue;
    }
    try {
      return FunctionCatalog.resolveFunction(name, arguments);
    } catch (WharfException e) {
      // A built-in function that accepts the arguments has precedence.
      Expression inlined =
          e.getSqlState() == SqlState.UNDEFINED_FUNCTION
              ? UserFunctions.tryInline(call, arguments, scope)
              : null;
      if (inlined == null) {
        throw e;
      }
      return inlined;
    }
  }

  /**
   * The result has the type that the comparison promotes {@code value} to. PostgreSQL compares
   * floats, and dates and timestamps, without a promotion.
   */
  private static Expression bindNullIf(Expression value, Expression other, BindState state) {
    List<Expression> operands = Coercions.promoteComparisonOperands("=", List.of(value, other));
    Expression promoted = operands.getFirst();
    Expression result =
        promoted.type().kind() == value.type().kind()
                || value.type().equals(Type.REAL)
                || (Coercions.isDateTime(value.type())
                    && !state.getRelations().isInInitialDialect())
            ? value
            : promoted;
    if (other.type().equals(Type.TEXT)) {
      result = BlankPadding.removePadding(result);
      if (!state.getRelations().isInInitialDialect()) {
        result = Coercions.coerce(result, Type.TEXT, CastContext.IMPLICIT);
      }
    }
    if (value.type().isInteger() && result.type().kind() == TypeKind.DECIMAL) {
      result = Coercions.coerceToNumeric(value, CastContext.IMPLICIT);
    }
    if (result.type().kind() == TypeKind.VARCHAR
        && !BlankPadding.toStoredType(result.type()).isBlankPadded()) {
      result = Coercions.coerce(result, Type.TEXT, CastContext.IMPLICIT);
    }
    Expression equal =
        new Expression.Comparison(
            ComparisonOperator.EQUAL,
            ComparisonKeys.createKey(promoted, false),
            ComparisonKeys.createKey(operands.getLast(), false));
    return PlanBuilders.createCase(
        List.of(new Expression.When(equal, PlanBuilders.createNull(result.type()))), result);
  }

  private static Expression bindSeries(Expr.FunctionCall call, Scope scope) {
    return getSeriesOwner(scope).addSeries(SeriesCall.bind(call, scope.withClause(Clause.SERIES)));
  }

  private static Expression bindExpansion(Expr.FunctionCall call, Scope scope) {
    SelectCalls owner = getSeriesOwner(scope);
    Expansion expansion =
        Expansion.bind(
            call,
            scope.withClause(Clause.SERIES),
            argument -> scope.state().getSharedOperands().share(argument, 2));
    if (expansion.columns().size() > 1) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s returns several columns: call it in FROM",
          call.name());
    }
    return expansion.columns().getFirst().apply(owner.addArraySubscripts(expansion.rowCount()));
  }

  private static SelectCalls getSeriesOwner(Scope scope) {
    if ((scope.clause() != Clause.SELECT && scope.clause() != Clause.GROUP_BY)
        || scope.calls() == null) {
      throw scope
          .clause()
          .createMisplacedError(SqlState.FEATURE_NOT_SUPPORTED, "set-returning functions");
    }
    return scope.calls();
  }
}
