package io.wharf.worker;

import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * One column of a page that is being filled. While all its rows have one small dictionary, it holds
 * only their codes, so that consumers can still work on codes. Not thread-safe.
 */
final class PageColumn {
  private static final int MAX_DICTIONARY_BYTES = 16 << 10;

  private final ColumnBuilder values;
  private int[] codes = {};
  private boolean[] nulls = {};
  private boolean hasNulls;
  private int codeCount;

  /** Null unless the rows are held as codes. */
  private @Nullable Dictionary dictionary;

  PageColumn(Type type) {
    values = new ColumnBuilder(type);
  }

  int getStringBytes() {
    return values.getStringBytes();
  }

  /** Appends {@code rows[offset, offset + count)}. A page has at most {@link Batch#MAX_ROWS}. */
  void appendSelected(ColumnVector source, int[] rows, int offset, int count) {
    if (source instanceof DictionaryColumn encoded
        && values.getRowCount() == 0
        && encoded.dictionary().getRetainedBytes() <= MAX_DICTIONARY_BYTES
        && (dictionary == null || dictionary.equals(encoded.dictionary()))) {
      appendCodes(encoded, rows, offset, count);
      return;
    }
    if (dictionary != null) {
      values.appendRange(getView(), 0, codeCount);
      clearCodes();
    }
    values.appendSelected(source, rows, offset, count);
  }

  /** Returns the rows, which are valid until the next change. */
  ColumnVector getView() {
    return dictionary == null
        ? values.getView()
        : new DictionaryColumn(dictionary, codes, hasNulls ? nulls : null);
  }

  void reset() {
    values.reset();
    clearCodes();
  }

  private void appendCodes(DictionaryColumn source, int[] rows, int offset, int count) {
    dictionary = source.dictionary();
    if (codes.length < codeCount + count) {
      codes = Arrays.copyOf(codes, Math.min(Batch.MAX_ROWS, 2 * (codeCount + count)));
      nulls = Arrays.copyOf(nulls, codes.length);
    }
    int[] sourceCodes = source.codes();
    for (int i = 0; i < count; i++) {
      codes[codeCount + i] = sourceCodes[rows[offset + i]];
    }
    boolean[] sourceNulls = source.nulls();
    if (sourceNulls != null) {
      hasNulls = true;
      for (int i = 0; i < count; i++) {
        nulls[codeCount + i] = sourceNulls[rows[offset + i]];
      }
    }
    codeCount += count;
  }

  private void clearCodes() {
    if (hasNulls) {
      Arrays.fill(nulls, false);
    }
    hasNulls = false;
    codeCount = 0;
    dictionary = null;
  }
}
