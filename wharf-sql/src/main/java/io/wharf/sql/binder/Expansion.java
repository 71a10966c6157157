package io.wharf.sql.binder;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.ast.Expr;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanNode;
import io.wharf.sql.plan.Variable;
import io.wharf.sql.resolution.ArrayCalls;
import io.wharf.sql.resolution.CastContext;
import io.wharf.sql.resolution.Coercions;
import io.wharf.sql.resolution.FunctionCatalog;
import io.wharf.sql.resolution.JsonCalls;
import io.wharf.type.Type;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A call of a function that returns a row for each member of an array or a JSON value.
 *
 * @param columns for each output column, its value in terms of the row's number. Numbers count from
 *     1, and give NULL beyond {@code rowCount}.
 */
record Expansion(Expression rowCount, List<UnaryOperator<Expression>> columns) {
  private static final Set<String> FUNCTION_NAMES =
      Set.of(
          "unnest",
          "generate_subscripts",
          "information_schema._pg_expandarray",
          "json_array_elements",
          "json_array_elements_text",
          "json_each",
          "json_each_text",
          "json_object_keys");

  /** The functions that return the elements of another function's array. */
  private static final Map<String, String> ARRAY_FUNCTIONS_BY_NAME =
      Map.of(
          "regexp_matches",
          "regexp_match_texts",
          "regexp_split_to_table",
          "regexp_split_to_array",
          "string_to_table",
          "string_to_array");

  static boolean isExpansion(Expr.FunctionCall call) {
    return ARRAY_FUNCTIONS_BY_NAME.containsKey(call.name())
        || FUNCTION_NAMES.contains(JsonCalls.getJsonName(call.name()));
  }

  /** {@code sharer} returns an equivalent of an argument that may occur several times. */
  static Expansion bind(Expr.FunctionCall call, Scope scope, UnaryOperator<Expression> sharer) {
    String arrayFunction = ARRAY_FUNCTIONS_BY_NAME.get(call.name());
    if (arrayFunction != null) {
      Expression array =
          sharer.apply(
              scope.bind(
                  Expr.FunctionCall.ofScalar(arrayFunction, call.arguments(), call.position())));
      Type type = call.name().equals("regexp_matches") ? array.type() : Type.TEXT;
      return new Expansion(
          ArrayCalls.countElements(array),
          List.of(
              number ->
                  Coercions.coerce(
                      ArrayCalls.getElement(array, number), type, CastContext.EXPLICIT)));
    }
    List<Expression> arguments = Lists.mapAll(scope.bindAll(call.arguments()), sharer);
    String name = call.name();
    if (name.equals("unnest")
        ? arguments.isEmpty()
        : arguments.size() != (name.equals("generate_subscripts") ? 2 : 1)) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s with %d arguments is not supported",
          name,
          arguments.size());
    }
    Expression first = arguments.getFirst();
    Expansion expansion =
        switch (name) {
          case "unnest" -> unnestAll(arguments);
          case "generate_subscripts" ->
              listSubscripts(
                  FunctionCatalog.resolveFunction("array_length", arguments),
                  number -> scope.state().getCatalogColumns().shiftSubscript(first, number, -1));
          case "information_schema._pg_expandarray" ->
              new Expansion(
                  ArrayCalls.countElements(first),
                  List.of(
                      number ->
                          ArrayCalls.construct(
                              List.of(ArrayCalls.getElement(first, number), number))));
          default -> expandJson(name, first);
        };
    scope.state().getParameters().inferFrom(expansion.rowCount);
    return expansion;
  }

  static Expansion unnest(Expression list) {
    return list.type().variant() == Type.Variant.LIST
        ? expandJsonArray(list, list.type().members().getFirst().type())
        : new Expansion(
            ArrayCalls.countElements(list), List.of(number -> ArrayCalls.getElement(list, number)));
  }

  private static Expansion unnestAll(List<Expression> lists) {
    List<Expansion> parts = Lists.mapAll(lists, Expansion::unnest);
    return parts.size() == 1
        ? parts.getFirst()
        : new Expansion(
            FunctionCatalog.resolveFunction("greatest", Lists.mapAll(parts, Expansion::rowCount)),
            Lists.mapAll(parts, part -> part.columns.getFirst()));
  }

  private static Expansion listSubscripts(
      Expression length, UnaryOperator<Expression> toSubscript) {
    return new Expansion(
        length,
        List.of(
            number ->
                PlanBuilders.createCase(
                    List.of(
                        new Expression.When(
                            new Expression.Comparison(
                                ComparisonOperator.LESS_OR_EQUAL, number, length),
                            toSubscript.apply(number))),
                    PlanBuilders.createNull(Type.INTEGER))));
  }

  private static Expansion expandJson(String name, Expression argument) {
    Type jsonType = JsonCalls.getJsonType(name);
    if (!Coercions.canCoerce(argument.type(), jsonType, CastContext.IMPLICIT)) {
      throw WharfException.format(
          SqlState.UNDEFINED_FUNCTION, "function %s(%s) does not exist", name, argument.type());
    }
    Expression json =
        argument.type().isJson()
            ? argument
            : Coercions.coerce(argument, jsonType, CastContext.IMPLICIT);
    Type valueType = name.endsWith("_text") ? Type.TEXT : jsonType;
    if (name.contains("_array_")) {
      return expandJsonArray(json, valueType);
    }
    UnaryOperator<Expression> key = createLookup(ScalarFunction.JSON_KEY_AT, json, Type.TEXT);
    return new Expansion(
        new Expression.Call(ScalarFunction.JSON_OBJECT_SIZE, List.of(json), Type.INTEGER),
        name.endsWith("_keys")
            ? List.of(key)
            : List.of(key, createLookup(ScalarFunction.JSON_VALUE_AT, json, valueType)));
  }

  private static Expansion expandJsonArray(Expression json, Type elementType) {
    return new Expansion(
        new Expression.Call(ScalarFunction.JSON_ARRAY_LENGTH, List.of(json), Type.INTEGER),
        List.of(createLookup(ScalarFunction.JSON_VALUE_AT, json, elementType)));
  }

  private static UnaryOperator<Expression> createLookup(
      ScalarFunction function, Expression json, Type type) {
    return number -> new Expression.Call(function, List.of(json, number), type);
  }

  /**
   * Returns the rows for the only row of {@code input}, with their numbers as a last column if
   * {@code hasOrdinality}.
   */
  PlanNode createPlan(PlanNode input, boolean hasOrdinality, BindState state) {
    Variable number = state.allocateVariable("subscript", Type.INTEGER);
    Projection projection =
        new Projection(SeriesCall.countTo(rowCount).createPlan(input, number, state), state);
    for (UnaryOperator<Expression> column : columns) {
      Variable _ = projection.append("element", column.apply(number));
    }
    if (hasOrdinality) {
      Variable _ =
          projection.append(
              "ordinality", Coercions.coerce(number, Type.BIGINT, CastContext.IMPLICIT));
    }
    return projection.build();
  }

  /** Returns the names of the columns in a FROM entry that is named {@code entryName}. */
  List<String> listColumnNames(Expr.FunctionCall call, String entryName) {
    return switch (JsonCalls.getJsonName(call.name())) {
      case "json_each", "json_each_text" -> List.of("key", "value");
      case "json_array_elements", "json_array_elements_text" -> List.of("value");
      default -> Collections.nCopies(columns.size(), columns.size() == 1 ? entryName : call.name());
    };
  }
}
