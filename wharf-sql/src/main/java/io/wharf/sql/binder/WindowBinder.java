package io.wharf.sql.binder;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.OrderItem;
import io.wharf.sql.ast.WindowSpecification;
import io.wharf.sql.ast.WindowSpecification.FrameBound;
import io.wharf.sql.ast.WindowSpecification.FrameClause;
import io.wharf.sql.binder.BoundWindowCall.Edge;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ResolvedSignature;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.function.WindowFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.WindowCall.BoundKind;
import io.wharf.sql.plan.WindowCall.Exclusion;
import io.wharf.sql.plan.WindowCall.Unit;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Binds calls with an OVER clause. */
final class WindowBinder {
  private static final FrameClause DEFAULT_FRAME =
      new FrameClause(
          Unit.RANGE,
          new FrameBound(BoundKind.UNBOUNDED_PRECEDING, null),
          new FrameBound(BoundKind.CURRENT_ROW, null),
          Exclusion.NO_OTHERS);

  private final Scope scope;
  private final BindState state;
  private final SelectCalls calls;

  private WindowBinder(Scope callScope) {
    Clause clause = callScope.clause();
    if (!clause.allowsWindowFunctions() || callScope.calls() == null) {
      throw clause.createMisplacedError(
          clause == Clause.AGGREGATE ? SqlState.GROUPING_ERROR : SqlState.WINDOWING_ERROR,
          "window functions");
    }
    this.calls = callScope.calls();
    this.scope = callScope.withClause(Clause.WINDOW);
    this.state = callScope.state();
  }

  static Expression bindAggregate(
      AggregateFunction function, Expr.FunctionCall call, WindowSpecification window, Scope scope) {
    WindowBinder binder = new WindowBinder(scope);
    return addAggregate(
        AggregateBinder.bindCall(function, call, binder.scope), call, window, scope);
  }

