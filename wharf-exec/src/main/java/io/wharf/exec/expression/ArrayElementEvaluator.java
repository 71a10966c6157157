package io.wharf.exec.expression;

import static java.util.Objects.requireNonNull;

import io.wharf.sql.function.ScalarFunction;
import io.wharf.sql.plan.Expression.Call;
import io.wharf.text.ArrayElements;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.LongColumn;
import org.jspecify.annotations.Nullable;

/**
 * The subscript operator on arrays of strings. A dictionary of arrays is split once into a
 * dictionary of their elements, so that a row costs one lookup.
 */
final class ArrayElementEvaluator implements Evaluator {
  private final Evaluator arrayOperand;
  private final Evaluator subscriptOperand;
  private final MemberEvaluator flatEvaluator;
  private final ResultBuffers buffers = new ResultBuffers();

  /** Null before the first dictionary. */
  private @Nullable SplitDictionary split;

  /** The elements of array i have the codes [firstCodes[i], firstCodes[i + 1]). Code 0 is NULL. */
  private record SplitDictionary(
      Dictionary arrays, int[] firstCodes, Dictionary elements, boolean[] nulls) {}

  ArrayElementEvaluator(
      Evaluator arrayOperand, Evaluator subscriptOperand, MemberEvaluator flatEvaluator) {
    this.arrayOperand = arrayOperand;
    this.subscriptOperand = subscriptOperand;
    this.flatEvaluator = flatEvaluator;
  }

  static boolean supports(Call call) {
    return call.function() == ScalarFunction.ARRAY_ELEMENT && call.type().holdsAnyString();
  }

  @Override
  public ColumnVector evaluate(Batch batch) {
    int rowCount = batch.rowCount();
    ColumnVector arrays = arrayOperand.evaluate(batch);
    LongColumn subscripts = (LongColumn) subscriptOperand.evaluate(batch);
    if (!(arrays instanceof DictionaryColumn column) || column.dictionary().getSize() > rowCount) {
      return flatEvaluator.findMembers((BytesColumn) arrays, subscripts, rowCount);
    }
    if (split == null || !split.arrays().equals(column.dictionary())) {
      split = splitDictionary(column.dictionary());
    }
    int[] firstCodes = split.firstCodes();
    boolean[] elementNulls = split.nulls();
    boolean[] operandNulls = buffers.mergeNulls(column, subscripts, rowCount);
    int[] codes = buffers.getStarts(rowCount);
    boolean[] nulls = buffers.getNulls(rowCount);
    int[] arrayCodes = column.codes();
    long[] subscriptValues = subscripts.values();
    boolean hasNulls = false;
    for (int row = 0; row < rowCount; row++) {
      int code = 0;
      if (operandNulls == null || !operandNulls[row]) {
        int arrayCode = arrayCodes[row];
        long subscript = subscriptValues[row];
        if (subscript >= 1 && subscript <= firstCodes[arrayCode + 1] - firstCodes[arrayCode]) {
          code = firstCodes[arrayCode] + (int) subscript - 1;
        }
      }
      codes[row] = code;
      nulls[row] = elementNulls[code];
      hasNulls |= nulls[row];
    }
    return new DictionaryColumn(split.elements(), codes, hasNulls ? nulls : null);
  }

  private static SplitDictionary splitDictionary(Dictionary arrays) {
    int[] offsets = arrays.getOffsets();
    int[] firstCodes = new int[arrays.getSize() + 1];
    ArrayElements elements = new ArrayElements();
    ColumnBuilder entries = new ColumnBuilder(Type.TEXT);
    entries.appendNull();
    firstCodes[0] = 1;
    for (int code = 0; code < arrays.getSize(); code++) {
      // An empty entry is the placeholder under a NULL array.
      if (offsets[code] < offsets[code + 1]) {
        elements.parse(arrays.getData(), offsets[code], offsets[code + 1]);
        for (int index = 0; index < elements.getCount(); index++) {
          if (elements.isNull(index)) {
            entries.appendNull();
          } else {
            entries.appendBytes(
                elements.getData(), elements.getStart(index), elements.getEnd(index));
          }
        }
      }
      firstCodes[code + 1] = entries.getRowCount();
    }
    return new SplitDictionary(
        arrays,
        firstCodes,
        MemoizingEvaluator.copyToDictionary(entries),
        requireNonNull(entries.getView().nulls()));
  }
}
