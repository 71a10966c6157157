package io.wharf.server.protocol;

import io.wharf.type.Type;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;

/** Estimates the memory of a Bind message's parameters before they are decoded. */
final class ParameterSizes {
  private static final int VALUE_BYTES_PER_CHARACTER = 16;

  /** The elements of an array are planned as constants, like those of an IN list. */
  private static final int CHARACTERS_PER_ELEMENT = 3;

  private static final int BINARY_ELEMENT_COUNT_OFFSET = 12;

  private ParameterSizes() {}

  /**
   * Returns the length of a statement text that needs as much {@link PlanMemory} as the parameters.
   *
   * @param message positioned at the parameters' formats
   */
  static int estimateTextLength(FrontendMessage message, List<Type> types) {
    Formats formats = Formats.read(message);
    int parameterCount = message.readUnsignedShort();
    formats.requireCount(parameterCount, "parameters");
    byte[] body = message.getBody();
    int elementCount = 0;
    for (int index = 0; index < Math.min(parameterCount, types.size()); index++) {
      int length = Math.max(0, message.readInt());
      int start = message.skipBytes(length);
      Type type = types.get(index);
      if (type.isArray() && formats.isBinary(index)) {
        elementCount += countBinaryElements(ByteBuffer.wrap(body, start, length).slice());
      } else if (type.isArray() || (type.isString() && length > 0 && body[start] == '{')) {
        elementCount +=
            (int) IntStream.range(start, start + length).filter(i -> body[i] == ',').count();
      }
    }
    return body.length / VALUE_BYTES_PER_CHARACTER + CHARACTERS_PER_ELEMENT * elementCount;
  }

  private static int countBinaryElements(ByteBuffer array) {
    return array.limit() < BINARY_ELEMENT_COUNT_OFFSET + Integer.BYTES
        ? 0
        : Math.clamp(array.getInt(BINARY_ELEMENT_COUNT_OFFSET), 0, array.limit() / Integer.BYTES);
  }
}
