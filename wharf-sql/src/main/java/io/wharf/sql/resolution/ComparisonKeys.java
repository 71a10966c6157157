package io.wharf.sql.resolution;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.List;

/**
 * Arrays and jsonb are held as text, which does not compare as they do, so operators compare their
 * keys.
 */
public final class ComparisonKeys {
  private ComparisonKeys() {}

  /**
   * Returns {@code value} or its key, or throws 42883 for json.
   *
   * @param needsOrder false if only equality is tested
   */
  public static Expression createKey(Expression value, boolean needsOrder) {
    Type type = requireComparable(value).type();
    return isHeldAsText(type) && (needsOrder || type.hasUnequalEquivalents())
        ? new Expression.Call(ScalarFunction.SORT_KEY, List.of(value), Type.BYTEA)
        : BlankPadding.removePadding(value);
  }

  public static boolean isComparable(Type type) {
    return type.kind() != TypeKind.JSON && type.kind() != TypeKind.JSON_ARRAY;
  }

  public static Expression requireComparable(Expression value) {
    if (!isComparable(value.type())) {
      throw new WharfException(
          SqlState.UNDEFINED_FUNCTION,
          "values of type json cannot be compared: cast them to jsonb");
    }
    return value;
  }

  /** Refuses {@code construct}, which orders {@code operand} itself, if that needs a key. */
  public static Expression requireOrdered(Expression operand, String construct) {
    if (isHeldAsText(operand.type())) {
      throw WharfException.format(
          SqlState.FEATURE_NOT_SUPPORTED,
          "%s is not supported for type %s",
          construct,
          operand.type());
    }
    return operand;
  }

  public static boolean isHeldAsText(Type type) {
    return type.isArray() || type.isJson();
  }
}
