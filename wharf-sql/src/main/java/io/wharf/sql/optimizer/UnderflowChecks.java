package io.wharf.sql.optimizer;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.sql.plan.Expression.Cast;
import io.wharf.sql.plan.Expressions;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import java.util.EnumSet;
import java.util.Set;

/** An inexact numeric need not raise an underflow if its consumer discards the lost digits. */
final class UnderflowChecks {
  private static final Set<ScalarFunction> CHECKED_FUNCTIONS =
      EnumSet.of(
          ScalarFunction.MULTIPLY,
          ScalarFunction.DIVIDE,
          ScalarFunction.POWER,
          ScalarFunction.EXP,
          ScalarFunction.SQRT,
          ScalarFunction.LN,
          ScalarFunction.LOG,
          ScalarFunction.LOG10);

  private UnderflowChecks() {}

  /** Returns {@code consumer} with an unchecked operand, if it rounds that operand explicitly. */
  static Expression removeFromOperand(Expression consumer) {
    Type type = consumer.type();
    boolean rounds =
        consumer instanceof Call call
            ? call.function() == ScalarFunction.ROUND || call.function() == ScalarFunction.TRUNC
            : consumer instanceof Cast
                && (type.isInteger()
                    || (type.kind() == TypeKind.DECIMAL
                        && type.variant() == Type.Variant.DECLARED));
    return rounds
        ? Expressions.mapChildren(consumer, operand -> removeCheck(operand, type.scale()))
        : consumer;
  }

  private static Expression removeCheck(Expression operand, int keptScale) {
    if (!operand.type().isInexact() || operand.type().scale() <= keptScale) {
      return operand;
    }
    Type type = operand.type().withVariant(Type.Variant.DERIVED);
    if (operand instanceof Cast cast) {
      return new Cast(cast.operand(), type, cast.explicit());
    }
    return operand instanceof Call call && CHECKED_FUNCTIONS.contains(call.function())
        ? new Call(call.function(), call.arguments(), type)
        : operand;
  }
}
