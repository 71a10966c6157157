package io.wharf.exec.function;

import org.jspecify.annotations.Nullable;

/**
 * An array or JSON argument, whose members are located again only when its byte range differs from
 * the previous row's. Unlike a {@link ParsedArgument}, it is neither copied nor compared.
 */
final class IndexedArgument<T> {
  private final int index;
  private final ParsedArgument.Parser<T> indexer;
  private long batchNumber;
  private int start;

  /** Null before the first row, and after the indexer has failed. */
  private @Nullable T value;

  IndexedArgument(int index, ParsedArgument.Parser<T> indexer) {
    this.index = index;
    this.indexer = indexer;
  }

  T getValue(Invocation call) {
    if (value == null || start != call.getStart(index) || batchNumber != call.getBatchNumber()) {
      start = call.getStart(index);
      batchNumber = call.getBatchNumber();
      value = null;
      value = indexer.parse(call.getData(index), start, call.getEnd(index));
    }
    return value;
  }
}
