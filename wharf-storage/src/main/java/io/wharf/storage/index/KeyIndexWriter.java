package io.wharf.storage.index;

import io.wharf.schema.Field;
import io.wharf.tuning.FastPath;
import io.wharf.type.Type;
import io.wharf.vector.Batch;
import io.wharf.vector.ColumnVector;
import io.wharf.vector.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Builds the key index of one data file, by a counting sort on hash buckets. Not thread-safe. */
public final class KeyIndexWriter {
  /** Files with fewer rows get no index, since scanning the column is as cheap. */
  public static final int MIN_ROW_COUNT = (int) FastPath.KEY_INDEX.getDefaultThreshold();

  /** Files with more rows get no index, since its entries would not fit in an array. */
  private static final int MAX_ROW_COUNT = 1 << 28;

  private final List<Field> fields;
  private final long[][] hashes;
  private final BitSet[] nullRows;
  private int rowCount;

  /** The order of {@code fields} is that of {@code DataFile.indexedFieldIds}. */
  public KeyIndexWriter(List<Field> fields) {
    this.fields = fields;
    hashes = new long[fields.size()][0];
    nullRows = new BitSet[fields.size()];
    Arrays.setAll(nullRows, _ -> new BitSet());
  }

  /** Appends the file's next rows, with one column for each indexed field. */
  public void append(Batch batch) {
    int newRowCount = Math.addExact(rowCount, batch.rowCount());
    for (int i = 0; i < hashes.length && newRowCount <= MAX_ROW_COUNT; i++) {
      reserveRows(i, newRowCount);
      Type type = fields.get(i).type();
      ColumnVector column = batch.getColumn(i);
      for (int row = 0; row < batch.rowCount(); row++) {
        hashes[i][rowCount + row] = Hashing.mix(Hashing.reduceValue(type, column, row));
      }
      boolean[] nulls = column.nulls();
      for (int row = 0; nulls != null && row < batch.rowCount(); row++) {
        if (nulls[row]) {
          nullRows[i].set(rowCount + row);
        }
      }
    }
    rowCount = newRowCount;
  }

  /** Appends the rows of {@code other}, which has the same fields. */
  public void appendAll(KeyIndexWriter other) {
    int newRowCount = Math.addExact(rowCount, other.rowCount);
    for (int i = 0; i < hashes.length && newRowCount <= MAX_ROW_COUNT; i++) {
      reserveRows(i, newRowCount);
      System.arraycopy(other.hashes[i], 0, hashes[i], rowCount, other.rowCount);
      other.nullRows[i].stream().map(row -> rowCount + row).forEach(nullRows[i]::set);
    }
    rowCount = newRowCount;
  }

  private void reserveRows(int fieldIndex, int capacity) {
    long[] current = hashes[fieldIndex];
    if (current.length < capacity) {
      hashes[fieldIndex] = Arrays.copyOf(current, Math.max(capacity, 2 * current.length));
    }
  }

  public long getRetainedBytes() {
    return hashes.length == 0 ? 0 : 8L * hashes.length * hashes[0].length;
  }

  /** Returns the object's parts, or none if the file gets no index. */
  public List<ByteBuffer> finish() {
    if (fields.isEmpty() || rowCount > MAX_ROW_COUNT || !FastPath.KEY_INDEX.tryUse(rowCount)) {
      return List.of();
    }
    List<ByteBuffer> parts = new ArrayList<>();
    parts.add(IndexLayout.HEADER.encode());
    for (int i = 0; i < hashes.length; i++) {
      parts.addAll(buildSection(fields.get(i).id(), hashes[i], nullRows[i]));
    }
    return parts;
  }

  private List<ByteBuffer> buildSection(int fieldId, long[] rowHashes, BitSet nulls) {
    IndexLayout layout = IndexLayout.of(rowCount);
    int[] cursors = new int[layout.getBucketCount() + 1];
    for (int row = 0; row < rowCount; row++) {
      cursors[layout.getBucket(rowHashes[row]) + 1] += nulls.get(row) ? 0 : 1;
    }
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      cursors[bucket + 1] += cursors[bucket];
    }
    int entryBytes = layout.entryBytes();
    ByteBuffer entries = allocate(rowCount * entryBytes);
    for (int row = 0; row < rowCount; row++) {
      if (!nulls.get(row)) {
        long entry = (layout.getFingerprint(rowHashes[row]) << layout.positionBits()) | row;
        int offset = cursors[layout.getBucket(rowHashes[row])]++ * entryBytes;
        entries.putInt(offset, (int) entry);
        if (entryBytes > Integer.BYTES) {
          entries.put(offset + Integer.BYTES, (byte) (entry >>> Integer.SIZE));
        }
      }
    }
    // Each cursor is now the end of its bucket.
    ByteBuffer directory = allocate(layout.getDirectoryBytes());
    int start = 0;
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      int length = (cursors[bucket] - start) * entryBytes;
      directory
          .putInt(start)
          .putInt(
              layout.computeChecksum(fieldId, bucket, entries.slice(start * entryBytes, length)));
      start = cursors[bucket];
    }
    return List.of(directory.putInt(start).flip(), entries);
  }

  private static ByteBuffer allocate(int capacity) {
    return ByteBuffer.allocate(capacity).order(ByteOrder.LITTLE_ENDIAN);
  }
}
