package io.wharf.exec.expression;

import io.wharf.error.WharfException;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Gatherer;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Computes a deterministic expression once for each combination of its columns' dictionary entries,
 * or for each integer of a narrow range. Only keys that occur in a row are computed, so an unused
 * dictionary entry cannot raise an error.
 */
final class MemoizingEvaluator implements Evaluator {
  private static final int MAX_ENTRIES_PER_ROW = 32;

  /** A power of two. Integers that differ by less have distinct codes. */
  private static final int INTEGER_CODE_COUNT = 4096;

  private static final int SMALL_RESULT_COUNT = Batch.MAX_ROWS;
  private static final long MAX_RESULT_BYTES = 8 << 20;
  private static final int ABSENT = -1;

  private final int[] keyIndexes;
  private final boolean dateKey;
  private final Evaluator function;
  private final LiteralEvaluator repeatedResult;
  private final ResultBuffers buffers = new ResultBuffers();
  private final Gatherer[] keyGatherers;
  private final Gatherer resultGatherer = new Gatherer();
  private final Type resultType;
  private ColumnBuilder results;
  private ColumnVector resultView;

  /** The string results as a dictionary, or null if it has not been built since they changed. */
  private @Nullable Dictionary resultDictionary;

  /**
   * The index in {@link #results} for each code. A column's digit after its last key's stands for
   * NULL.
   */
  private int[] resultIndexes = {};

  /** The dictionaries whose codes are memoized, or nulls if there are none. */
  private final @Nullable Dictionary[] keyDictionaries;

  private long minimumKey = Long.MAX_VALUE;
  private long maximumKey = Long.MIN_VALUE;

  /**
   * The input of {@code function} is the columns at {@code keyIndexes}: strings, or one of {@code
   * keyType}.
   */
  MemoizingEvaluator(int[] keyIndexes, Type keyType, Evaluator function, Type resultType) {
    this.keyIndexes = keyIndexes;
    this.keyGatherers = Gatherer.createArray(keyIndexes.length);
    this.keyDictionaries = new Dictionary[keyIndexes.length];
    this.dateKey = keyType.kind() == TypeKind.DATE;
    this.function = function;
    this.resultType = resultType;
    repeatedResult = new LiteralEvaluator(resultType, Value.NULL);
    results = new ColumnBuilder(resultType);
    resultView = results.getView();
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    Batch keys = batch.selectColumns(keyIndexes);
    if (!FastPath.MEMOIZED_EXPRESSION.admits(rowCount)) {
      return function.evaluate(keys);
    }
    if (tryAdoptDictionaries(keys)) {
      FastPath.MEMOIZED_EXPRESSION.recordUse();
      return lookUpResults(keys, combineCodes(keys));
    }
    if (keys.getColumn(0) instanceof LongColumn column) {
      int rangeLimit =
          Math.min(dateKey ? rowCount * MAX_ENTRIES_PER_ROW : rowCount / 4, INTEGER_CODE_COUNT);
      LongColumn bounded =
          isNarrow(column.minimum(), column.maximum(), rangeLimit)
              ? column
              : ExactVectors.measureBounds(column, rowCount);
      if (bounded.minimum() == bounded.maximum() && Masks.findNulls(column, rowCount) == null) {
        repeatedResult.setValue(function.evaluate(new Batch(1, column)).getValue(0));
        return repeatedResult.evaluate(batch);
      }
      if (isNarrow(bounded.minimum(), bounded.maximum(), rangeLimit)) {
        FastPath.MEMOIZED_EXPRESSION.recordUse();
        return lookUpResults(keys, encodeIntegers(bounded, rowCount));
      }
    }
    return function.evaluate(keys);
  }

  /** Returns false unless all keys have dictionaries, with few combinations of entries. */
  private boolean tryAdoptDictionaries(Batch keys) {
    long codeCount = 1;
    boolean isChanged = results.getRetainedBytes() > MAX_RESULT_BYTES;
    for (int i = 0; i < keyIndexes.length; i++) {
      if (!(keys.getColumn(i) instanceof DictionaryColumn column)) {
        return false;
      }
      codeCount *= column.dictionary().getSize() + 1L;
      if (codeCount > (long) keys.rowCount() * MAX_ENTRIES_PER_ROW) {
        return false;
      }
      isChanged |= !column.dictionary().equals(keyDictionaries[i]);
    }
    if (isChanged) {
      Arrays.setAll(keyDictionaries, i -> ((DictionaryColumn) keys.getColumn(i)).dictionary());
      clearResults((int) codeCount);
    }
    return true;
  }

