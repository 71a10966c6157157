package io.wharf.exec.cache;

import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import org.jspecify.annotations.Nullable;

/** One column of one segment, in the form that the cache holds. Immutable. */
public sealed interface PackedColumn {
  long getRetainedBytes();

  /** Returns the selected rows, which are valid until {@code buffers} is used again. */
  ColumnVector unpack(RowSelection selection, ColumnBuffers buffers);

  /** Values of a LONG type. */
  record Longs(PackedIntegers values) implements PackedColumn {
    @Override
    public long getRetainedBytes() {
      return values.getRetainedBytes();
    }

    @Override
    public ColumnVector unpack(RowSelection selection, ColumnBuffers buffers) {
      return values.unpack(selection, buffers);
    }
  }

  /** Values of a DOUBLE type, as {@link OrderedKeys}. */
  record Doubles(PackedIntegers keys) implements PackedColumn {
    @Override
    public long getRetainedBytes() {
      return keys.getRetainedBytes();
    }

    @Override
    public ColumnVector unpack(RowSelection selection, ColumnBuffers buffers) {
      LongColumn unpacked = keys.unpack(selection, buffers);
      long[] source = unpacked.values();
      double[] values = buffers.getDoubles();
      int count = selection.getCount();
      for (int i = 0; i < count; i++) {
        values[i] = OrderedKeys.decode(source[i]);
      }
      return new DoubleColumn(values, unpacked.nulls());
    }
  }

  /** Values of an INT128 type. Both halves have the NULL bitmap. */
  record Int128s(PackedIntegers high, PackedIntegers low) implements PackedColumn {
    @Override
    public long getRetainedBytes() {
      return high.getRetainedBytes() + low.getRetainedBytes();
    }

    @Override
    public ColumnVector unpack(RowSelection selection, ColumnBuffers buffers) {
      LongColumn lowWords = low.unpack(selection, buffers);
      return new Int128Column(
          high.unpackValues(selection, buffers.getHighWords()),
          lowWords.values(),
          lowWords.nulls());
    }
  }

  /** Strings as indexes into a dictionary. */
  record Codes(Dictionary dictionary, PackedIntegers codes) implements PackedColumn {
    @Override
    public long getRetainedBytes() {
      return dictionary.getRetainedBytes() + codes.getRetainedBytes();
    }

    @Override
    public ColumnVector unpack(RowSelection selection, ColumnBuffers buffers) {
      return codes.unpackCodes(dictionary, selection, buffers);
    }
  }

  /**
   * Strings that are stored one after another, as the entries of {@code values}.
   *
   * @param nullWords a bit for each row, or null if no row is NULL
   */
  record Strings(Dictionary values, long @Nullable [] nullWords) implements PackedColumn {
    @Override
    public long getRetainedBytes() {
      return values.getRetainedBytes() + (nullWords == null ? 0 : 8L * nullWords.length);
    }

    @Override
    public ColumnVector unpack(RowSelection selection, ColumnBuffers buffers) {
      int[] offsets = values.getOffsets();
      int[] rows = selection.getRows();
      int[] starts = buffers.getStarts();
      int[] ends = buffers.getEnds();
      int count = selection.getCount();
      for (int i = 0; i < count; i++) {
        starts[i] = offsets[rows[i]];
        ends[i] = offsets[rows[i] + 1];
      }
      return new FlatBytesColumn(
          values.getData(), starts, ends, buffers.unpackNulls(nullWords, selection));
    }
  }

  /** Values that are not packed: the coalesced rows of tiny files. */
  record Plain(ColumnBuilder values) implements PackedColumn {
    @Override
    public long getRetainedBytes() {
      return values.getRetainedBytes();
    }

    @Override
    public ColumnVector unpack(RowSelection selection, ColumnBuffers buffers) {
      return buffers
          .getGatherer()
          .gather(values.getView(), selection.getRows(), 0, selection.getCount());
    }
  }
}
