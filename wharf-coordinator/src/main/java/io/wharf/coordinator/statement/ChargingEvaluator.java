package io.wharf.coordinator.statement;

import io.wharf.coordinator.client.MemoryAccount;
import io.wharf.sql.plan.ConstantEvaluator;
import io.wharf.sql.plan.Expression;
import io.wharf.sql.plan.PlanningCancellation;
import io.wharf.type.Value;

/** Charges the array elements that one plan expands, beyond those that its text can hold. */
final class ChargingEvaluator implements ConstantEvaluator {
  private static final int BYTES_PER_ELEMENT = 300;
  private static final int MIN_CHARACTERS_PER_ELEMENT = 2;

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

  @Override
  public void reserveElements(long elementCount) {
    memory.awaitBytes(
        BYTES_PER_ELEMENT * Math.max(0, elementCount - freeElementCount),
        PlanningCancellation::checkCancellation);
    freeElementCount = Math.max(0, freeElementCount - elementCount);
  }
}
