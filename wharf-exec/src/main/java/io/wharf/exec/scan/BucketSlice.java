package io.wharf.exec.scan;

import static java.util.Objects.requireNonNull;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.exec.cache.ByteBoundedCache;
import io.wharf.exec.cache.CachedFile;
import io.wharf.exec.cache.ColumnPacker;
import io.wharf.exec.cache.PackedColumn;
import io.wharf.schema.Field;
import io.wharf.vector.Batch;
import io.wharf.vector.BatchCodec;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.LongColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The rows of one version of a file whose key is in one bucket, as one task reads them. It starts
 * with the parts that are cached, and the task adds the others. Not thread-safe until complete.
 *
 * <p>Invariant: the cached columns have the deleted rows too, in the order of their positions. So
 * they depend on the file alone, and columns that were fetched at different times agree.
 */
public final class BucketSlice {
  static final int CHUNK_ROWS = CachedFile.MAX_SEGMENT_ROWS;

  private static final int MAX_CHUNK_STRING_BYTES = 16 << 20;

  /** Identifies a slice in all versions of its file. */
  public record Id(long fileId, Field key, int bucketCount, int bucket) {
    /** A task looks up thousands of keys, and the hash of a whole field is slow. */
    @Override
    public int hashCode() {
      return 31 * (31 * Long.hashCode(fileId) + key.id()) + bucket;
    }
  }

  /** The key of a part of a slice in the cache. */
  private interface PartKey<V> extends ByteBoundedCache.Key<V> {
    Id slice();

    @Override
    default boolean belongsToFile(LongPredicate isLive) {
      return isLive.test(slice().fileId());
    }
  }

  private record RowsKey(Id slice) implements PartKey<SliceRows> {
    @Override
    public Class<SliceRows> getValueClass() {
      return SliceRows.class;
    }

    @Override
    public long computeRetainedBytes(SliceRows rows) {
      return rows.getRetainedBytes();
    }
  }

  private record ColumnKey(Id slice, Field field) implements PartKey<Column> {
    @Override
    public int hashCode() {
      return 31 * slice.hashCode() + field.id();
    }

    @Override
    public Class<Column> getValueClass() {
      return Column.class;
    }

    @Override
    public long computeRetainedBytes(Column column) {
      return column.getRetainedBytes();
    }
  }

  /** {@link #CHUNK_ROWS} rows of a column. If {@code packed} is null, all are {@code constant}. */
  record Chunk(@Nullable PackedColumn packed, long constant) {}

  private record Column(List<Chunk> chunks) {
    long getRetainedBytes() {
      long byteCount = 0;
      for (Chunk chunk : chunks) {
        byteCount += chunk.packed() == null ? 0 : chunk.packed().getRetainedBytes();
      }
      return byteCount;
    }
  }

  private final ByteBoundedCache cache;
  private final Id id;
  private final List<Field> fields;
  private final int deletedCount;
  private final @Nullable Column[] columns;
  private @Nullable SliceRows rows;
  private @Nullable RoaringBitmap deletedRows;

  /**
   * Looks up {@code fields} of a slice.
   *
   * @param deletedCount the cardinality of the deletion vector of the file's committed version
   * @param addedPositions exactly the positions that this version deletes beyond some earlier one
   */
  public BucketSlice(
      ByteBoundedCache cache, Id id, List<Field> fields, int deletedCount, int[] addedPositions) {
    this.cache = cache;
    this.id = id;
    this.fields = fields;
    this.deletedCount = deletedCount;
    columns = new Column[fields.size()];
    Arrays.setAll(columns, index -> cache.find(new ColumnKey(id, fields.get(index))));
    rows = cache.find(new RowsKey(id));
    if (deletedCount == 0) {
      deletedRows = new RoaringBitmap();
    } else if (rows != null) {
      deletedRows = rows.findDeletedRows(deletedCount, addedPositions);
    }
  }

  /** Evicts the slices that divide their files into another number of buckets. */
  public static void retainBucketCount(ByteBoundedCache cache, int bucketCount) {
    cache.removeIf(
        key -> key instanceof PartKey<?> part && part.slice().bucketCount() != bucketCount);
  }

  public boolean isComplete() {
    return !needsRows() && !needsDeletedPositions();
  }

  public boolean needsRows() {
    return rows == null || Arrays.asList(columns).contains(null);
  }

