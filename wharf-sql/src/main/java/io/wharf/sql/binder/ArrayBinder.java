package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.type.Type;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Binds the constructs that make an array of rows, or rows of an array. */
final class ArrayBinder {
  private static final Set<String> SET_RETURNING_FUNCTIONS =
      Set.of("unnest", "generate_subscripts", "information_schema._pg_expandarray");

  private ArrayBinder() {}

  static boolean returnsSet(Expr.FunctionCall call) {
    return SET_RETURNING_FUNCTIONS.contains(call.name());
  }

  /**
   * Binds a set-returning function to its value in one row.
   *
   * @param subscripts given the array's length, returns the subscript of each row, which may exceed
   *     it
   */
  static Expression bindSetReturning(
      Expr.FunctionCall call, Scope scope, UnaryOperator<Expression> subscripts) {
    List<Expression> arguments = scope.bindAll(call.arguments());
    boolean hasDimension = call.name().equals("generate_subscripts");
    if (arguments.size() != (hasDimension ? 2 : 1)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s with %d arguments is not supported",
          call.name(),
          arguments.size());
    }
    Expression array = scope.state().getSharedOperands().share(arguments.getFirst(), 2);
    Expression length =
        hasDimension
            ? FunctionCatalog.resolveFunction("array_length", List.of(array, arguments.getLast()))
            : ArrayCalls.countElements(array);
    scope.state().getParameters().inferFrom(length);
    Expression subscript = subscripts.apply(length);
    if (hasDimension) {
      Expression inRange =
          new Expression.Comparison(ComparisonOperator.LESS_OR_EQUAL, subscript, length);
      return PlanBuilders.createCase(
          List.of(
              new Expression.When(
                  inRange,
                  scope
                      .state()
                      .getCatalogColumns()
                      .shiftSubscript(arguments.getFirst(), subscript, -1))),
          PlanBuilders.createNull(Type.INTEGER));
    }
    Expression element = ArrayCalls.getElement(array, subscript);
    return call.name().equals("unnest")
        ? element
        : ArrayCalls.construct(List.of(element, subscript));
  }

  /**
   * The only record is that of {@code _pg_expandarray}: the pair of an element x and its subscript
   * n.
   */
  static Expression bindField(Expr.FieldSelection selection, Scope scope) {
    Expression pair = scope.bind(selection.operand());
    int index = List.of("x", "n").indexOf(selection.name());
    if (index < 0 || !pair.type().isArray()) {
      throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "field selection is not supported");
    }
    return ArrayCalls.getElement(pair, PlanBuilders.createInteger(index + 1));
  }

  /** Binds {@code ARRAY(query)}, which keeps the order of the query's ORDER BY. */
  static Expression bindSubquery(Query query, Scope scope) {
    BindState state = scope.state();
    ExpressionBinder.checkSubqueryAllowed(scope);
    BoundQuery rows = QueryBinder.bind(query, scope);
    if (rows.columns().size() != 1) {
      throw new WharfException(SqlState.SYNTAX_ERROR, "subquery must return only one column");
    }
    PlanNode ordered = rows.plan() instanceof PlanNode.Limit limit ? limit.input() : rows.plan();
    if (!query.orderBy().isEmpty() && !(ordered instanceof PlanNode.Sort)) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "ARRAY does not support this LIMIT or FETCH clause");
    }
    List<SortExpression> ordering =
        Lists.mapAll(
            ordered instanceof PlanNode.Sort sort ? sort.keys() : List.<SortKey>of(),
            key -> new SortExpression(key.variable(), key.descending(), key.nullsFirst()));
    Expression element = state.resolveUnknown(rows.columns().getFirst().value());
    Projection inputs = new Projection(rows.plan(), state);
    Variable joined = state.allocateVariable("array", Type.TEXT);
    AggregateCall call =
        joinElements(element, false, null, ordering).createCall(joined, inputs::define);
    Expression text =
        ExpressionBinder.createScalar(
            scope.internSubquery(
                new PlanNode.Aggregate(
                    inputs.build(), List.of(), List.of(call), PlanNode.Step.SINGLE)));
    return encloseElements(
        new Expression.Coalesce(List.of(text, PlanBuilders.createText("")), Type.TEXT),
        element.type());
  }

  /** The first element of an ordered {@code array_agg} is found without building the array. */
  static Expression bindSubscript(Expr.Subscript subscript, Scope scope) {
    if (!(subscript.array() instanceof Expr.FunctionCall call && call.name().equals("array_agg"))) {
      Expression array = scope.bind(subscript.array());
      return ArrayCalls.getElement(
          array,
          scope
              .state()
              .getCatalogColumns()
              .shiftSubscript(array, scope.bind(subscript.subscript()), 1));
    }
    BoundAggregate elements = bindElements(call, scope);
    Expression index = scope.bind(subscript.subscript());
    if (elements.distinct()
        || elements.ordering().isEmpty()
        || !index.equals(PlanBuilders.createInteger(1))) {
      return ArrayCalls.getElement(addArrayAggregate(elements, scope), index);
    }
    Type type = elements.arguments().getFirst().type();
    BoundAggregate first =
        new BoundAggregate(
            AggregateFunction.FIRST_ELEMENT,
            elements.arguments(),
            false,
            elements.filter(),
            elements.ordering(),
            type);
    return new Expression.Cast(
        AggregateBinder.addAggregate(first, scope), type.getArrayType().getElementType(), true);
  }

  /** Binds {@code array_agg} to a {@code string_agg} of the elements' texts. */
  static Expression bindAggregate(Expr.FunctionCall call, Scope scope) {
    return addArrayAggregate(bindElements(call, scope), scope);
  }

  private static BoundAggregate bindElements(Expr.FunctionCall call, Scope scope) {
    if (call.window() != null || call.withinGroup() || call.arguments().size() != 1) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "array_agg takes one argument, and neither OVER nor WITHIN GROUP");
    }
    return AggregateBinder.bindCall(
        AggregateFunction.ANY_VALUE, call, scope.withClause(Clause.AGGREGATE));
  }

  private static Expression addArrayAggregate(BoundAggregate elements, Scope scope) {
    Expression element = elements.arguments().getFirst();
    return encloseElements(
        AggregateBinder.addAggregate(
            joinElements(element, elements.distinct(), elements.filter(), elements.ordering()),
            scope),
        element.type());
  }

  private static BoundAggregate joinElements(
      Expression element,
      boolean distinct,
      @Nullable Expression filter,
      List<SortExpression> ordering) {
    Expression text =
        new Expression.Call(ScalarFunction.FORMAT_ARRAY_ELEMENT, List.of(element), Type.TEXT);
    return new BoundAggregate(
        AggregateFunction.STRING_AGG,
        List.of(text, PlanBuilders.createText(",")),
        distinct,
        filter,
        ordering,
        Type.TEXT);
  }

  private static Expression encloseElements(Expression joined, Type elementType) {
    Expression opened =
        FunctionCatalog.resolveOperator("||", List.of(PlanBuilders.createText("{"), joined));
    return new Expression.Cast(
        FunctionCatalog.resolveOperator("||", List.of(opened, PlanBuilders.createText("}"))),
        elementType.getArrayType(),
        true);
  }
}
