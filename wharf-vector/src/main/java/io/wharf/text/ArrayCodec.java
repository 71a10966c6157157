package io.wharf.text;

import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;

/**
 * Converts between the {@link ArrayText} of an array and a column of its elements. Not thread-safe.
 */
public final class ArrayCodec {
  private final TextCodec codec;
  private final ArrayElements elements = new ArrayElements();
  private final TextBuffer elementText = new TextBuffer();
  private final TextBuffer normalized = new TextBuffer();

  public ArrayCodec(TextCodec codec) {
    this.codec = codec;
  }

  /** Appends the elements of the array {@code data[start, end)}, and returns their number. */
  public int parseElements(
      Type elementType, byte[] data, int start, int end, ColumnBuilder output) {
    elements.split(data, start, end);
    for (int index = 0; index < elements.getCount(); index++) {
      parseElement(elementType, index, output);
    }
    return elements.getCount();
  }

  private void parseElement(Type type, int index, ColumnBuilder output) {
    if (elements.isNull(index)) {
      output.appendNull();
    } else {
      codec.parse(
          type, elements.getData(), elements.getStart(index), elements.getEnd(index), output);
    }
  }

  /**
   * Appends the value at {@code row}, which may be NULL, to the unfinished array in {@code output}.
   */
  public void appendElement(Type elementType, ColumnVector column, int row, TextBuffer output) {
    ArrayText.startElement(output);
    if (column.isNull(row)) {
      ArrayText.appendNull(output);
    } else if (elementType.isString() && column instanceof BytesColumn strings) {
      ArrayText.appendElement(strings.data(), strings.getStart(row), strings.getEnd(row), output);
    } else if (elementType.isInteger()) {
      codec.format(elementType, column, row, output);
    } else {
      elementText.reset();
      codec.format(elementType, column, row, elementText);
      ArrayText.appendElement(elementText.getData(), 0, elementText.getLength(), output);
    }
  }

  /** Returns the text output of the literal {@code data[start, end)}, until the next call. */
  TextBuffer normalize(Type arrayType, byte[] data, int start, int end) {
    elements.parse(data, start, end);
    normalized.reset();
    normalized.appendByte('{');
    Type type = arrayType.getElementType();
    ColumnBuilder element = new ColumnBuilder(type);
    for (int index = 0; index < elements.getCount(); index++) {
      if (type.kind() == TypeKind.DECIMAL && !elements.isNull(index)) {
        type =
            ArrayText.inferElementType(
                arrayType,
                Utf8.decode(elements.getData(), elements.getStart(index), elements.getEnd(index)));
        element = new ColumnBuilder(type);
      }
      element.reset();
      parseElement(type, index, element);
      appendElement(type, element.getView(), 0, normalized);
    }
    normalized.appendByte('}');
    return normalized;
  }
}
