package io.wharf.sql.binder;

import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Constant;
import io.wharf.type.Decimals;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;

/**
 * Applies the usual conversions of literals at once, so that a long VALUES list holds constants and
 * needs no evaluator for each value. Other casts are left to the optimizer.
 */
final class LiteralConversions {
  private LiteralConversions() {}

  static Expression fold(Expression expression) {
    if (!(expression instanceof Expression.Cast cast
        && cast.operand() instanceof Constant literal)) {
      return expression;
    }
    Type source = literal.type();
    Type target = cast.type();
    Value value = literal.value();
    boolean exact = source.isInteger() || source.kind() == TypeKind.DECIMAL;
    if (exact && target.kind() == TypeKind.DECIMAL) {
      return new Constant(target, Decimals.toValue(target, Decimals.toBigDecimal(source, value)));
    }
    if (exact && target.kind() == TypeKind.DOUBLE) {
      return new Constant(
          target, new Value.DoubleValue(Decimals.toBigDecimal(source, value).doubleValue()));
    }
    boolean unchanged =
        switch (literal.value()) {
          case Value.LongValue(long number) ->
              source.isInteger()
                  && (target.kind() == TypeKind.BIGINT
                      || (target.isInteger() && number == (short) number));
          case Value.BytesValue(byte[] bytes) ->
              source.isString()
                  && target.isString()
                  && !target.isBlankPadded()
                  && (target.precision() == 0 || bytes.length <= target.precision());
          case Value.NullValue _, Value.DoubleValue _, Value.Int128Value _ -> false;
        };
    return unchanged ? new Constant(target, value) : expression;
  }
}
