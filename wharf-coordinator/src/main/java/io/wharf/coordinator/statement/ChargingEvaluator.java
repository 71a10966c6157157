package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.Expressions;
import io.wharf.sql.plan.PlanningCancellation;
import io.wharf.type.Value;

/**
 * Charges the array elements that one plan expands, and the values that it folds, beyond what its
 * text can hold.
 */
final class ChargingEvaluator implements ConstantEvaluator {
  private static final int BYTES_PER_ELEMENT = 300;
  private static final int MIN_CHARACTERS_PER_ELEMENT = 2;

  /** A constant is in the plan, and in the message that carries it to a task. */
  private static final int CONSTANT_COPY_COUNT = 2;

  private final ConstantEvaluator evaluator;
  private final MemoryAccount memory;
  private long freeElementCount;

  ChargingEvaluator(ConstantEvaluator evaluator, MemoryAccount memory, int textLength) {
    this.evaluator = evaluator;
    this.memory = memory;
    this.freeElementCount = textLength / MIN_CHARACTERS_PER_ELEMENT;
  }

  @Override
  public Value evaluate(Expression expression) {
    return evaluator.evaluate(expression);
  }

  /** The operands of {@code expression} are already charged, or are part of the text. */
  @Override
  public void reserveResult(Expression expression, Value result) {
    long addedBytes = countBytes(result);
    if (addedBytes > 0) {
      for (Expression child : Expressions.getChildren(expression)) {
        addedBytes -=
            child instanceof Expression.Constant constant ? countBytes(constant.value()) : 0;
      }
      memory.addBytes(CONSTANT_COPY_COUNT * Math.max(0, addedBytes));
    }
  }

  private static long countBytes(Value value) {
    return value instanceof Value.BytesValue(byte[] bytes) ? bytes.length : 0;
  }

  @Override
  public void reserveElements(long elementCount) {
    memory.awaitBytes(
        BYTES_PER_ELEMENT * Math.max(0, elementCount - freeElementCount),
        PlanningCancellation::checkCancellation);
    freeElementCount = Math.max(0, freeElementCount - elementCount);
  }
}
