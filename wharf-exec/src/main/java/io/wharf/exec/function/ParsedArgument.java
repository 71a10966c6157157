package io.wharf.exec.function;

import io.wharf.text.TextBuffer;
import io.wharf.text.Utf8;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A string argument, such as a pattern, that is parsed again only when it differs from the previous
 * row's.
 */
final class ParsedArgument<T> {
  /** Parses {@code data[start, end)}. */
  interface Parser<T> {
    T parse(byte[] data, int start, int end);
  }

  private final int index;
  private final Parser<T> parser;
  private final TextBuffer text = new TextBuffer();

  // The argument's location in the previous row. A repeated long value is recognized by it.
  private long batchNumber;
  private int previousStart;

  /** Null before the first row, and after the parser has failed. */
  private @Nullable T value;

  ParsedArgument(int index, Function<String, T> parser) {
    this(index, (data, start, end) -> parser.apply(Utf8.decode(data, start, end)));
  }

  ParsedArgument(int index, Parser<T> parser) {
    this.index = index;
    this.parser = parser;
  }

  T getValue(Invocation call) {
    if (value != null && call.isConstant(index)) {
      return value;
    }
    byte[] data = call.getData(index);
    int start = call.getStart(index);
    int end = call.getEnd(index);
    boolean isSameRange =
        batchNumber == call.getBatchNumber()
            && start == previousStart
            && end - start == text.getLength();
    batchNumber = call.getBatchNumber();
    previousStart = start;
    if (value == null
        || !(isSameRange || Arrays.equals(text.getData(), 0, text.getLength(), data, start, end))) {
      value = null;
      text.reset();
      text.append(data, start, end);
      value = parser.parse(data, start, end);
    }
    return value;
  }
}
