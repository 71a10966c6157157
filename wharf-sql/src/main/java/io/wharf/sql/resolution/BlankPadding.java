package io.wharf.sql.resolution;

import io.wharf.sql.plan.Expression;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.List;

/**
 * A {@code char(n)} is held without its trailing spaces, which its type implies. Where lengths mix,
 * as in a CASE or a UNION, the type is {@link Type#MIXED_CHARACTER}, whose values keep the spaces
 * until they are compared or converted.
 */
public final class BlankPadding {
  /** {@code bpchar[]}, whose elements keep their padding. */
  public static final Type MIXED_ARRAY = Type.MIXED_CHARACTER.getListType();

  private BlankPadding() {}

  /** Returns the type that a table or a view records for a column of {@code type}. */
  public static Type toStoredType(Type type) {
    if (type.equals(MIXED_ARRAY)) {
      return Type.VARCHAR.getArrayType();
    }
    return type.equals(Type.MIXED_CHARACTER) ? Type.character(0) : type;
  }

  /** Removes the trailing spaces in a {@link #MIXED_ARRAY}, and returns any other unchanged. */
  static Expression removeElementPadding(Expression array) {
    return array.type().equals(MIXED_ARRAY)
        ? new Expression.Cast(array, Type.character(0).getListType(), false)
        : array;
  }

  /** Removes the trailing spaces of a value of mixed lengths, and returns any other unchanged. */
  public static Expression removePadding(Expression value) {
    return value.type().equals(Type.MIXED_CHARACTER)
        ? new Expression.Cast(value, Type.character(0), false)
        : value;
  }

  /** Returns a {@code char(n)} as text of n characters, and any other value unchanged. */
  public static Expression padToLength(Expression value) {
    Type type = value.type();
    if (type.equals(Type.MIXED_CHARACTER)) {
      return new Expression.Cast(value, Type.TEXT, false);
    }
    return type.isBlankPadded() && type.precision() > 0
        ? FunctionCatalog.resolveFunction(
            "rpad",
            List.of(value, new Expression.Constant(Type.INTEGER, Value.of(type.precision()))))
        : value;
  }
}
