package io.wharf.sql.resolution;

import io.wharf.sql.collection.Lists;
import io.wharf.sql.plan.Expression;
import io.wharf.type.Type;
import io.wharf.type.Value;
import java.util.ArrayList;
import java.util.List;

/** A {@code char(n)} is held without its trailing spaces, which its consumers may need. */
public final class BlankPadding {
  private BlankPadding() {}

  /**
   * Returns {@code value} as padded text if its type is a {@code char} without a length, as that of
   * a CASE whose branches differ. Output pads by the type, and so would lose their lengths.
   */
  public static Expression prepareOutput(Expression value) {
    if (!value.type().equals(Type.character(0))) {
      return value;
    }
    return Coercions.coerce(
        restorePadding(value), Type.of(value.type().kind()), CastContext.IMPLICIT);
  }

  /**
   * Applies {@link #prepareOutput} to the arguments whose padding {@code call} observes. The binder
   * cannot, because GROUP BY must still match them.
   */
  public static List<Expression> prepareArguments(Expression.Call call) {
    if (call.arguments().stream().noneMatch(argument -> argument.type().isBlankPadded())) {
      return call.arguments();
    }
    List<Expression> arguments = new ArrayList<>();
    for (Expression argument : call.arguments()) {
      boolean observesPadding =
          switch (call.function()) {
            case CONCAT -> true;
            case CONCAT_WS, FORMAT -> !arguments.isEmpty();
            case LIKE, ILIKE, OCTET_LENGTH -> arguments.isEmpty();
            default -> false;
          };
      arguments.add(observesPadding ? prepareOutput(argument) : argument);
    }
    return arguments;
  }

  /** Returns a {@code char(n)} as text of n characters, and any other value unchanged. */
  static Expression padToLength(Expression value) {
    Type type = value.type();
    return type.isBlankPadded() && type.precision() > 0
        ? FunctionCatalog.resolveFunction(
            "rpad",
            List.of(value, new Expression.Constant(Type.INTEGER, Value.of(type.precision()))))
        : value;
  }

  private static Expression restorePadding(Expression value) {
    if (!value.type().equals(Type.character(0))) {
      return padToLength(value);
    }
    if (value instanceof Expression.Coalesce coalesce) {
      return new Expression.Coalesce(
          Lists.mapAll(coalesce.operands(), BlankPadding::padBranch), Type.TEXT);
    }
    if (value instanceof Expression.Case searched) {
      return new Expression.Case(
          Lists.mapAll(
              searched.branches(),
              branch -> new Expression.When(branch.condition(), padBranch(branch.result()))),
          padBranch(searched.otherwise()),
          Type.TEXT);
    }
    return value instanceof Expression.Cast cast && cast.operand().type().isString()
        ? restorePadding(cast.operand())
        : value;
  }

  private static Expression padBranch(Expression result) {
    return Coercions.coerce(restorePadding(result), Type.TEXT, CastContext.IMPLICIT);
  }
}
