package io.wharf.sql.resolution;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.text.ArrayText;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the functions and operators whose types depend on an array's element type. */
public final class ArrayCalls {

  private ArrayCalls() {}

  /** Returns null unless this is a function of an array. */
  static @Nullable Expression findFunction(String name, List<Expression> arguments) {
    if (arguments.size() == 2 && (name.equals("array_append") || name.equals("array_prepend"))) {
      boolean appends = name.equals("array_append");
      List<Expression> arrays = wrapElements(name, appends ? arguments : arguments.reversed());
      return concatenate(appends ? arrays : arrays.reversed());
    }
    if (arguments.isEmpty() || !arguments.getFirst().type().isArray()) {
      return null;
    }
    Expression array = arguments.getFirst();
    Expression last = arguments.getLast();
    return switch (name + "/" + arguments.size()) {
      case "cardinality/1" -> countElements(array);
      case "array_length/2", "array_upper/2" -> createBound(array, last, countElements(array));
      case "array_lower/2" -> createBound(array, last, createInteger(1));
      case "array_cat/2" -> concatenate(arguments);
      case "array_ndims/1" -> createBound(array, createInteger(1), createInteger(1));
      case "array_slice/3" ->
          new Call(
              ScalarFunction.ARRAY_SLICE,
              List.of(array, coerceSubscript(arguments.get(1)), coerceSubscript(last)),
              array.type());
      case "array_position/2", "array_position/3" ->
          new Call(
              ScalarFunction.ARRAY_POSITION,
              Lists.concatenate(
                  wrapComparedElements(name, arguments.subList(0, 2)),
                  Lists.mapAll(
                      arguments.subList(2, arguments.size()), ArrayCalls::coerceSubscript)),
              Type.INTEGER);
      case "array_remove/2", "array_replace/3" -> {
        List<Expression> arrays = wrapComparedElements(name, arguments);
        Type type = arrays.getFirst().type();
        yield new Call(
            ScalarFunction.ARRAY_REPLACE,
            arrays.size() == 3
                ? arrays
                : Lists.concatenate(arrays, List.of(new Constant(type, Value.of("{}")))),
            type);
      }
      case "array_to_string/2" -> joinElements(array, last, new Constant(Type.TEXT, Value.NULL));
      case "array_to_string/3" -> joinElements(array, arguments.get(1), last);
      default -> null;
    };
  }

  private static Expression coerceSubscript(Expression subscript) {
    return Coercions.coerce(subscript, Type.INTEGER, CastContext.ASSIGNMENT);
  }

  private static Expression joinElements(
      Expression array, Expression delimiter, Expression nullText) {
    // The cast writes instants in the session's time zone.
    Expression texts =
        array.type().kind() == TypeKind.TIMESTAMPTZ_ARRAY
            ? Coercions.coerce(array, Type.TEXT.getArrayType(), CastContext.EXPLICIT)
            : array;
    return new Call(
        ScalarFunction.ARRAY_TO_STRING,
        List.of(
            texts,
            Coercions.coerce(delimiter, Type.TEXT, CastContext.IMPLICIT),
            Coercions.coerce(nullText, Type.TEXT, CastContext.IMPLICIT)),
        Type.TEXT);
  }

  /** Returns the first argument, and an array of each other one, in their common type. */
  private static List<Expression> wrapElements(String name, List<Expression> arguments) {
    Expression array = arguments.getFirst();
    List<Expression> arrays = new ArrayList<>(List.of(array));
    for (Expression element : arguments.subList(1, arguments.size())) {
      boolean takesElementType =
          array.type().isArray() && element.type().kind() == TypeKind.UNKNOWN;
      arrays.add(
          wrapElement(
              takesElementType
                  ? coerceLiteral(element, array.type().getElementType().kind())
                  : element,
              arguments));
    }
    return Coercions.coerceToCommonType(name, Coercions.promoteComparisonOperands(name, arrays));
  }

  private static Expression coerceLiteral(Expression literal, TypeKind kind) {
    return kind == TypeKind.DECIMAL
        ? Coercions.coerceToNumeric(literal, CastContext.IMPLICIT)
        : Coercions.coerce(literal, Type.of(kind), CastContext.IMPLICIT);
  }

  private static List<Expression> wrapComparedElements(String name, List<Expression> arguments) {
    return Lists.mapAll(wrapElements(name, arguments), ComparisonKeys::requireComparable);
  }

  /** Resolves {@code @>} or {@code &&}. */
  static Expression resolveSetTest(String symbol, List<Expression> operands) {
    return new Call(
        symbol.equals("&&") ? ScalarFunction.ARRAY_OVERLAPS : ScalarFunction.ARRAY_CONTAINS,
        Lists.mapAll(
            Coercions.promoteComparisonOperands(symbol, operands),
            ComparisonKeys::requireComparable),
        Type.BOOLEAN);
  }

  public static Expression construct(List<Expression> elements) {
    List<Expression> coerced =
        Lists.mapAll(Coercions.coerceToCommonType("ARRAY", elements), BlankPadding::removePadding);
    Type elementType = coerced.isEmpty() ? Type.TEXT : coerced.getFirst().type();
    return new Call(ScalarFunction.ARRAY, coerced, elementType.getArrayType());
  }

  /** Returns the {@code bpchar[]} of {@code elements}, which keep their padding. */
  public static Expression constructCharacterArray(List<Expression> elements) {
    return Coercions.coerce(
        construct(
            Lists.mapAll(
                Coercions.coerceToCommonType("ARRAY", elements), BlankPadding::padToLength)),
        BlankPadding.MIXED_ARRAY,
        CastContext.EXPLICIT);
  }

