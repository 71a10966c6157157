package io.wharf.exec.function;

import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A string argument, such as a pattern, that is parsed again only when it differs from the previous
 * row's.
 */
final class ParsedArgument<T> {
  private final int index;
  private final Function<String, T> parser;
  private byte[] text = {};

  /** Null before the first row. */
  private @Nullable T value;

  ParsedArgument(int index, Function<String, T> parser) {
    this.index = index;
    this.parser = parser;
  }

  T getValue(Invocation call) {
    if (value == null
        || (!call.isConstant(index)
            && !Arrays.equals(
                text,
                0,
                text.length,
                call.getData(index),
                call.getStart(index),
                call.getEnd(index)))) {
      value = parser.apply(call.getString(index));
      text = Arrays.copyOfRange(call.getData(index), call.getStart(index), call.getEnd(index));
    }
    return value;
  }
}
