package io.wharf.sql.binder;

import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.ComparisonKeys;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Binds the calls that are defined by other calls and operators. */
final class DerivedCalls {
  private static final Set<String> PERCENTILE_NAMES =
      Set.of("percentile_cont", "percentile_disc", "approx_percentile");

  /** How often OVERLAPS may use one of its operands. */
  private static final int OVERLAPS_USE_COUNT = 8;

  private DerivedCalls() {}

  /** Returns null if {@code call} is no such call. */
  static @Nullable Expression tryBind(Expr.FunctionCall call, Scope scope) {
    List<Expr> arguments = call.arguments();
    if (call.name().equals("count_if") && arguments.size() == 1 && !call.distinct()) {
      Expr condition =
          call.filter() == null
              ? arguments.getFirst()
              : new Expr.Logical(
                  true, List.of(call.filter(), arguments.getFirst()), call.position());
      return scope.bind(
          new Expr.FunctionCall(
              null,
              "count",
              List.of(),
              true,
              false,
              call.orderBy(),
              call.withinGroup(),
              condition,
              call.window(),
              call.ignoresNulls(),
              call.position()));
    }
    if (PERCENTILE_NAMES.contains(call.name())
        && !arguments.isEmpty()
        && arguments.getLast() instanceof Expr.ArrayConstructor fractions
        && !fractions.elements().isEmpty()) {
      return bindPercentiles(call, fractions.elements(), scope);
    }
    if ((call.name().equals("num_nulls") || call.name().equals("num_nonnulls"))
        && !arguments.isEmpty()
        && call.isScalar()) {
      return countNulls(arguments, call.name().equals("num_nulls"), scope);
    }
    if (JsonPaths.isCall(call)) {
      return JsonPaths.bindCall(call, scope);
    }
    return call.name().equals("overlaps") && arguments.size() == 4
        ? bindOverlaps(arguments, scope)
        : null;
  }

  /** Binds the argument of {@code count}, which may be a row or the name of a FROM entry. */
  static Expression bindCounted(Expr argument, boolean distinct, Scope scope) {
    if (argument instanceof Expr.Row row) {
      return createRowKey(scope.bindAll(row.elements()), scope);
    }
    Namespace.Table table = JsonBinder.findRecord(argument, scope);
    if (table == null) {
      return scope.bind(argument);
    }
    List<Expression> columns =
        Lists.mapAll(
            table.columns(),
            column -> scope.state().getAccess().checkColumn(column.requireValue()));
    // Without DISTINCT, the first column only decides which query the aggregate belongs to.
    Expression key =
        distinct
            ? createRowKey(columns, scope)
            : columns.isEmpty() ? Expression.TRUE : new Expression.IsNull(columns.getFirst());
    return JsonBinder.guardAbsentRow(table, key, scope);
  }

  /** Returns a value that is equal for two rows if they are not distinct. It is never NULL. */
  private static Expression createRowKey(List<Expression> elements, Scope scope) {
    List<Expression> texts = new ArrayList<>();
    for (Expression element : elements) {
      Expression value = scope.state().resolveUnknown(element);
      if (value.type().hasUnequalEquivalents() && !ComparisonKeys.isHeldAsText(value.type())) {
        value = ArrayCalls.construct(List.of(value));
      }
      texts.add(
          Coercions.coerce(
              ComparisonKeys.createKey(value, false), Type.TEXT, CastContext.EXPLICIT));
    }
    return ArrayCalls.construct(texts);
  }

  private static Expression countNulls(List<Expr> arguments, boolean countsNulls, Scope scope) {
    scope.state().addDepth(arguments.size());
    Expression sum = PlanBuilders.createInteger(0);
    for (Expr argument : arguments) {
      Expression isNull = new Expression.IsNull(scope.state().resolveUnknown(scope.bind(argument)));
      sum =
          FunctionCatalog.resolveOperator(
              "+",
              List.of(
                  sum,
                  Coercions.coerce(
                      countsNulls ? isNull : new Expression.Not(isNull),
                      Type.INTEGER,
                      CastContext.EXPLICIT)));
    }
    scope.state().addDepth(-arguments.size());
    return sum;
  }

