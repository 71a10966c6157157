package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ResolvedSignature;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;
import java.util.function.Function;

/**
 * Binds aggregate calls and {@code grouping()}. As in SQL, a call belongs to the innermost query
 * whose columns it uses, which may enclose the query that contains it.
 */
final class AggregateBinder {
  private static final int MAX_GROUPING_ARGUMENT_COUNT = 31;

  private AggregateBinder() {}

  static Expression bindAggregate(AggregateFunction function, Expr.FunctionCall call, Scope scope) {
    BoundAggregate aggregate = bindCall(function, call, scope.withClause(Clause.AGGREGATE));
    return addAggregate(
        function == AggregateFunction.STRING_AGG ? aggregate.sortDistinctArguments() : aggregate,
        scope);
  }

  static Expression addAggregate(BoundAggregate aggregate, Scope scope) {
    return getOwnerCalls(aggregate.getInputs(), scope).addAggregate(aggregate);
  }

  /** Returns the scope of the inputs of {@code call}, which may have an OVER clause. */
  static Scope getInputScope(Expr.FunctionCall call, Scope scope) {
    return scope.withClause(call.window() == null ? Clause.AGGREGATE : Clause.WINDOW);
  }

  /** Adds {@code aggregate}, as a window function if {@code call} has an OVER clause. */
  static Expression addCall(BoundAggregate aggregate, Expr.FunctionCall call, Scope scope) {
    return call.window() == null
        ? addAggregate(aggregate, scope)
        : WindowBinder.addAggregate(aggregate, call, call.window(), scope);
  }

  static Expression bindGrouping(Expr.FunctionCall call, Scope scope) {
    List<Expression> arguments = scope.withClause(Clause.AGGREGATE).bindAll(call.arguments());
    if (arguments.isEmpty() || arguments.size() > MAX_GROUPING_ARGUMENT_COUNT) {
      throw WharfException.format(
          SqlState.SYNTAX_ERROR,
          "GROUPING takes between 1 and %d arguments",
          MAX_GROUPING_ARGUMENT_COUNT);
    }
    return getOwnerCalls(arguments, scope).addGrouping(arguments);
  }

  private static SelectCalls getOwnerCalls(List<Expression> inputs, Scope scope) {
    Scope owner = scope.findDefiningLevel(inputs);
    if (!owner.clause().allowsAggregates() || owner.calls() == null) {
      throw owner.clause().createMisplacedError(SqlState.GROUPING_ERROR, "aggregate functions");
    }
    return owner.calls();
  }

  /** Binds the arguments, ordering and filter of {@code call} in {@code scope}. */
  static BoundAggregate bindCall(AggregateFunction function, Expr.FunctionCall call, Scope scope) {
    List<Expression> arguments =
        Lists.mapAll(
            call.arguments(),
            argument ->
                function == AggregateFunction.COUNT
                    ? DerivedCalls.bindCounted(argument, call.distinct(), scope)
                    : scope.bind(argument));
    if ((function == AggregateFunction.MIN || function == AggregateFunction.MAX)
        && !scope.state().getRelations().isInInitialDialect()) {
      // PostgreSQL has these for text and char(n), but not for varchar.
      arguments.replaceAll(
          argument ->
              argument.type().kind() == TypeKind.VARCHAR
                      && !BlankPadding.toStoredType(argument.type()).isBlankPadded()
                  ? scope.state().coerce(argument, Type.TEXT, CastContext.IMPLICIT)
                  : argument);
    }
    if (function == AggregateFunction.APPROX_PERCENTILE && !arguments.isEmpty()) {
      checkDirectArguments(arguments.subList(1, arguments.size()), scope);
    }
    return bindClauses(function, call, arguments, function::resolve, scope);
  }

  /** Binds the ordering and filter of {@code call}, whose {@code arguments} are bound. */
  static BoundAggregate bindClauses(
      AggregateFunction function,
      Expr.FunctionCall call,
      List<Expression> arguments,
      Function<List<Type>, ResolvedSignature> resolver,
      Scope scope) {
    BindState state = scope.state();
    checkSyntax(function, call);
    List<SortExpression> ordering =
        SortExpression.bindAll(call.orderBy(), key -> state.resolveUnknown(scope.bind(key)));
    if (call.withinGroup()) {
      checkDirectArguments(arguments, scope);
      arguments.addAll(
          0,
          Lists.mapAll(
              ordering, key -> ComparisonKeys.requireOrdered(key.expression(), call.name())));
    }
    removeComparedPadding(function, arguments);
    ResolvedSignature signature = resolver.apply(Expressions.getTypes(arguments));
    List<Expression> coerced = CallBinder.coerceArguments(arguments, signature, state);
    ordering =
        SortExpression.mapAll(
            ordering,
            key -> {
              int index = arguments.indexOf(key);
              if (index < 0 && call.distinct()) {
                throw new WharfException(
                    SqlState.INVALID_COLUMN_REFERENCE,
                    "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
              }
              return index < 0 ? key : coerced.get(index);
            });
    BoundAggregate aggregate =
        new BoundAggregate(
            function, coerced, call.distinct(), null, ordering, signature.resultType());
    if (call.filter() == null) {
      return aggregate;
    }
    Expression filter =
        state
            .getSharedOperands()
            .share(scope.bindCondition(call.filter(), "FILTER"), 1 + aggregate.getInputs().size());
    return aggregate.mapInputs(input -> guardInput(input, filter)).withFilter(filter);
  }

  /** Removes the padding of the argument whose bytes {@code function} compares. */
  private static void removeComparedPadding(
      AggregateFunction function, List<Expression> arguments) {
    if (!arguments.isEmpty()
        && (function == AggregateFunction.MODE
            || function == AggregateFunction.MIN_BY
            || function == AggregateFunction.MAX_BY)) {
      arguments.addLast(BlankPadding.removePadding(arguments.removeLast()));
    }
  }

  /** An input is not computed for the rows that {@code filter} rejects, where it could fail. */
  static Expression guardInput(Expression input, Expression filter) {
    return input instanceof Variable || Expressions.collectVariables(input).isEmpty()
        ? input
        : PlanBuilders.createCase(
            List.of(new Expression.When(filter, input)), PlanBuilders.createNull(input.type()));
  }

  private static void checkSyntax(AggregateFunction function, Expr.FunctionCall call) {
    if (function.isOrderedSet() != call.withinGroup()) {
      throw WharfException.format(
          SqlState.WRONG_OBJECT_TYPE,
          "aggregate %s %s WITHIN GROUP",
          call.name(),
          call.withinGroup() ? "cannot have" : "requires");
    }
    if (call.withinGroup() && call.orderBy().size() != 1) {
      throw WharfException.format(
          SqlState.UNDEFINED_FUNCTION,
          "aggregate %s takes one WITHIN GROUP expression",
          call.name());
    }
    if (function == AggregateFunction.COUNT && call.arguments().isEmpty() && !call.star()) {
      throw new WharfException(
          SqlState.WRONG_OBJECT_TYPE,
          "count(*) must be used to call a parameterless aggregate function");
    }
  }

  /** A direct argument has one value for the group; only constants are accepted for that. */
  private static void checkDirectArguments(List<Expression> arguments, Scope scope) {
    for (Expression argument : arguments) {
      if (scope.namespace().definesAny(Expressions.collectVariables(argument))) {
        throw new WharfException(
            SqlState.GROUPING_ERROR, "the fraction of a percentile cannot use columns");
      }
    }
  }
}
