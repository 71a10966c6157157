package io.wharf.storage.parquet;

import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Concatenates rows from the pages of one chunk into reused arrays. The result is a {@code
 * DictionaryColumn} if every piece is one.
 */
final class RowAssembler {
  private final Map<PhysicalType, ColumnBuilder> buildersByType = new EnumMap<>(PhysicalType.class);
  private ColumnBuilder builder = new ColumnBuilder(Type.BIGINT);
  private int[] codes = {};
  private boolean[] codeNulls = {};
  private boolean hasCodeNulls;
  private int codeCount;

  /** The dictionary of the rows so far, or null if they are in {@code builder}. */
  private @Nullable Dictionary dictionary;

  /** Starts a result of {@code rowCount} rows. */
  void reset(Type type, int rowCount) {
    builder = buildersByType.computeIfAbsent(type.getPhysicalType(), _ -> new ColumnBuilder(type));
    builder.reset();
    if (type.getPhysicalType() == PhysicalType.BYTES) {
      codes = ByteArrays.reserve(codes, rowCount);
    }
    dictionary = null;
    hasCodeNulls = false;
    codeCount = 0;
  }

  void append(ColumnVector piece, int start, int count) {
    if (piece instanceof DictionaryColumn column && builder.getRowCount() == 0) {
      appendCodes(column, start, count);
      return;
    }
    if (dictionary != null) {
      builder.appendRange(getResult(), 0, codeCount);
      dictionary = null;
    }
    builder.appendRange(piece, start, count);
  }

  private void appendCodes(DictionaryColumn column, int start, int count) {
    dictionary = column.dictionary();
    System.arraycopy(column.codes(), start, codes, codeCount, count);
    boolean[] nulls = column.nulls();
    if (nulls != null && !hasCodeNulls) {
      codeNulls = codeNulls.length < codes.length ? new boolean[codes.length] : codeNulls;
      Arrays.fill(codeNulls, 0, codeCount, false);
      hasCodeNulls = true;
    }
    if (nulls != null) {
      System.arraycopy(nulls, start, codeNulls, codeCount, count);
    } else if (hasCodeNulls) {
      Arrays.fill(codeNulls, codeCount, codeCount + count, false);
    }
    codeCount += count;
  }

  ColumnVector getResult() {
    return dictionary == null
        ? builder.getView()
        : new DictionaryColumn(dictionary, codes, hasCodeNulls ? codeNulls : null);
  }
}
