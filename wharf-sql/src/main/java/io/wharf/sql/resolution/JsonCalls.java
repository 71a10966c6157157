package io.wharf.sql.resolution;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the JSON functions that take any type, or have one name for json and another for jsonb.
 */
public final class JsonCalls {
  private JsonCalls() {}

  /** Returns the name of the json form of a function, and any other name unchanged. */
  public static String getJsonName(String name) {
    return name.replace("jsonb", "json");
  }

  /** Returns json or jsonb, whichever the function is named after. */
  public static Type getJsonType(String name) {
    return name.contains("jsonb") ? Type.JSONB : Type.JSON;
  }

  /** Returns null unless this is one of those functions. */
  static @Nullable Expression findFunction(String name, List<Expression> arguments) {
    if (!name.contains("json")) {
      return null;
    }
    Type type = getJsonType(name);
    Expression json = findConstructor(getJsonName(name), arguments);
    if (json != null) {
      return Coercions.coerce(json, type, CastContext.ASSIGNMENT);
    }
    if (arguments.isEmpty()
        || !Coercions.canCoerce(arguments.getFirst().type(), type, CastContext.IMPLICIT)) {
      return null;
    }
    List<Expression> document =
        List.of(Coercions.coerce(arguments.getFirst(), type, CastContext.IMPLICIT));
    List<Expression> steps = arguments.subList(1, arguments.size());
    return switch (getJsonName(name) + (steps.isEmpty() ? "" : "...")) {
      case "json_typeof" -> new Call(ScalarFunction.JSON_TYPEOF, document, Type.TEXT);
      case "json_array_length" ->
          new Call(ScalarFunction.JSON_ARRAY_LENGTH, document, Type.INTEGER);
      case "json_strip_nulls" -> new Call(ScalarFunction.JSON_STRIP_NULLS, document, type);
      case "json_extract_path..." -> extractPath("#>", document.getFirst(), steps);
      case "json_extract_path_text..." -> extractPath("#>>", document.getFirst(), steps);
      default -> null;
    };
  }

  private static Expression extractPath(
      String symbol, Expression document, List<Expression> steps) {
    Expression path =
        ArrayCalls.construct(
            Lists.mapAll(steps, step -> Coercions.coerce(step, Type.TEXT, CastContext.IMPLICIT)));
    return FunctionCatalog.resolveOperator(symbol, List.of(document, path));
  }

  private static @Nullable Expression findConstructor(String name, List<Expression> arguments) {
    return switch (name) {
      case "to_json", "array_to_json", "row_to_json" ->
          arguments.size() == 1 ? convertToJson(arguments.getFirst()) : null;
      case "json_build_array" ->
          new Call(
              ScalarFunction.JSON_BUILD_ARRAY,
              Lists.mapAll(arguments, Coercions::resolveUnknown),
              Type.JSON);
      case "json_build_object" -> buildObject(arguments, Type.JSON);
      default -> null;
    };
  }

  /** Returns {@code value} as json, or unchanged if it is a jsonb. */
  public static Expression convertToJson(Expression value) {
    return value.type().isJson()
        ? value
        : new Call(ScalarFunction.TO_JSON, List.of(Coercions.resolveUnknown(value)), Type.JSON);
  }

  /**
   * Returns the json object of keys and values in turn, or only its members if {@code type} is
   * text.
   */
  public static Expression buildObject(List<Expression> arguments, Type type) {
    if (arguments.size() % 2 != 0) {
      throw new WharfException(
          SqlState.INVALID_PARAMETER_VALUE, "argument list must have even number of elements");
    }
    for (int index = 0; index < arguments.size(); index += 2) {
      if (ComparisonKeys.isHeldAsText(arguments.get(index).type())) {
        throw new WharfException(
            SqlState.INVALID_PARAMETER_VALUE,
            "key value must be scalar, not array, composite, or json");
      }
    }
    return new Call(
        ScalarFunction.JSON_BUILD_OBJECT, Lists.mapAll(arguments, Coercions::resolveUnknown), type);
  }

  /** Returns the field {@code name} of a row type's value, in its declared type. */
  public static Expression getField(Expression row, String name) {
    for (Type.Member field : row.type().members()) {
      if (row.type().variant() == Type.Variant.ROW && field.name().equals(name)) {
        return new Call(
            ScalarFunction.JSON_MEMBER,
            List.of(row, new Constant(Type.TEXT, Value.of(name))),
            field.type());
      }
    }
    throw WharfException.format(
        SqlState.UNDEFINED_COLUMN, "type %s has no field \"%s\"", row.type(), name);
  }
}
