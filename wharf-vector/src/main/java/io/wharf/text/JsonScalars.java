package io.wharf.text;

import io.wharf.type.Type;
import io.wharf.type.TypeKind;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.LongColumn;

/**
 * Converts between values of types that are neither nested nor JSON, and JSON scalars as {@code
 * to_json} writes them. Parsing the output gives the same value. Not thread-safe.
 */
public final class JsonScalars {
  private final TextCodec codec;
  private final TextBuffer text = new TextBuffer();

  public JsonScalars(TextCodec codec) {
    this.codec = codec;
  }

  /** Appends the non-null value at {@code row} as jsonb. A float's negative zero keeps its sign. */
  public void appendJsonb(Type type, ColumnVector column, int row, TextBuffer output) {
    int start = output.getLength();
    appendJson(type, column, row, output);
    for (int index = start; column instanceof DoubleColumn && index < output.getLength(); index++) {
      if (output.getData()[index] == 'e') {
        String number = Utf8.decode(output.getData(), start, output.getLength());
        output.setLength(start);
        output.append(JsonParser.formatPlainNumber(number));
        return;
      }
    }
  }

  /** Appends the non-null value at {@code row} as json. */
  public void appendJson(Type type, ColumnVector column, int row, TextBuffer output) {
    if (type.kind() == TypeKind.BOOLEAN) {
      output.append(formatBoolean(column, row));
    } else if (type.isInteger()
        || type.kind() == TypeKind.DECIMAL
        || (column instanceof DoubleColumn doubles && Double.isFinite(doubles.values()[row]))) {
      codec.format(type, column, row, output);
    } else {
      appendString(type, column, row, output);
    }
  }

  /** Appends the non-null value at {@code row} as a string, as the key of an object must be. */
  public void appendString(Type type, ColumnVector column, int row, TextBuffer output) {
    if (type.holdsAnyString() && column instanceof BytesColumn strings) {
      JsonText.appendQuoted(strings.data(), strings.getStart(row), strings.getEnd(row), output);
      return;
    }
    text.reset();
    switch (type.kind()) {
      case BOOLEAN -> text.append(formatBoolean(column, row));
      case TIMESTAMP, TIMESTAMPTZ ->
          DateTimeWriter.writeDateTime(
              type.kind(), ((LongColumn) column).values()[row], codec.getZone(), true, text);
      default -> codec.format(type, column, row, text);
    }
    JsonText.appendQuoted(text.getData(), 0, text.getLength(), output);
  }

  private static String formatBoolean(ColumnVector column, int row) {
    return Boolean.toString(((LongColumn) column).values()[row] != 0);
  }

  /**
   * Appends the value of {@code type} that the JSON {@code data[start, end)}, other than null,
   * spells.
   */
  public void parse(Type type, byte[] data, int start, int end, ColumnBuilder output) {
    text.reset();
    JsonText.appendUnquoted(data, start, end, text);
    codec.parse(type, text.getData(), 0, text.getLength(), output);
  }
}
