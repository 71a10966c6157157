package io.wharf.exec.join;

import io.wharf.exec.aggregate.GroupTable;
import io.wharf.exec.pipeline.Buffers;
import io.wharf.type.PhysicalType;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.BytesColumn;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Dictionary;
import io.wharf.vector.DictionaryColumn;
import io.wharf.vector.DoubleColumn;
import io.wharf.vector.Gatherer;
import io.wharf.vector.Int128Column;
import io.wharf.vector.LongColumn;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One column of a build side, with the representation that is fastest to read by row id. */
sealed interface BuildColumn {
  int MAX_DICTIONARY_SIZE = 4096;

  /** Encoding more plain strings than this delays the probe noticeably. */
  int MAX_EAGERLY_ENCODED_ROW_COUNT = 32_768;

  /** Returns a reader for one thread. */
  Reader openReader();

  /** Reads values by row id. */
  interface Reader {
    /** Returns the values of {@code ids[0, count)}, valid until the next call. */
    ColumnVector gather(int[] ids, int count);
  }

  /** Chooses the representation, encoding strings by dictionary only if {@code encode}. */
  static BuildColumn create(BuildPages pages, int columnIndex, Type type, boolean encode) {
    ColumnVector[] vectors = pages.getColumnPages(columnIndex);
    if (vectors.length > 0 && encode && type.getPhysicalType() == PhysicalType.BYTES) {
      if (pages.getRowCount() > MAX_EAGERLY_ENCODED_ROW_COUNT
          && !(vectors[0] instanceof DictionaryColumn)) {
        return new LazilyEncoded(pages, vectors, type);
      }
      Encoded encoded = Encoded.tryCreate(pages, vectors, type);
      if (encoded != null) {
        return encoded;
      }
    }
    if (vectors.length == 1) {
      return new OnePage(vectors[0]);
    }
    return switch (type.getPhysicalType()) {
      case LONG -> Longs.create(vectors);
      case BYTES -> new Strings(type, vectors);
      case DOUBLE -> new Doubles(vectors);
      case INT128 -> new Int128s(vectors);
    };
  }

  private static void gatherWords(long[][] pages, int[] ids, int count, long[] result) {
    for (int i = 0; i < count; i++) {
      result[i] = pages[ids[i] >>> BuildPages.ROW_BITS][ids[i] & BuildPages.ROW_MASK];
    }
  }

  /** A small build side. */
  record OnePage(ColumnVector vector) implements BuildColumn {
    @Override
    public Reader openReader() {
      Gatherer gatherer = new Gatherer();
      return (ids, count) -> gatherer.gather(vector, ids, 0, count);
    }
  }

  /** Floats in several pages. */
  record Doubles(ColumnVector[] vectors) implements BuildColumn {
    @Override
    public Reader openReader() {
      double[] result = new double[Batch.MAX_ROWS];
      PagedNulls nulls = new PagedNulls(vectors);
      return (ids, count) -> {
        for (int i = 0; i < count; i++) {
          result[i] =
              ((DoubleColumn) vectors[ids[i] >>> BuildPages.ROW_BITS])
                  .values()[ids[i] & BuildPages.ROW_MASK];
        }
        return new DoubleColumn(result, nulls.gather(ids, count));
      };
    }
  }

  /** 128-bit values in several pages. */
  record Int128s(ColumnVector[] vectors) implements BuildColumn {
    @Override
    public Reader openReader() {
      // A loop without type checks lets more of its cache misses overlap.
      long[][] highPages = new long[vectors.length][];
      long[][] lowPages = new long[vectors.length][];
      Arrays.setAll(highPages, page -> ((Int128Column) vectors[page]).high());
      Arrays.setAll(lowPages, page -> ((Int128Column) vectors[page]).low());
      long[] highs = new long[Batch.MAX_ROWS];
      long[] lows = new long[Batch.MAX_ROWS];
      PagedNulls nulls = new PagedNulls(vectors);
      return (ids, count) -> {
        gatherWords(highPages, ids, count, highs);
        gatherWords(lowPages, ids, count, lows);
        return new Int128Column(highs, lows, nulls.gather(ids, count));
      };
    }
  }

  /** Strings in several pages. */
  record Strings(Type type, ColumnVector[] vectors) implements BuildColumn {
    @Override
    public Reader openReader() {
      return new PagedStringReader(vectors);
    }
  }

  /** Strings that one reader encodes once they have been read often enough to repay it. */
  final class LazilyEncoded implements BuildColumn {
    private static final long READS_PER_ROW = 4;

    private final BuildPages pages;
    private final Strings strings;
    private final AtomicLong remainingReadCount;

