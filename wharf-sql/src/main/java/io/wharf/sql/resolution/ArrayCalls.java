package io.wharf.sql.resolution;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.collection.Lists;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.ComparisonOperator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.Variable;
import io.wharf.text.ArrayText;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Resolves the functions and operators whose types depend on an array's element type. */
public final class ArrayCalls {
  /** The element kinds whose values are equal exactly if their texts are. */
  private static final Set<TypeKind> CANONICAL_KINDS =
      EnumSet.of(
          TypeKind.BOOLEAN,
          TypeKind.SMALLINT,
          TypeKind.INTEGER,
          TypeKind.BIGINT,
          TypeKind.VARCHAR,
          TypeKind.TEXT,
          TypeKind.BYTEA,
          TypeKind.DATE,
          TypeKind.TIME,
          TypeKind.TIMESTAMP,
          TypeKind.UUID);

  private ArrayCalls() {}

  /** Returns null unless this is a function of an array. */
  static @Nullable Expression findFunction(String name, List<Expression> arguments) {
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
      case "array_to_string/2" ->
          new Call(
              ScalarFunction.ARRAY_TO_STRING,
              List.of(
                  array.type().kind() == TypeKind.TIMESTAMPTZ_ARRAY
                      ? Coercions.coerce(array, Type.TEXT.getArrayType(), CastContext.EXPLICIT)
                      : array,
                  Coercions.coerce(last, Type.TEXT, CastContext.IMPLICIT)),
              Type.TEXT);
      default -> null;
    };
  }

  public static Expression construct(List<Expression> elements) {
    List<Expression> coerced = Coercions.coerceToCommonType("ARRAY", elements);
    Type elementType = coerced.isEmpty() ? Type.TEXT : coerced.getFirst().type();
    return new Call(ScalarFunction.ARRAY, coerced, elementType.getArrayType());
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
                        : construct(List.of(operand))));
    return new Call(ScalarFunction.ARRAY_CAT, arrays, arrays.getFirst().type());
  }

  /**
   * Resolves {@code operand = ANY (array)}. The optimizer makes it an IN list if the array is
   * constant.
   */
  public static Expression resolveEqualsAny(Expression operand, Expression array) {
    Expression typedArray =
        array.type().kind() == TypeKind.UNKNOWN
            ? Coercions.coerce(
                array,
                Coercions.resolveUnknown(operand).type().getArrayType(),
                CastContext.IMPLICIT)
            : requireArray(array);
    Type elementType = typedArray.type().getElementType();
    Expression compared =
        Coercions.coerceComparisonOperands(
                "=", List.of(operand, new Constant(elementType, Value.NULL)))
            .getFirst();
    boolean constant =
        !Expressions.containsMatch(
            typedArray,
            node ->
                node instanceof Variable
                    || node instanceof Expression.Subquery
                    || (node instanceof Call call && call.function().isVolatile()));
    if (!constant
        && !(CANONICAL_KINDS.contains(elementType.kind())
            && Coercions.hasRepresentation(compared.type(), elementType))) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s = ANY (%s) needs a constant array or a parameter: use IN with unnest",
          compared.type(),
          typedArray.type());
    }
    return new Call(
        ScalarFunction.EQUALS_ANY,
        List.of(typedArray, operand.type().kind() == TypeKind.UNKNOWN ? compared : operand),
        Type.BOOLEAN);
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

  /** Refuses {@code construct} on an array, whose text does not order as its elements do. */
  public static Expression requireOrdered(Expression operand, String construct) {
    if (operand.type().isArray()) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s is not supported for type %s",
          construct,
          operand.type());
    }
    return operand;
  }

  /** Refuses a comparison of arrays that their texts do not decide. */
  public static void checkComparison(String operator, Expression array) {
    if (!Set.of("=", "<>", ComparisonOperator.NOT_DISTINCT.getSymbol()).contains(operator)
        || !CANONICAL_KINDS.contains(array.type().getElementType().kind())) {
      requireOrdered(array, "operator " + operator);
    }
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