  /** The result is NULL for a group without values. */
  private static Expression bindPercentiles(
      Expr.FunctionCall call, List<Expr> fractions, Scope scope) {
    List<Expr> leading = call.arguments().subList(0, call.arguments().size() - 1);
    List<Expression> results =
        Lists.mapAll(
            fractions,
            fraction ->
                scope.bind(call.withArguments(Lists.concatenate(leading, List.of(fraction)))));
    Expression array = ArrayCalls.construct(results);
    Expr knownFraction =
        fractions.stream()
            .filter(
                fraction ->
                    fraction instanceof Expr.Literal literal
                        && literal.kind() == Expr.LiteralKind.NUMBER)
            .findFirst()
            .orElse(new Expr.Literal(Expr.LiteralKind.NUMBER, "0.5", call.position()));
    Expression isEmpty =
        new Expression.IsNull(
            scope.bind(call.withArguments(Lists.concatenate(leading, List.of(knownFraction)))));
    return PlanBuilders.createCase(
        List.of(new Expression.When(isEmpty, PlanBuilders.createNull(array.type()))), array);
  }

  /** The one known bound of a period counts as its start, and its end is then unknown. */
  private static Expression bindOverlaps(List<Expr> arguments, Scope scope) {
    List<Expression> bounds =
        Lists.mapAll(
            arguments,
            bound ->
                scope.state().getSharedOperands().share(scope.bind(bound), OVERLAPS_USE_COUNT));
    for (int end : List.of(1, 3)) {
      if (bounds.get(end).type().kind() == TypeKind.INTERVAL) {
        bounds.set(
            end,
            FunctionCatalog.resolveOperator("+", List.of(bounds.get(end - 1), bounds.get(end))));
      }
    }
    if (!scope.state().getRelations().isInInitialDialect()
        && bounds.stream().anyMatch(bound -> bound.type().kind() == TypeKind.DATE)
        && bounds.stream().noneMatch(bound -> bound.type().kind() == TypeKind.TIMESTAMP)) {
      // PostgreSQL has no OVERLAPS of dates, so a literal keeps its time of day and its offset.
      bounds.replaceAll(
          bound ->
              Coercions.isUntypedLiteral(bound)
                  ? Coercions.coerce(bound, Type.TIMESTAMPTZ, CastContext.IMPLICIT)
                  : bound);
    }
    bounds = Coercions.coerceToCommonType("OVERLAPS", bounds);
    List<Expression> first = List.copyOf(bounds.subList(0, 2));
    List<Expression> second = List.copyOf(bounds.subList(2, 4));
    Expression firstStart = FunctionCatalog.resolveFunction("least", first);
    Expression secondStart = FunctionCatalog.resolveFunction("least", second);
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(testInside(firstStart, second), Expression.TRUE),
            new Expression.When(testInside(secondStart, first), Expression.TRUE),
            new Expression.When(
                new Expression.Or(
                    Lists.<Expression, Expression>mapAll(bounds, Expression.IsNull::new)),
                PlanBuilders.createNull(Type.BOOLEAN))),
        FunctionCatalog.resolveComparison(ComparisonOperator.EQUAL, firstStart, secondStart));
  }

  private static Expression testInside(Expression value, List<Expression> period) {
    return new Expression.And(
        List.of(
            FunctionCatalog.resolveComparison(
                ComparisonOperator.GREATER,
                value,
                FunctionCatalog.resolveFunction("least", period)),
            FunctionCatalog.resolveComparison(
                ComparisonOperator.LESS,
                value,
                FunctionCatalog.resolveFunction("greatest", period))));
  }
}