  /** Returns an array of {@code element}, to be combined with the array among {@code operands}. */
  private static Expression wrapElement(Expression element, List<Expression> operands) {
    return BlankPadding.toStoredType(element.type()).isBlankPadded()
            && operands.stream()
                .anyMatch(operand -> operand.type().equals(BlankPadding.MIXED_ARRAY))
        ? constructCharacterArray(List.of(element))
        : construct(List.of(element));
  }

  public static Expression countElements(Expression array) {
    return new Call(ScalarFunction.CARDINALITY, List.of(requireArray(array)), Type.INTEGER);
  }

  public static Expression getElement(Expression array, Expression subscript) {
    return new Call(
        ScalarFunction.ARRAY_ELEMENT,
        List.of(
            requireArray(array), Coercions.coerce(subscript, Type.BIGINT, CastContext.ASSIGNMENT)),
        (array instanceof Constant constant
                ? ArrayText.inferType(constant.type(), constant.value())
                : array.type())
            .getElementType());
  }

  /** Resolves {@code ||}, where one operand may be an element. */
  static Expression concatenate(List<Expression> operands) {
    List<Expression> arrays =
        Coercions.coerceToCommonType(
            "||",
            Lists.mapAll(
                operands,
                operand ->
                    operand.type().isArray() || operand.type().kind() == TypeKind.UNKNOWN
                        ? operand
                        : wrapElement(operand, operands)));
    return new Call(ScalarFunction.ARRAY_CAT, arrays, arrays.getFirst().type());
  }

  /**
   * Resolves {@code operand = ANY (array)}. The optimizer makes it an IN list if the array is
   * constant.
   */
  public static Expression resolveEqualsAny(Expression operand, Expression array) {
    Expression typedArray =
        BlankPadding.removeElementPadding(resolveQuantifiedArray(operand, array));
    Type elementType = typedArray.type().getElementType();
    Expression compared =
        Coercions.promoteComparisonOperands(
                "=", List.of(operand, new Constant(elementType, Value.NULL)))
            .getFirst();
    if (compared.type().isBlankPadded() && elementType.kind() == TypeKind.VARCHAR) {
      typedArray =
          Coercions.coerce(typedArray, Type.character(0).getListType(), CastContext.IMPLICIT);
    }
    // Each numeric element has its own scale, so numeric operands need no common one.
    Expression value =
        compared.type().kind() == TypeKind.DECIMAL
            ? Coercions.coerceToNumeric(operand, CastContext.IMPLICIT)
            : compared;
    Expression values = ComparisonKeys.requireComparable(construct(List.of(value)));
    boolean hasSameTexts =
        compared.type().kind() == elementType.kind()
            || Coercions.hasRepresentation(compared.type(), elementType);
    return new Call(
        ScalarFunction.EQUALS_ANY,
        List.of(
            hasSameTexts
                ? typedArray
                : Coercions.coerce(typedArray, Type.of(values.type().kind()), CastContext.IMPLICIT),
            values),
        Type.BOOLEAN);
  }

  /**
   * Returns the right operand of ANY or ALL. One of unknown type is an array of the left operand's
   * type.
   */
  public static Expression resolveQuantifiedArray(Expression operand, Expression array) {
    return array.type().kind() == TypeKind.UNKNOWN
        ? Coercions.coerce(
            array,
            Type.of(Coercions.resolveUnknown(operand).type().getArrayType().kind()),
            CastContext.IMPLICIT)
        : requireArray(array);
  }

  /** Returns the IN list of {@code operand} and the elements of the non-null {@code array}. */
  public static Expression expandEqualsAny(Expression operand, Constant array) {
    List<Expression> operands = new ArrayList<>(List.of(operand));
    for (String element : ArrayText.parse(array.value().toString())) {
      operands.add(
          element == null
              ? new Constant(Type.UNKNOWN, Value.NULL)
              : Coercions.coerce(
                  new Constant(Type.UNKNOWN, Value.of(element)),
                  ArrayText.inferElementType(array.type(), element),
                  CastContext.IMPLICIT));
    }
    if (operands.size() == 1) {
      return Expression.FALSE;
    }
    operands = Coercions.coerceComparisonOperands("=", operands);
    return new Expression.InList(
        operands.getFirst(), List.copyOf(operands.subList(1, operands.size())));
  }

  /** An empty array has no bounds, and other arrays have them only in dimension 1. */
  private static Expression createBound(Expression array, Expression dimension, Expression bound) {
    Expression exists =
        new Expression.And(
            List.of(
                FunctionCatalog.resolveComparison(
                    ComparisonOperator.EQUAL, dimension, createInteger(1)),
                FunctionCatalog.resolveComparison(
                    ComparisonOperator.GREATER, countElements(array), createInteger(0))));
    return new Expression.Case(
        List.of(new Expression.When(exists, bound)),
        new Constant(Type.INTEGER, Value.NULL),
        Type.INTEGER);
  }

  private static Expression createInteger(int value) {
    return new Constant(Type.INTEGER, Value.of(value));
  }

  private static Expression requireArray(Expression operand) {
    if (!operand.type().isArray()) {
      throw WharfException.format(
          SqlState.DATATYPE_MISMATCH, "type %s is not an array type", operand.type());
    }
    return operand;
  }

  /**
   * Returns {@code text::numeric::text} with the scale that each value is written with. A numeric
   * expression has one scale, but each element of a numeric array has its own.
   */
  static Expression normalizeNumericText(Expression text) {
    Expression array =
        Coercions.coerce(
            construct(List.of(text)), Type.of(TypeKind.DECIMAL_ARRAY), CastContext.EXPLICIT);
    return new Call(
        ScalarFunction.ARRAY_ELEMENT,
        List.of(array, new Constant(Type.BIGINT, Value.of(1))),
        Type.TEXT);
  }
}
