package io.wharf.exec.expression;

import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import io.wharf.vector.Ordering;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks values up in an open-addressing hash table of constants. */
final class InListEvaluator implements Evaluator {
  private static final int MAX_BRANCHLESS_PROBE_COUNT = 8;

  private final Type type;
  private final Evaluator operand;
  private final boolean containsNull;
  private final ColumnVector elements;
  private final long[] elementHashes;

  /** An element's index plus one, or 0 for an empty slot. */
  private final int[] slots;

  private int maxProbeCount;

  /**
   * Null unless the values have 64 bits, so that equal hashes prove equal values. An empty slot
   * repeats an element.
   */
  private long @Nullable [] hashesBySlot;

  private final ResultBuffers buffers = new ResultBuffers();

  InListEvaluator(Type type, Evaluator operand, List<Value> values) {
    this.type = type;
    this.operand = operand;
    containsNull = values.contains(Value.NULL);
    ColumnBuilder builder = new ColumnBuilder(type);
    values.stream().filter(value -> !value.isNull()).distinct().forEach(builder::appendValue);
    elements = builder.getView();
    elementHashes = new long[builder.getRowCount()];
    Hashing.hashRows(List.of(type), new Batch(elementHashes.length, elements), elementHashes);
    slots = new int[Integer.highestOneBit(elementHashes.length + 8) * 8];
    for (int i = 0; i < elementHashes.length; i++) {
      int slot = (int) elementHashes[i] & (slots.length - 1);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slots.length - 1);
      }
      slots[slot] = i + 1;
      maxProbeCount =
          Math.max(maxProbeCount, ((slot - (int) elementHashes[i]) & (slots.length - 1)) + 1);
    }
    if (type.getPhysicalType() == PhysicalType.LONG
        && maxProbeCount <= MAX_BRANCHLESS_PROBE_COUNT
        && elementHashes.length > 0) {
      hashesBySlot = new long[slots.length];
      Arrays.setAll(hashesBySlot, slot -> elementHashes[Math.max(0, slots[slot] - 1)]);
    }
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    ColumnVector column = operand.evaluate(batch);
    // Each hash is replaced by its row's result.
    long[] mask = buffers.getLongs(rowCount);
    Hashing.hashRows(List.of(type), new Batch(rowCount, column), mask);
    if (hashesBySlot != null) {
      matchHashes(hashesBySlot, mask, rowCount);
    } else {
      for (int row = 0; row < rowCount; row++) {
        mask[row] = containsValue(column, row, mask[row]) ? 1 : 0;
      }
    }
    if (!containsNull) {
      return Masks.toColumn(mask, column.nulls());
    }
    boolean[] nulls = buffers.getNulls(rowCount);
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = mask[row] == 0 || column.isNull(row);
    }
    return Masks.toColumn(mask, nulls);
  }

  /** Tests every slot that a value could be in, since a branch on the result is unpredictable. */
  private void matchHashes(long[] table, long[] mask, int rowCount) {
    int slotMask = table.length - 1;
    for (int row = 0; row < rowCount; row++) {
      long hash = mask[row];
      long equalitySigns = 0;
      for (int probe = 0; probe < maxProbeCount; probe++) {
        long difference = table[((int) hash + probe) & slotMask] ^ hash;
        equalitySigns |= (difference - 1) & ~difference;
      }
      mask[row] = equalitySigns >>> 63;
    }
  }

  private boolean containsValue(ColumnVector column, int row, long hash) {
    for (int slot = (int) hash & (slots.length - 1);
        slots[slot] != 0;
        slot = (slot + 1) & (slots.length - 1)) {
      int index = slots[slot] - 1;
      if (elementHashes[index] == hash
          && Ordering.compareRows(type.kind(), column, row, elements, index) == 0) {
        return true;
      }
    }
    return false;
  }
}
