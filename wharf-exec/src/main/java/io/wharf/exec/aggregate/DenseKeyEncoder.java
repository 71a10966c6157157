package io.wharf.exec.aggregate;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.pipeline.Batches;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes keys of dictionary codes, bounded integers and few recent values as one mixed-radix
 * number. Every batch must have the same columns. Not thread-safe.
 *
 * <p>Invariant: while the layout is unchanged, equal codes mean equal keys.
 */
final class DenseKeyEncoder {
  static final int MAX_CODE_COUNT = 1 << 21;

  private static final int MAX_DECLARED_RANGE = 256;

  /** Null for a column that has no dictionary. */
  private final @Nullable Dictionary[] dictionaries;

  /** Null until a column needs one. */
  private final @Nullable RecentValueEncoder[] recentValues;

  /**
   * The version of the {@code recentValues} in the layout, or 0 if the column does not use them.
   */
  private final long[] recentVersions;

  private final long[] minimums;
  private final int[] valueCounts;
  private final boolean[] nullable;
  private int[] codes = {};
  private long layoutVersion;

  DenseKeyEncoder(int columnCount) {
    dictionaries = new Dictionary[columnCount];
    recentValues = new RecentValueEncoder[columnCount];
    recentVersions = new long[columnCount];
    minimums = new long[columnCount];
    valueCounts = new int[columnCount];
    nullable = new boolean[columnCount];
  }

  /** Returns a number that changes whenever codes change their meaning. */
  long getLayoutVersion() {
    return layoutVersion;
  }

  /** Adapts the layout to {@code keys}, and returns its number of codes, or 0 if none is dense. */
  int updateLayout(Batch keys) {
    long codeCount = 1;
    for (int i = 0; i < valueCounts.length; i++) {
      ColumnVector column = keys.getColumn(i);
      if (column instanceof DictionaryColumn encoded) {
        if (encoded.dictionary() != dictionaries[i]) {
          dictionaries[i] = encoded.dictionary();
          valueCounts[i] = encoded.dictionary().getSize();
          layoutVersion++;
        }
      } else if (!coverColumn(i, column, keys.rowCount())) {
        return 0;
      }
      if (column.nulls() != null && !nullable[i]) {
        nullable[i] = true;
        layoutVersion++;
      }
      codeCount *= getRadix(i);
      if (codeCount > MAX_CODE_COUNT) {
        return 0;
      }
    }
    return (int) codeCount;
  }

  /** Returns the code of each row of the batch last passed to {@link #updateLayout}. */
  int[] encode(Batch keys) {
    int rowCount = keys.rowCount();
    int stride = 1;
    codes = Buffers.reserve(codes, rowCount);
    int[] result = codes;
    for (int i = 0; i < valueCounts.length; i++) {
      if (getRadix(i) == 1) {
        continue;
      }
      ColumnVector column = keys.getColumn(i);
      if (stride == 1 && column instanceof DictionaryColumn encoded && column.nulls() == null) {
        result = encoded.codes();
      } else {
        if (stride == 1) {
          Arrays.fill(codes, 0, rowCount, 0);
        }
        addDigits(i, column, rowCount, stride, result);
        result = codes;
      }
      stride *= getRadix(i);
    }
    if (stride == 1) {
      Arrays.fill(codes, 0, rowCount, 0);
    }
    return result;
  }

  /**
   * Stores at {@code idsByCode[code]} the index of each row of {@code keys} that has a code in the
   * current layout. Returns false, and stores nothing, if that code is unknown or not unique.
   */
  boolean tryStoreIds(Batch keys, int[] idsByCode) {
    for (int i = 0; i < valueCounts.length; i++) {
      Dictionary dictionary = dictionaries[i];
      boolean hasUniqueDigits =
          dictionary == null
              ? recentVersions[i] == 0
              : (keys.rowCount() == 0
                      || (keys.getColumn(i) instanceof DictionaryColumn column
                          && column.dictionary().equals(dictionary)))
                  && dictionary.hasDistinctEntries();
      if (!hasUniqueDigits) {
        return false;
      }
    }
    for (int row = 0; row < keys.rowCount(); row++) {
      int code = findCode(keys, row);
      if (code >= 0) {
        idsByCode[code] = row;
      }
    }
    return true;
  }

