package io.wharf.sql.plan;

import io.wharf.type.Value;

/**
 * Evaluates expressions without variables with the executor's own kernels, in one statement's
 * context.
 */
public interface ConstantEvaluator {
  Value evaluate(Expression expression);

  /** Throws 53200 if the plan cannot hold {@code result} in place of {@code expression}. */
  default void reserveResult(Expression expression, Value result) {}

  /** Throws 53200 if the plan's constants cannot take {@code elementCount} more array elements. */
  default void reserveElements(long elementCount) {}
}
