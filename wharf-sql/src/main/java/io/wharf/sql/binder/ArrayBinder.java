package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.ast.Query;
import io.wharf.sql.ast.TypeName;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.AggregateCall;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.SortKey;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.sql.resolution.BlankPadding;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.sql.resolution.JsonCalls;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds subscripts, field selections, and the constructs that make an array of rows. */
final class ArrayBinder {
  private ArrayBinder() {}

  /**
   * Besides row types, the only record is that of {@code _pg_expandarray}: the pair of an element x
   * and its subscript n.
   */
  static Expression bindField(Expr.FieldSelection selection, Scope scope) {
    Expression operand = scope.bind(selection.operand());
    if (operand.type().variant() == Type.Variant.ROW) {
      return JsonCalls.getField(operand, selection.name());
    }
    int index = List.of("x", "n").indexOf(selection.name());
    if (index < 0 || !operand.type().isArray()) {
      throw new WharfException(SqlState.FEATURE_NOT_SUPPORTED, "field selection is not supported");
    }
    return ArrayCalls.getElement(operand, PlanBuilders.createInteger(index + 1));
  }

  static Expression bindConstructor(Expr.ArrayConstructor constructor, Scope scope) {
    List<Expression> elements = scope.bindAll(constructor.elements());
    return isCharacterElement(Coercions.getCommonType("ARRAY", elements), scope)
        ? ArrayCalls.constructCharacterArray(elements)
        : ArrayCalls.construct(elements);
  }

  /** Returns whether an array of {@code elementType} is a {@code bpchar[]}. */
  private static boolean isCharacterElement(Type elementType, Scope scope) {
    return BlankPadding.toStoredType(elementType).isBlankPadded()
        && scope.state().getRelations().hasDialectVersion(2);
  }

  /** Binds {@code ARRAY[...]::type}, which casts each element without a common type between. */
  static Expression bindTypedConstructor(
      Expr.ArrayConstructor constructor, TypeName typeName, Scope scope) {
    List<Expression> elements = scope.bindAll(constructor.elements());
    Type type = TypeResolver.resolveType(typeName);
    boolean castsWholeArray =
        !type.isArray()
            || elements.stream().anyMatch(element -> element.type().isArray())
            || (type.kind() == TypeKind.DECIMAL_ARRAY && hasExactCommonType(elements));
    return TypeResolver.castTo(
        ArrayCalls.construct(
            castsWholeArray
                ? elements
                : Lists.mapAll(
                    elements, element -> TypeResolver.castTo(element, typeName.getElementType()))),
        typeName);
  }

  /** Binds a cast to {@code bpchar[]}, whose elements keep trailing spaces but compare without. */
  static Expression bindCharacterArrayCast(Expr.Cast cast, Scope scope) {
    boolean isInitialDialect = scope.state().getRelations().isInInitialDialect();
    Expression array =
        cast.operand() instanceof Expr.ArrayConstructor constructor
            ? ArrayCalls.construct(
                Lists.mapAll(
                    scope.bindAll(constructor.elements()),
                    element ->
                        isInitialDialect
                            ? Coercions.coerce(element, Type.VARCHAR, CastContext.EXPLICIT)
                            : BlankPadding.padToLength(
                                TypeResolver.castTo(element, cast.type().getElementType()))))
            : scope.bind(cast.operand());
    return isInitialDialect
        ? TypeResolver.castTo(array, cast.type())
        : Coercions.coerce(array, BlankPadding.MIXED_ARRAY, CastContext.EXPLICIT);
  }

  /**
   * Returns whether {@code elements} are strings, or floats of one type and integers that it holds
   * exactly. The cast of their whole array lets each numeric keep its own scale.
   */
  private static boolean hasExactCommonType(List<Expression> elements) {
    List<Type> types = Lists.mapAll(elements, Expression::type);
    if (types.stream().allMatch(type -> type.isString() || type.equals(Type.UNKNOWN))) {
      return true;
    }
    Type floatType = types.contains(Type.DOUBLE) ? Type.DOUBLE : Type.REAL;
    long limit = Math.powExact(10L, Decimals.getSignificantDigits(floatType));
    return types.contains(floatType)
        && elements.stream()
            .allMatch(
                element ->
                    element.type().equals(floatType)
                        || element.type().equals(Type.SMALLINT)
                        || (element.type().equals(Type.INTEGER)
                            && (floatType.equals(Type.DOUBLE)
                                || (element
                                        instanceof
                                        Expression.Constant(_, Value.LongValue(long value))
                                    && Math.abs(value) < limit))));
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
        joinElements(element, false, null, ordering, scope).createCall(joined, inputs::define);
    Expression text =
        ExpressionBinder.createScalar(
            scope.internSubquery(
                new PlanNode.Aggregate(
                    inputs.build(), List.of(), List.of(call), PlanNode.Step.SINGLE)));
    return encloseElements(
        new Expression.Coalesce(List.of(text, PlanBuilders.createText("")), Type.TEXT),
        element.type(),
        scope);
  }