    /** Null before the attempt to encode, and if there are too many distinct values. */
    private volatile @Nullable Encoded encoded;

    LazilyEncoded(BuildPages pages, ColumnVector[] vectors, Type type) {
      this.pages = pages;
      strings = new Strings(type, vectors);
      remainingReadCount = new AtomicLong(READS_PER_ROW * pages.getRowCount());
    }

    @Override
    public Reader openReader() {
      return new Reader() {
        private Reader reader = strings.openReader();
        private boolean readsCodes;

        @Override
        public ColumnVector gather(int[] ids, int count) {
          Encoded codes = readsCodes ? null : recordReads(count);
          if (codes != null) {
            reader = codes.openReader();
            readsCodes = true;
          }
          return reader.gather(ids, count);
        }
      };
    }

    private @Nullable Encoded recordReads(int count) {
      long remainingCount = remainingReadCount.getAndAdd(-count);
      if (remainingCount > 0 && remainingCount <= count) {
        encoded = Encoded.tryCreate(pages, strings.vectors(), strings.type());
      }
      return encoded;
    }
  }

  /** 64-bit values, which keep their bounds. */
  record Longs(
      ColumnVector[] vectors, long[][] values, boolean nullable, long minimum, long maximum)
      implements BuildColumn {
    static Longs create(ColumnVector[] vectors) {
      long[][] values = new long[vectors.length][];
      boolean nullable = false;
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      for (int i = 0; i < vectors.length; i++) {
        LongColumn page = (LongColumn) vectors[i];
        values[i] = page.values();
        nullable |= page.nulls() != null;
        minimum = Math.min(minimum, page.minimum());
        maximum = Math.max(maximum, page.maximum());
      }
      return new Longs(vectors, values, nullable, minimum, maximum);
    }

    @Override
    public Reader openReader() {
      return new Reader() {
        private long[] result = {};
        private final PagedNulls nulls = new PagedNulls(vectors);

        @Override
        public ColumnVector gather(int[] ids, int count) {
          result = Buffers.reserve(result, count);
          gatherWords(values, ids, count, result);
          return new LongColumn(result, nulls.gather(ids, count), minimum, maximum);
        }
      };
    }
  }

  /**
   * Strings with few distinct values, as codes by row id.
   *
   * @param nullCode the code that stands for NULL, or -1 if no row is NULL
   */
  record Encoded(Dictionary dictionary, short[] codes, int nullCode) implements BuildColumn {
    /** Returns null if there are too many distinct values. */
    static @Nullable Encoded tryCreate(BuildPages pages, ColumnVector[] vectors, Type type) {
      GroupTable table = new GroupTable(List.of(type));
      short[] codes = new short[pages.getIdLimit()];
      for (int page = 0; page < vectors.length; page++) {
        int rowCount = pages.getPage(page).rowCount();
        int[] ids = table.assignGroups(new Batch(rowCount, vectors[page])).getIds();
        // Grouping by codes repays even distinct strings, and those of a small table fit a short.
        if (table.getGroupCount() > MAX_DICTIONARY_SIZE
            && pages.getRowCount() > MAX_EAGERLY_ENCODED_ROW_COUNT) {
          return null;
        }
        int firstId = BuildPages.getFirstId(page);
        for (int row = 0; row < rowCount; row++) {
          codes[firstId + row] = (short) ids[row];
        }
      }
      // A builder stores its values back to back.
      BytesColumn entries = (BytesColumn) table.getKeys().getColumn(0);
      int[] offsets = new int[table.getGroupCount() + 1];
      int nullCode = -1;
      for (int code = 0; code < table.getGroupCount(); code++) {
        offsets[code + 1] = entries.getEnd(code);
        nullCode = entries.isNull(code) ? code : nullCode;
      }
      return new Encoded(
          new Dictionary(entries.data(), offsets, table.getGroupCount()), codes, nullCode);
    }

    @Override
    public Reader openReader() {
      return new Reader() {
        private int[] result = {};
        private boolean[] nulls = {};

        @Override
        public ColumnVector gather(int[] ids, int count) {
          result = Buffers.reserve(result, count);
          for (int i = 0; i < count; i++) {
            result[i] = codes[ids[i]];
          }
          if (nullCode < 0) {
            return new DictionaryColumn(dictionary, result, null);
          }
          nulls = Buffers.reserve(nulls, count);
          for (int i = 0; i < count; i++) {
            nulls[i] = result[i] == nullCode;
          }
          return new DictionaryColumn(dictionary, result, nulls);
        }
      };
    }
  }
}