  /** Returns -1 if the row is outside the layout. */
  private int findCode(Batch keys, int row) {
    int code = 0;
    for (int i = valueCounts.length - 1; i >= 0; i--) {
      ColumnVector column = keys.getColumn(i);
      long digit =
          column.isNull(row)
              ? valueCounts[i]
              : column instanceof DictionaryColumn encoded
                  ? encoded.codes()[row]
                  : ((LongColumn) column).values()[row] - minimums[i];
      if (Long.compareUnsigned(digit, column.isNull(row) ? getRadix(i) : valueCounts[i]) >= 0) {
        return -1;
      }
      code = code * getRadix(i) + (int) digit;
    }
    return code;
  }

  private void addDigits(int index, ColumnVector column, int rowCount, int stride, int[] addends) {
    int[] sums = codes;
    boolean[] nulls = column.nulls();
    int nullDigit = valueCounts[index];
    if (column instanceof DictionaryColumn || recentVersions[index] != 0) {
      int[] digits =
          column instanceof DictionaryColumn encoded
              ? encoded.codes()
              : requireNonNull(recentValues[index]).getDigits();
      if (nulls == null) {
        for (int row = 0; row < rowCount; row++) {
          sums[row] = addends[row] + stride * digits[row];
        }
      } else {
        for (int row = 0; row < rowCount; row++) {
          sums[row] = addends[row] + stride * (nulls[row] ? nullDigit : digits[row]);
        }
      }
      return;
    }
    long[] values = ((LongColumn) column).values();
    int minimum = (int) minimums[index];
    if (nulls == null) {
      for (int row = 0; row < rowCount; row++) {
        sums[row] = addends[row] + stride * ((int) values[row] - minimum);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        sums[row] = addends[row] + stride * (nulls[row] ? nullDigit : (int) values[row] - minimum);
      }
    }
  }

  private int getRadix(int index) {
    return valueCounts[index] + (nullable[index] ? 1 : 0);
  }

  /** Returns false if the values of a column without a dictionary have no dense digits. */
  private boolean coverColumn(int index, ColumnVector column, int rowCount) {
    return switch (column) {
      case LongColumn longs ->
          (recentVersions[index] == 0 && coverValues(index, longs, rowCount))
              || coverRecentValues(index, longs.values(), longs.values(), rowCount);
      case Int128Column words -> coverRecentValues(index, words.high(), words.low(), rowCount);
      case DoubleColumn _, BytesColumn _ -> false;
    };
  }

  private boolean coverRecentValues(int index, long[] highs, long[] lows, int rowCount) {
    RecentValueEncoder encoder = recentValues[index];
    if (encoder == null) {
      encoder = new RecentValueEncoder();
      recentValues[index] = encoder;
    }
    boolean isEncoded = encoder.tryEncode(highs, lows, rowCount);
    long version = isEncoded ? encoder.getVersion() : 0;
    if (version != recentVersions[index]) {
      recentVersions[index] = version;
      valueCounts[index] = isEncoded ? encoder.getCapacity() : 0;
      layoutVersion++;
    }
    return isEncoded;
  }

  /** Makes the column's range include its values, and returns false if they are too far apart. */
  private boolean coverValues(int index, LongColumn declared, int rowCount) {
    if (isCovered(index, declared)) {
      return true;
    }
    LongColumn column =
        hasRangeBelow(declared, MAX_DECLARED_RANGE)
            ? declared
            : Batches.computeBounds(declared, rowCount);
    if (isCovered(index, column)) {
      return true;
    }
    if (!hasRangeBelow(column, MAX_CODE_COUNT)) {
      return false;
    }
    // Rounding outward makes batches with nearly the same bounds share a layout.
    long alignmentMask =
        Math.max(1, Long.highestOneBit(column.maximum() - column.minimum()) / 8) - 1;
    long minimum = column.minimum() & ~alignmentMask;
    long maximum = column.maximum() | alignmentMask;
    LongColumn union =
        new LongColumn(
            column.values(),
            null,
            Math.min(minimum, minimums[index]),
            Math.max(maximum, getMaximum(index)));
    if (valueCounts[index] > 0 && hasRangeBelow(union, (maximum - minimum + 1) * 3 / 2)) {
      minimum = union.minimum();
      maximum = union.maximum();
    }
    minimums[index] = minimum;
    valueCounts[index] = (int) (maximum - minimum + 1);
    layoutVersion++;
    return true;
  }

  private boolean isCovered(int index, LongColumn column) {
    return valueCounts[index] > 0
        && column.minimum() >= minimums[index]
        && column.maximum() <= getMaximum(index);
  }

  private long getMaximum(int index) {
    return minimums[index] + valueCounts[index] - 1;
  }

  private static boolean hasRangeBelow(LongColumn column, long limit) {
    return Long.compareUnsigned(column.maximum() - column.minimum(), limit) < 0;
  }
}