  /** The first element of an ordered {@code array_agg} is found without building the array. */
  static Expression bindSubscript(Expr.Subscript subscript, Scope scope) {
    if (!(subscript.array() instanceof Expr.FunctionCall call && call.name().equals("array_agg"))) {
      List<Expression> operands = scope.bindAll(List.of(subscript.array(), subscript.subscript()));
      return operands.getFirst().type().kind() == TypeKind.JSONB
          ? FunctionCatalog.resolveFunction(
              "jsonb_extract_path",
              List.of(operands.getFirst(), convertJsonSubscript(operands.getLast(), scope)))
          : ArrayCalls.getElement(
              operands.getFirst(),
              scope
                  .state()
                  .getCatalogColumns()
                  .shiftSubscript(operands.getFirst(), operands.getLast(), 1));
    }
    BoundAggregate elements = bindElements(call, scope);
    Expression index = scope.bind(subscript.subscript());
    if (elements.distinct()
        || call.window() != null
        || elements.ordering().isEmpty()
        || BlankPadding.toStoredType(elements.resultType()).isBlankPadded()
        || !index.equals(PlanBuilders.createInteger(1))) {
      return ArrayCalls.getElement(addArrayAggregate(elements, call, scope), index);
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

  /** Unlike PostgreSQL, this accepts {@code bigint}, the type of WITH ORDINALITY. */
  private static Expression convertJsonSubscript(Expression subscript, Scope scope) {
    Type type = subscript.type();
    if (!type.isInteger()
        && !type.isString()
        && type.kind() != TypeKind.UNKNOWN
        && scope.state().getRelations().hasDialectVersion(2)) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH,
          "a jsonb subscript must be an integer or text, but has type %s",
          type.kind().getSqlName());
    }
    return Coercions.coerce(subscript, Type.TEXT, CastContext.ASSIGNMENT);
  }

  /** Binds {@code array_agg} to a {@code string_agg} of the elements' texts. */
  static Expression bindAggregate(Expr.FunctionCall call, Scope scope) {
    return addArrayAggregate(bindElements(call, scope), call, scope);
  }

  private static BoundAggregate bindElements(Expr.FunctionCall call, Scope scope) {
    if (call.withinGroup() || call.arguments().size() != 1) {
      throw new WharfException(
          SqlState.FEATURE_NOT_SUPPORTED, "array_agg takes one argument, and no WITHIN GROUP");
    }
    return AggregateBinder.bindCall(
            AggregateFunction.ANY_VALUE, call, AggregateBinder.getInputScope(call, scope))
        // DISTINCT compares the elements' texts, so mixed lengths must lose their padding.
        .mapInputs(input -> call.distinct() ? BlankPadding.removePadding(input) : input)
        .shareDistinctArguments(scope.state());
  }

  private static Expression addArrayAggregate(
      BoundAggregate elements, Expr.FunctionCall call, Scope scope) {
    Expression element = elements.arguments().getFirst();
    Expression joined =
        AggregateBinder.addCall(
            joinElements(
                element, elements.distinct(), elements.filter(), elements.ordering(), scope),
            call,
            scope);
    return scope.state().getCatalogColumns().isOid(element)
        ? PlanBuilders.encloseText("{", joined, "}", Type.OID_ARRAY)
        : encloseElements(joined, element.type(), scope);
  }

  private static BoundAggregate joinElements(
      Expression element,
      boolean distinct,
      @Nullable Expression filter,
      List<SortExpression> ordering,
      Scope scope) {
    Expression stored =
        isCharacterElement(element.type(), scope)
            ? BlankPadding.padToLength(element)
            : BlankPadding.removePadding(element);
    Expression text =
        new Expression.Call(ScalarFunction.FORMAT_ARRAY_ELEMENT, List.of(stored), Type.TEXT);
    return new BoundAggregate(
            AggregateFunction.ANY_VALUE,
            List.of(element),
            distinct,
            filter,
            ordering,
            element.type())
        .toStringAggregate(text, ",");
  }

  private static Expression encloseElements(Expression joined, Type elementType, Scope scope) {
    return PlanBuilders.encloseText(
        "{",
        joined,
        "}",
        isCharacterElement(elementType, scope)
            ? BlankPadding.MIXED_ARRAY
            : elementType.getArrayType());
  }
}
