package io.wharf.exec.scan;

import io.wharf.exec.cache.ColumnBuffers;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.exec.cache.RowMask;
import io.wharf.exec.cache.RowSelection;
import io.wharf.type.PhysicalType;
import io.wharf.type.Value;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.FlatBytesColumn;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One column of the rows that a {@link RowMask} ranges over. Not thread-safe. */
interface ColumnCursor {
  /** Returns the selected rows, which are valid until the column's next read. */
  ColumnVector read(RowSelection selection);

  /** Starts the I/O for {@link #prepare} in the background. */
  default void startFetch(int rowCount) {}

  /**
   * Announces reads of {@code rowCount} rows in all, and returns the packed column, or null if
   * there is none.
   */
  default @Nullable PackedColumn prepare(int rowCount) {
    return null;
  }

  /**
   * Removes from {@code mask} the pages or blocks in which no row satisfies {@code restriction}.
   */
  default void prune(ScanFilter.Restriction restriction, RowMask mask) {}

  /** A column that the file lacks, with a full batch of {@code nulls}. */
  record Absent(ColumnVector nulls) implements ColumnCursor {
    private static final List<Absent> BY_PHYSICAL_TYPE =
        Arrays.stream(PhysicalType.values()).map(Absent::create).toList();

    static Absent of(PhysicalType type) {
      return BY_PHYSICAL_TYPE.get(type.ordinal());
    }

    private static Absent create(PhysicalType type) {
      boolean[] flags = new boolean[Batch.MAX_ROWS];
      Arrays.fill(flags, true);
      long[] zeros = new long[Batch.MAX_ROWS];
      int[] offsets = new int[Batch.MAX_ROWS];
      return new Absent(
          switch (type) {
            case LONG -> new LongColumn(zeros, flags, 0, 0);
            case DOUBLE -> new DoubleColumn(new double[Batch.MAX_ROWS], flags);
            case INT128 -> new Int128Column(zeros, zeros, flags);
            case BYTES -> new FlatBytesColumn(new byte[0], offsets, offsets, flags);
          });
    }

    @Override
    public ColumnVector read(RowSelection selection) {
      return nulls;
    }
  }

  /** A column whose rows all have {@code value}. {@code copies} grows to the largest read. */
  record Repeated(Value value, ColumnBuilder copies) implements ColumnCursor {
    @Override
    public ColumnVector read(RowSelection selection) {
      while (copies.getRowCount() < selection.getCount()) {
        copies.appendValue(value);
      }
      return copies.getView();
    }
  }

  /** A column that is wholly in memory. */
  record Resident(PackedColumn column, ColumnBuffers buffers) implements ColumnCursor {
    @Override
    public PackedColumn prepare(int rowCount) {
      return column;
    }

    @Override
    public ColumnVector read(RowSelection selection) {
      return column.unpack(selection, buffers);
    }
  }

  /** The value {@code base + step * row}, where {@code step} is 0 or 1. */
  record Linear(long base, long step, ColumnBuffers buffers) implements ColumnCursor {
    @Override
    public LongColumn read(RowSelection selection) {
      long[] values = buffers.getLongs();
      int count = selection.getCount();
      if (step == 0) {
        Arrays.fill(values, 0, count, base);
      } else {
        int[] rows = selection.getRows();
        for (int i = 0; i < count; i++) {
          values[i] = base + rows[i];
        }
      }
      return new LongColumn(values, null, values[0], values[count - 1]);
    }
  }

  /** A lineage column: {@code stored}, with {@code inherited} in place of its NULLs. */
  record Inheriting(StoredColumn stored, Linear inherited) implements ColumnCursor {
    @Override
    public void startFetch(int rowCount) {
      stored.startFetch(rowCount);
    }

    @Override
    public @Nullable PackedColumn prepare(int rowCount) {
      PackedColumn _ = stored.prepare(rowCount);
      return null;
    }

    @Override
    public ColumnVector read(RowSelection selection) {
      LongColumn column = (LongColumn) stored.read(selection);
      boolean[] nulls = column.nulls();
      if (nulls == null) {
        return column;
      }
      long[] values = inherited.buffers().getLongs();
      int[] rows = selection.getRows();
      for (int i = 0; i < selection.getCount(); i++) {
        values[i] = nulls[i] ? inherited.base() + inherited.step() * rows[i] : column.values()[i];
      }
      return LongColumn.ofUnbounded(values, null);
    }
  }
}
