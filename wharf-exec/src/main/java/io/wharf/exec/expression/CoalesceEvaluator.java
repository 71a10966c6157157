package io.wharf.exec.expression;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.pipeline.Buffers;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import org.jspecify.annotations.Nullable;

/** COALESCE. An operand is computed only for the rows that are still NULL. */
final class CoalesceEvaluator implements Evaluator {
  private final ConditionalOperand[] operands;
  private final ColumnAssembler assembler;
  private final ResultBuffers buffers = new ResultBuffers();
  private int[] nullRows = {};

  CoalesceEvaluator(Type type, ConditionalOperand[] operands) {
    this.operands = operands;
    this.assembler = new ColumnAssembler(type);
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int count = batch.rowCount();
    ColumnVector part = operands[0].evaluate(batch);
    if (Masks.findNulls(part, count) == null) {
      return part;
    }
    if (operands.length == 2
        && operands[1].prefersAllRows(count - 1, count)
        && part instanceof LongColumn longs) {
      return blendLongs(longs, (LongColumn) operands[1].evaluate(batch), count);
    }
    nullRows = Buffers.reserve(nullRows, count);
    Masks.selectAllRows(count, nullRows);
    assembler.reset(count);
    assembler.scatter(part, nullRows, count);
    for (int i = 1; i < operands.length; i++) {
      count = retainNullRows(part.nulls(), count);
      if (count == 0) {
        break;
      }
      part = operands[i].evaluateRows(batch, nullRows, count);
      assembler.scatter(part, nullRows, count);
    }
    return assembler.getColumn();
  }

  private LongColumn blendLongs(LongColumn first, LongColumn second, int rowCount) {
    boolean[] firstNulls = requireNonNull(first.nulls());
    long[] firstValues = first.values();
    long[] secondValues = second.values();
    long[] values = buffers.getLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      long selector = -(firstNulls[row] ? 1 : 0);
      values[row] = (firstValues[row] & ~selector) | (secondValues[row] & selector);
    }
    boolean[] secondNulls = second.nulls();
    boolean[] nulls = null;
    if (secondNulls != null) {
      nulls = buffers.getNulls(rowCount);
      for (int row = 0; row < rowCount; row++) {
        nulls[row] = firstNulls[row] && secondNulls[row];
      }
    }
    return new LongColumn(
        values,
        nulls,
        Math.min(first.minimum(), second.minimum()),
        Math.max(first.maximum(), second.maximum()));
  }

  private int retainNullRows(boolean @Nullable [] nulls, int count) {
    int retainedCount = 0;
    for (int i = 0; nulls != null && i < count; i++) {
      nullRows[retainedCount] = nullRows[i];
      retainedCount += nulls[i] ? 1 : 0;
    }
    return retainedCount;
  }
}
