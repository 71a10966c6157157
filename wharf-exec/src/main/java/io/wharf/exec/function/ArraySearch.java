package io.wharf.exec.function;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.sql.plan.Expression;
import io.wharf.text.ArrayElements;
import io.wharf.text.TextBuffer;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Functions that compare the elements of two arrays of one type. An element argument is passed as
 * an array. An instance serves one call.
 */
final class ArraySearch {
  private final IndexedArgument<KeyedElements> searched;
  private final IndexedArgument<KeyedElements> sought;

  /** An array's elements, with bytes that are equal exactly for equal elements. */
  private static final class KeyedElements {
    final ArrayElements elements = new ArrayElements();

    /** Null if the texts of the elements are their keys. */
    private final @Nullable SortKeys encoder;

    private final TextBuffer keys = new TextBuffer();
    private int[] offsets = {0};

    KeyedElements(Type arrayType) {
      encoder = arrayType.hasUnequalEquivalents() ? new SortKeys(arrayType) : null;
    }

    KeyedElements parse(byte[] data, int start, int end) {
      elements.split(data, start, end);
      if (encoder != null) {
        keys.reset();
        offsets = offsets.length > elements.getCount() ? offsets : new int[2 * elements.getCount()];
        for (int index = 0; index < elements.getCount(); index++) {
          if (!elements.isNull(index)) {
            encoder.appendKey(
                elements.getData(), elements.getStart(index), elements.getEnd(index), keys);
          }
          offsets[index + 1] = keys.getLength();
        }
      }
      return this;
    }

    /** NULL equals NULL. */
    boolean isEqual(int index, KeyedElements other, int otherIndex) {
      ArrayElements others = other.elements;
      if (elements.isNull(index) || others.isNull(otherIndex)) {
        return elements.isNull(index) == others.isNull(otherIndex);
      }
      return encoder == null
          ? Arrays.equals(
              elements.getData(),
              elements.getStart(index),
              elements.getEnd(index),
              others.getData(),
              others.getStart(otherIndex),
              others.getEnd(otherIndex))
          : Arrays.equals(
              keys.getData(),
              offsets[index],
              offsets[index + 1],
              other.keys.getData(),
              other.offsets[otherIndex],
              other.offsets[otherIndex + 1]);
    }

    /**
     * Returns the first index from {@code startIndex} on with the element of {@code other}, or -1.
     */
    int findIndex(int startIndex, KeyedElements other, int otherIndex) {
      for (int index = startIndex; index < elements.getCount(); index++) {
        if (isEqual(index, other, otherIndex)) {
          return index;
        }
      }
      return -1;
    }
  }

  ArraySearch(Expression.Call call) {
    Type type = call.arguments().getFirst().type();
    searched = new IndexedArgument<>(0, new KeyedElements(type)::parse);
    sought = new IndexedArgument<>(1, new KeyedElements(type)::parse);
  }

  void testContains(Invocation call) {
    call.returnBoolean(!hasSoughtElement(call, false));
  }

  void testOverlaps(Invocation call) {
    call.returnBoolean(hasSoughtElement(call, true));
  }

  /**
   * Returns whether the presence of some sought element in the searched array is {@code isPresent}.
   */
  private boolean hasSoughtElement(Invocation call, boolean isPresent) {
    KeyedElements array = searched.getValue(call);
    KeyedElements values = sought.getValue(call);
    for (int index = 0; index < values.elements.getCount(); index++) {
      if (array.elements.getCount() > Batch.MAX_ROWS) {
        TaskRuntime.checkpointCurrentTask();
      }
      if (isPresent == (!values.elements.isNull(index) && array.findIndex(0, values, index) >= 0)) {
        return true;
      }
    }
    return false;
  }

  void findPosition(Invocation call) {
    if (call.isNull(0) || searched.getValue(call).elements.getCount() == 0) {
      call.returnNull();
      return;
    }
    if (call.getArgumentCount() == 3 && call.isNull(2)) {
      throw new WharfException(
          SqlState.NULL_VALUE_NOT_ALLOWED, "initial position must not be null");
    }
    int startIndex = call.getArgumentCount() == 3 ? Math.max(call.getInt(2), 1) - 1 : 0;
    int index = searched.getValue(call).findIndex(startIndex, sought.getValue(call), 0);
    if (index < 0) {
      call.returnNull();
    } else {
      call.returnLong(index + 1L);
    }
  }

  /** Three-valued, like IN. */
  void testEqualsAny(Invocation call) {
    ArrayElements elements = searched.getValue(call).elements;
    if (hasSoughtElement(call, true)) {
      call.returnBoolean(true);
      return;
    }
    boolean isOperandNull = sought.getValue(call).elements.isNull(0);
    for (int index = 0; index < elements.getCount(); index++) {
      if (isOperandNull || elements.isNull(index)) {
        call.returnNull();
        return;
      }
    }
    call.returnBoolean(false);
  }

  /** Replaces each equal element with the elements of the third argument. */
  void replaceElements(Invocation call) {
    KeyedElements array = searched.getValue(call);
    KeyedElements value = sought.getValue(call);
    TextBuffer text = call.startBuffer();
    text.appendByte('{');
    for (int index = 0; index < array.elements.getCount(); index++) {
      if (array.isEqual(index, value, 0)) {
        ArrayFunctions.appendElements(call, 2, text);
      } else {
        array.elements.appendElement(index, text);
      }
    }
    text.appendByte('}');
    call.returnBuffer();
  }
}
