package io.wharf.exec.function;

import io.wharf.text.TextBuffer;
import io.wharf.text.Utf8;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A string argument, such as a pattern, that is parsed again only when it differs from the previous
 * row's, and only once for each entry of a small dictionary.
 */
final class ParsedArgument<T> {
  /** Parses {@code data[start, end)}, to which the result may refer. */
  interface Parser<T> {
    T parse(byte[] data, int start, int end);
  }

  private static final int MAX_DICTIONARY_BYTES = 16 << 10;

  private final int index;
  private final boolean reusesResult;
  private final Parser<T> parser;
  private final TextBuffer text = new TextBuffer();

  /** The parsed entries of {@code dictionary}; null for those that no row has had. */
  private final List<@Nullable T> valuesByCode = new ArrayList<>();

  /** Null until the argument has had a small dictionary. */
  private @Nullable Dictionary dictionary;

  // The argument's location in the previous row. A repeated long value is recognized by it.
  private long batchNumber;
  private int previousStart;

  /** Null before the first row, and after the parser has failed. */
  private @Nullable T value;

  ParsedArgument(int index, Function<String, T> parser) {
    this(index, (data, start, end) -> parser.apply(Utf8.decode(data, start, end)), false);
  }

  /** {@code reusesResult} says that each result of {@code parser} overwrites the previous one. */
  ParsedArgument(int index, Parser<T> parser, boolean reusesResult) {
    this.reusesResult = reusesResult;
    this.index = index;
    this.parser = parser;
  }

  T getValue(Invocation call) {
    if (value != null && call.isConstant(index)) {
      return value;
    }
    if (reusesResult
        || !(call.getColumn(index) instanceof DictionaryColumn column)
        || column.dictionary().getRetainedBytes() > MAX_DICTIONARY_BYTES) {
      return parseIfChanged(call);
    }
    if (!column.dictionary().equals(dictionary)) {
      dictionary = column.dictionary();
      valuesByCode.clear();
      while (valuesByCode.size() < column.dictionary().getSize()) {
        valuesByCode.add(null);
      }
    }
    int code = column.codes()[call.getRow()];
    T parsed = valuesByCode.get(code);
    if (parsed == null) {
      parsed = parseIfChanged(call);
      valuesByCode.set(code, parsed);
    }
    return parsed;
  }

  private T parseIfChanged(Invocation call) {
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
      value = parser.parse(text.getData(), 0, text.getLength());
    }
    return value;
  }
}