  public boolean needsDeletedPositions() {
    return deletedRows == null;
  }

  public List<Field> listMissingFields() {
    List<Field> missing = new ArrayList<>();
    for (int index = 0; index < columns.length; index++) {
      if (columns[index] == null) {
        missing.add(fields.get(index));
      }
    }
    return missing;
  }

  /**
   * Adds the missing columns.
   *
   * @param pageFields the columns of {@code pages}: {@link Field#POSITION}, the missing fields and
   *     any others
   * @param pages all rows of the slice, in the order of their positions
   */
  public void addRows(List<Field> pageFields, List<byte[]> pages, boolean mayCache) {
    List<Batch> batches = pages.stream().map(BatchCodec::decode).toList();
    if (rows == null) {
      rows =
          new SliceRows(
              RoaringBitmap.bitmapOf(listPositions(batches, pageFields.indexOf(Field.POSITION))));
      if (mayCache) {
        cache.put(new RowsKey(id), rows);
      }
    }
    ColumnPacker packer = ColumnPacker.createTight();
    for (Field field : listMissingFields()) {
      Column column = packColumn(batches, pageFields.indexOf(field), field, packer);
      columns[fields.indexOf(field)] = column;
      if (mayCache) {
        cache.put(new ColumnKey(id, field), column);
      }
    }
  }

  /** Takes the slice's deleted rows, with their positions as the first column. It has its rows. */
  public void addDeletedPositions(List<byte[]> pages) {
    deletedRows =
        requireNonNull(rows)
            .addVersion(
                deletedCount, listPositions(pages.stream().map(BatchCodec::decode).toList(), 0));
  }

  private static int[] listPositions(List<Batch> batches, int columnIndex) {
    int[] positions = new int[batches.stream().mapToInt(Batch::rowCount).sum()];
    int count = 0;
    for (Batch batch : batches) {
      long[] values = ((LongColumn) batch.getColumn(columnIndex)).values();
      for (int row = 0; row < batch.rowCount(); row++) {
        positions[count++] = (int) values[row];
      }
    }
    return positions;
  }

  private static Column packColumn(
      List<Batch> batches, int columnIndex, Field field, ColumnPacker packer) {
    List<Chunk> chunks = new ArrayList<>();
    ColumnBuilder values = ColumnBuilder.createKeepingDictionaries(field.type());
    for (Batch batch : batches) {
      for (int start = 0, count; start < batch.rowCount(); start += count) {
        count = Math.min(batch.rowCount() - start, CHUNK_ROWS - values.getRowCount());
        values.appendRange(batch.getColumn(columnIndex), start, count);
        if (values.getStringBytes() > MAX_CHUNK_STRING_BYTES) {
          throw WharfException.format(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a bucket slice of column \"%s\" exceeds %d bytes",
              field.name(),
              MAX_CHUNK_STRING_BYTES);
        }
        if (values.getRowCount() == CHUNK_ROWS) {
          chunks.add(packChunk(values, packer));
          values = ColumnBuilder.createKeepingDictionaries(field.type());
        }
      }
    }
    if (values.getRowCount() > 0) {
      chunks.add(packChunk(values, packer));
    }
    return new Column(List.copyOf(chunks));
  }

  private static Chunk packChunk(ColumnBuilder values, ColumnPacker packer) {
    ColumnVector column = values.getView();
    int rowCount = values.getRowCount();
    return column instanceof LongColumn longs
            && longs.nulls() == null
            && Arrays.equals(longs.values(), 0, rowCount - 1, longs.values(), 1, rowCount)
        ? new Chunk(null, longs.values()[0])
        : new Chunk(packer.pack(column, rowCount), 0);
  }

  int getRowCount() {
    return requireNonNull(rows).getRowCount();
  }

  RoaringBitmap getDeletedRows() {
    return requireNonNull(deletedRows);
  }

  Chunk getChunk(int fieldIndex, int chunkIndex) {
    return requireNonNull(columns[fieldIndex]).chunks().get(chunkIndex);
  }

  /** Returns what the complete slice weighs in the cache. */
  public long getRetainedBytes() {
    long byteCount =
        requireNonNull(rows).getRetainedBytes()
            + (1L + columns.length) * ByteBoundedCache.ENTRY_OVERHEAD_BYTES;
    for (Column column : columns) {
      byteCount += requireNonNull(column).getRetainedBytes();
    }
    return byteCount;
  }
}
