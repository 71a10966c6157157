package io.wharf.exec.function;

import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.ByteRanges;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import org.jspecify.annotations.Nullable;

/** {@code lower} and {@code upper} of a whole column of ASCII strings. Not thread-safe. */
public final class CaseConverter {
  private final boolean upper;
  private final ColumnBuilder output = new ColumnBuilder(Type.TEXT);

  public CaseConverter(boolean upper) {
    this.upper = upper;
  }

  /**
   * Returns a result that is valid until the next call, or null if the column has another character
   * or too many bytes.
   */
  public @Nullable ColumnVector tryConvert(BytesColumn column, int rowCount) {
    if (new ByteRanges(column).sumLengths(rowCount) > Batch.MAX_STRING_BYTES) {
      return null;
    }
    output.reset();
    output.appendRange(column, 0, rowCount);
    // The builder holds its strings back to back, from the start of its array.
    BytesColumn result = (BytesColumn) output.getView();
    return StringFunctions.tryConvertAscii(result.data(), output.getStringBytes(), upper)
        ? result
        : null;
  }
}
