package io.wharf.exec.aggregate;

import io.wharf.memory.HeapGuard;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * {@code string_agg} in arrival order. A group's buffer, which is also its state, holds the length
 * of the first delimiter, and then every delimiter followed by its value.
 */
final class StringAggAccumulator implements Accumulator {
  private static final int HEADER_BYTES = Integer.BYTES;

  /** Null for an empty group. */
  private @Nullable ByteBuffer[] buffers = {};

  private long bufferBytes;

  @Override
  public void reserveGroups(int groupCount) {
    buffers = States.<@Nullable ByteBuffer>grow(buffers, groupCount);
  }

  @Override
  public void addInput(GroupIds groups, Batch arguments) {
    int[] ids = groups.getIds();
    for (int row = 0; row < groups.getRowCount(); row++) {
      addRow(ids[row], arguments, row);
    }
  }

  private void addRow(int group, Batch arguments, int row) {
    BytesColumn values = (BytesColumn) arguments.getColumn(0);
    BytesColumn delimiters = (BytesColumn) arguments.getColumn(1);
    int valueLength = values.getEnd(row) - values.getStart(row);
    int delimiterLength =
        delimiters.isNull(row) ? 0 : delimiters.getEnd(row) - delimiters.getStart(row);
    reserveBytes(group, delimiterLength, (long) delimiterLength + valueLength)
        .put(delimiters.data(), delimiters.getStart(row), delimiterLength)
        .put(values.data(), values.getStart(row), valueLength);
  }

  @Override
  public void addStates(GroupIds groups, ColumnVector states) {
    int[] ids = groups.getIds();
    BytesColumn bytes = (BytesColumn) states;
    for (int row = 0; row < groups.getRowCount(); row++) {
      ByteBuffer state =
          ByteBuffer.wrap(
              bytes.data(), bytes.getStart(row), bytes.getEnd(row) - bytes.getStart(row));
      int delimiterLength = state.getInt();
      reserveBytes(ids[row], delimiterLength, state.remaining()).put(state);
    }
  }

  @Override
  public void appendState(int group, ColumnBuilder output) {
    ByteBuffer buffer = buffers[group];
    if (buffer == null) {
      output.appendNull();
    } else {
      appendContents(buffer, 0, output);
    }
  }

  @Override
  public void appendResult(int group, ColumnBuilder output) {
    ByteBuffer buffer = buffers[group];
    if (buffer == null) {
      output.appendNull();
    } else {
      appendContents(buffer, HEADER_BYTES + buffer.getInt(0), output);
    }
  }

  @Override
  public long getRetainedBytes() {
    return bufferBytes + 72L * buffers.length;
  }

  private static void appendContents(ByteBuffer buffer, int start, ColumnBuilder output) {
    output.appendBytes(
        buffer.array(), buffer.arrayOffset() + start, buffer.arrayOffset() + buffer.position());
  }

  private ByteBuffer reserveBytes(int group, int delimiterLength, long length) {
    ByteBuffer buffer = buffers[group];
    if (buffer == null) {
      buffer = ByteBuffer.allocate(States.computeCapacity(0, HEADER_BYTES + length));
      buffer.putInt(delimiterLength);
      bufferBytes += buffer.capacity();
    } else if (buffer.remaining() < length) {
      int capacity = States.computeCapacity(buffer.capacity(), buffer.position() + length);
      HeapGuard.requireSpace(capacity);
      bufferBytes += capacity - buffer.capacity();
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    buffers[group] = buffer;
    return buffer;
  }
}
