package io.wharf.sql.optimizer;

import io.wharf.sql.function.AggregateFunction;
import io.wharf.sql.plan.Expression.Call;
import java.util.List;

/**
 * What the form of an inexact expression shows about its sign. Where terms can cancel, a true zero
 * is computed as a rounding error, as in {@code 1 - sum(share)}, which must not be refused as an
 * underflow. For the same reason, such a value is compared as zero if it prints as zero.
 */
enum TermSign {
  NON_NEGATIVE,
  UNKNOWN,
  /** The value derives from a sum of terms that may have opposite signs. */
  CANCELING;

  static TermSign combineSigns(List<TermSign> signs) {
    return signs.stream().max(TermSign::compareTo).orElse(NON_NEGATIVE);
  }

  /** Returns the sign of {@code call}, whose arguments have this combined sign. */
  TermSign applyCall(Call call) {
    return switch (call.function()) {
      case SUBTRACT, MODULO -> CANCELING;
      case ADD -> applySum();
      case EXP, POWER, SQRT, ABS -> applyMagnitude();
      case MULTIPLY ->
          call.arguments().getFirst().equals(call.arguments().getLast()) ? applyMagnitude() : this;
      // Near 1, a logarithm is the difference from 1.
      case LN, LOG, LOG10 ->
          call.arguments().getLast().type().isDecimalFloat() ? CANCELING : UNKNOWN;
      case NEGATE -> this == NON_NEGATIVE ? UNKNOWN : this;
      default -> this;
    };
  }

  /** Returns the sign of an aggregate of inexact values with this sign. */
  TermSign applyAggregate(AggregateFunction function) {
    return switch (function) {
      case SUM, AVG -> applySum();
      case VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> CANCELING;
      default -> this;
    };
  }

  private TermSign applySum() {
    return this == NON_NEGATIVE ? this : CANCELING;
  }

  private TermSign applyMagnitude() {
    return this == CANCELING ? this : NON_NEGATIVE;
  }
}
