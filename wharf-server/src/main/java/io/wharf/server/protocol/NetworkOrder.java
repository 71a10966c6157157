package io.wharf.server.protocol;

import io.wharf.text.TextBuffer;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Writes big-endian integers. */
final class NetworkOrder {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

  private NetworkOrder() {}

  static void appendShort(TextBuffer buffer, int value) {
    buffer.appendByte(value >> 8);
    buffer.appendByte(value);
  }

  static void appendInt(TextBuffer buffer, int value) {
    INTS.set(buffer.reserve(4), buffer.getLength(), value);
    buffer.setLength(buffer.getLength() + 4);
  }

  static void appendLong(TextBuffer buffer, long value) {
    appendInt(buffer, (int) (value >> 32));
    appendInt(buffer, (int) value);
  }

  static void setInt(TextBuffer buffer, int index, int value) {
    INTS.set(buffer.getData(), index, value);
  }
}