  /** Returns the dictionary codes of each row as one mixed-radix number. */
  private int[] combineCodes(Batch keys) {
    int rowCount = keys.rowCount();
    int[] codes = buffers.getEnds(rowCount);
    Arrays.fill(codes, 0, rowCount, 0);
    for (ColumnVector key : keys.columns()) {
      DictionaryColumn column = (DictionaryColumn) key;
      int[] digits = column.codes();
      int radix = column.dictionary().getSize() + 1;
      boolean[] nulls = Masks.findNulls(column, rowCount);
      if (nulls == null) {
        for (int row = 0; row < rowCount; row++) {
          codes[row] = codes[row] * radix + digits[row];
        }
      } else {
        for (int row = 0; row < rowCount; row++) {
          codes[row] = codes[row] * radix + (nulls[row] ? radix - 1 : digits[row]);
        }
      }
    }
    return codes;
  }

  private static boolean isNarrow(long minimum, long maximum, int rangeLimit) {
    return minimum <= maximum && Long.compareUnsigned(maximum - minimum, rangeLimit) < 0;
  }

  private int[] encodeIntegers(LongColumn keys, int rowCount) {
    minimumKey = Math.min(minimumKey, keys.minimum());
    maximumKey = Math.max(maximumKey, keys.maximum());
    if (resultIndexes.length == 0
        || !isNarrow(minimumKey, maximumKey, INTEGER_CODE_COUNT)
        || results.getRetainedBytes() > MAX_RESULT_BYTES) {
      minimumKey = keys.minimum();
      maximumKey = keys.maximum();
      clearResults(INTEGER_CODE_COUNT + 1);
    }
    long[] values = keys.values();
    int[] codes = buffers.getEnds(rowCount);
    for (int row = 0; row < rowCount; row++) {
      codes[row] = (int) values[row] & (INTEGER_CODE_COUNT - 1);
    }
    boolean[] nulls = Masks.findNulls(keys, rowCount);
    for (int row = 0; nulls != null && row < rowCount; row++) {
      codes[row] = nulls[row] ? INTEGER_CODE_COUNT : codes[row];
    }
    return codes;
  }

  private void clearResults(int codeCount) {
    resultIndexes = new int[codeCount];
    Arrays.fill(resultIndexes, ABSENT);
    results = new ColumnBuilder(resultType);
  }

  private ColumnVector lookUpResults(Batch keys, int[] codes) {
    int rowCount = keys.rowCount();
    int[] indexes = buffers.getStarts(rowCount);
    boolean complete = translateCodes(codes, resultIndexes, indexes, rowCount);
    if (!complete) {
      computeAbsentResults(keys, codes, indexes, rowCount);
      translateCodes(codes, resultIndexes, indexes, rowCount);
    }
    // Building a dictionary copies all results, so it waits until they stop growing.
    if (resultView instanceof FlatBytesColumn
        && (complete || results.getRowCount() <= SMALL_RESULT_COUNT)) {
      return new DictionaryColumn(
          getResultDictionary(), indexes, gatherResultNulls(indexes, rowCount));
    }
    return resultGatherer.gather(resultView, indexes, 0, rowCount);
  }

  /** Returns false if a code has no result yet. */
  private static boolean translateCodes(
      int[] codes, int[] resultIndexes, int[] indexes, int rowCount) {
    int signs = 0;
    for (int row = 0; row < rowCount; row++) {
      int index = resultIndexes[codes[row]];
      indexes[row] = index;
      signs |= index;
    }
    return signs >= 0;
  }

  private void computeAbsentResults(Batch keys, int[] codes, int[] absentRows, int rowCount) {
    int absentCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (resultIndexes[codes[row]] == ABSENT) {
        resultIndexes[codes[row]] = results.getRowCount() + absentCount;
        absentRows[absentCount++] = row;
      }
    }
    try {
      results.appendRange(
          function.evaluate(Gatherer.gatherBatch(keyGatherers, keys, absentRows, 0, absentCount)),
          0,
          absentCount);
    } catch (WharfException e) {
      clearResults(resultIndexes.length);
      throw e;
    }
    resultView =
        results.getView() instanceof LongColumn longs
            ? ExactVectors.measureBounds(longs, results.getRowCount())
            : results.getView();
    resultDictionary = null;
  }

  private Dictionary getResultDictionary() {
    if (resultDictionary == null) {
      resultDictionary = copyToDictionary(results);
    }
    return resultDictionary;
  }

  /** Returns a dictionary whose codes are the row indexes of the non-empty {@code entries}. */
  static Dictionary copyToDictionary(ColumnBuilder entries) {
    FlatBytesColumn strings = (FlatBytesColumn) entries.getView();
    int size = entries.getRowCount();
    int[] offsets = Arrays.copyOf(strings.starts(), size + 1);
    offsets[size] = strings.getEnd(size - 1);
    return new Dictionary(Arrays.copyOf(strings.data(), offsets[size]), offsets, size);
  }

  private boolean @Nullable [] gatherResultNulls(int[] indexes, int rowCount) {
    boolean[] resultNulls = resultView.nulls();
    if (resultNulls == null) {
      return null;
    }
    boolean[] nulls = buffers.getNulls(rowCount);
    for (int row = 0; row < rowCount; row++) {
      nulls[row] = resultNulls[indexes[row]];
    }
    return nulls;
  }
}