  static Expression addAggregate(
      BoundAggregate aggregate, Expr.FunctionCall call, WindowSpecification window, Scope scope) {
    WindowBinder binder = new WindowBinder(scope);
    if (call.distinct() || !call.orderBy().isEmpty()) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "DISTINCT, ORDER BY and WITHIN GROUP are not implemented for window functions");
    }
    return binder.addCall(
        new BoundWindowCall.Aggregated(aggregate), window, call.name(), aggregate.resultType());
  }

  static Expression bindBuiltin(
      WindowFunction function, Expr.FunctionCall call, WindowSpecification window, Scope scope) {
    WindowBinder binder = new WindowBinder(scope);
    List<Expression> arguments = binder.scope.bindAll(call.arguments());
    List<Type> types = new ArrayList<>(Expressions.getTypes(arguments));
    if (arguments.size() == 3) {
      types.set(
          0,
          Coercions.getCommonType(call.name(), List.of(arguments.getFirst(), arguments.getLast())));
      types.set(2, types.getFirst());
    }
    ResolvedSignature signature = function.resolve(types);
    BoundWindowCall.Target target =
        new BoundWindowCall.Builtin(
            call.ignoresNulls() ? requireNonNull(function.findNullSkippingForm()) : function,
            CallBinder.coerceArguments(arguments, signature, scope.state()));
    return binder.addCall(target, window, call.name(), signature.resultType());
  }

  /** Returns {@code window} with the clauses of the named window that it refers to. */
  static WindowSpecification inheritClauses(
      WindowSpecification window, Map<String, WindowSpecification> namedWindows) {
    if (window.baseName() == null) {
      return window;
    }
    WindowSpecification base = namedWindows.get(window.baseName());
    if (base == null) {
      throw WharfException.format(
          SqlState.UNDEFINED_OBJECT, "window \"%s\" does not exist", window.baseName());
    }
    if (!window.parenthesized()) {
      return base;
    }
    if (!window.partitionBy().isEmpty()
        || (!window.orderBy().isEmpty() && !base.orderBy().isEmpty())
        || base.frame() != null) {
      throw WharfException.format(
          SqlState.WINDOWING_ERROR,
          "cannot override the PARTITION BY, ORDER BY or frame clause of window \"%s\"",
          window.baseName());
    }
    List<OrderItem> orderBy = window.orderBy().isEmpty() ? base.orderBy() : window.orderBy();
    return new WindowSpecification(null, true, base.partitionBy(), orderBy, window.frame());
  }

  private Expression addCall(
      BoundWindowCall.Target target, WindowSpecification over, String name, Type type) {
    WindowSpecification window = inheritClauses(over, calls.getNamedWindows());
    List<Expression> keys =
        Lists.mapAll(scope.bindAll(window.partitionBy()), state::resolveUnknown);
    List<SortExpression> ordering =
        SortExpression.bindAll(window.orderBy(), key -> state.resolveUnknown(scope.bind(key)));
    FrameClause frame = window.frame() == null ? DEFAULT_FRAME : window.frame();
    if (frame.unit() == Unit.GROUPS && ordering.isEmpty()) {
      throw new WharfException(SqlState.WINDOWING_ERROR, "GROUPS mode requires an ORDER BY clause");
    }
    Edge start;
    Edge end;
    if (frame.unit() == Unit.RANGE
        && (frame.start().offset() != null || frame.end().offset() != null)) {
      if (ordering.size() != 1) {
        throw new WharfException(
            SqlState.WINDOWING_ERROR,
            "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
      }
      SortExpression key = ordering.getFirst();
      key = key.withExpression(state.getSharedOperands().share(key.expression(), 5));
      List<Expression> values =
          Coercions.coerceComparisonOperands(
              "<",
              List.of(
                  key.expression(),
                  bindBoundary(frame.start(), key, false),
                  bindBoundary(frame.end(), key, true)));
      ordering = List.of(key.withExpression(values.getFirst()));
      start = new Edge(frame.start().kind(), frame.start().offset() == null ? null : values.get(1));
      end = new Edge(frame.end().kind(), frame.end().offset() == null ? null : values.get(2));
    } else {
      start = bindCountedEdge(frame.start(), frame.unit());
      end = bindCountedEdge(frame.end(), frame.unit());
    }
    BoundWindowCall.Partitioning partitioning = new BoundWindowCall.Partitioning(keys, ordering);
    return calls.addWindowCall(
        new BoundWindowCall(target, partitioning, frame.unit(), start, end, frame.exclusion()),
        name,
        type);
  }

  private Edge bindCountedEdge(FrameBound bound, Unit unit) {
    return new Edge(
        bound.kind(),
        bound.offset() == null
            ? null
            : checkOffset(scope.bindArgument(bound.offset(), Type.BIGINT, unit.name())));
  }

  /** Returns the value of the sort key at a RANGE bound; the key itself if it has no offset. */
  private Expression bindBoundary(FrameBound bound, SortExpression key, boolean isEnd) {
    Expression value = key.expression();
    if (bound.offset() == null) {
      return value;
    }
    Expression offset = scope.bind(bound.offset());
    Type offsetType =
        switch (value.type().kind()) {
          case SMALLINT, INTEGER, BIGINT -> Type.BIGINT;
          case REAL, DOUBLE -> Type.DOUBLE;
          case DECIMAL -> Decimals.DEFAULT_TYPE;
          case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> Type.INTERVAL;
          default -> null;
        };
    if (offsetType == null
        || !Coercions.canCoerce(offset.type(), offsetType, CastContext.IMPLICIT)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "RANGE with offset PRECEDING/FOLLOWING is not supported for column type %s and offset type %s",
          value.type(),
          offset.type());
    }
    offset =
        offsetType.kind() == TypeKind.DECIMAL
            ? Coercions.coerceToNumeric(offset, CastContext.IMPLICIT)
            : Coercions.coerce(offset, offsetType, CastContext.IMPLICIT);
    state.getParameters().inferFrom(offset);
    boolean subtracts = (bound.kind() == BoundKind.PRECEDING) != key.descending();
    Expression checked = checkOffset(offset);
    if (!offsetType.equals(Type.DOUBLE)) {
      return FunctionCatalog.resolveOperator(subtracts ? "-" : "+", List.of(value, checked));
    }
    Expression boundary =
        new Expression.Call(
            ScalarFunction.ADD_UNCHECKED,
            List.of(
                Coercions.coerce(value, Type.DOUBLE, CastContext.IMPLICIT),
                subtracts ? FunctionCatalog.resolveOperator("-", List.of(checked)) : checked),
            Type.DOUBLE);
    // The sum of opposite infinities is NaN. As in PostgreSQL, such a bound excludes no number.
    Expression hasOppositeInfinities =
        new Expression.And(
            List.of(
                compareWithLiteral(checked, ComparisonOperator.EQUAL, "Infinity"),
                compareWithLiteral(
                    value, ComparisonOperator.EQUAL, subtracts ? "Infinity" : "-Infinity")));
    double outermost =
        isEnd == key.descending() ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                hasOppositeInfinities,
                new Expression.Constant(Type.DOUBLE, new Value.DoubleValue(outermost)))),
        boundary);
  }

  private static Expression compareWithLiteral(
      Expression value, ComparisonOperator operator, String literal) {
    return FunctionCatalog.resolveComparison(
        operator, value, new Expression.Constant(Type.UNKNOWN, Value.of(literal)));
  }

  /** Returns {@code offset}, guarded against NULL, NaN and negative values. */
  private Expression checkOffset(Expression unchecked) {
    if (scope.namespace().definesAny(Expressions.collectVariables(unchecked))) {
      throw new WharfException(
          SqlState.INVALID_COLUMN_REFERENCE, "a frame offset must not contain variables");
    }
    Expression offset = state.getSharedOperands().share(unchecked, 8);
    Type type = offset.type();
    Expression isInvalid = compareWithLiteral(offset, ComparisonOperator.LESS, "0");
    if (type.equals(Type.DOUBLE)) {
      isInvalid =
          new Expression.Or(
              List.of(isInvalid, compareWithLiteral(offset, ComparisonOperator.EQUAL, "NaN")));
    }
    return PlanBuilders.createCase(
        List.of(
            new Expression.When(
                new Expression.IsNull(offset),
                new Expression.Fail(
                    SqlState.NULL_VALUE_NOT_ALLOWED, "frame offset must not be null", type)),
            new Expression.When(
                isInvalid,
                new Expression.Fail(
                    SqlState.INVALID_PRECEDING_OR_FOLLOWING_SIZE,
                    "frame offset must not be negative or NaN",
                    type))),
        offset);
  }
}
