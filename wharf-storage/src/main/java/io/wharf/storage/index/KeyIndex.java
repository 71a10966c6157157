package io.wharf.storage.index;

import io.wharf.storage.RangeReader;
import io.wharf.storage.file.DataFile;
import io.wharf.type.Type;
import io.wharf.type.Value;
import io.wharf.vector.ColumnBuilder;
import io.wharf.vector.Hashing;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Probes the key index of one column of a data file, with two small range reads for each key and
 * none to open it. Immutable and thread-safe.
 *
 * <p>Invariant: a probe finds every row of its key or fails, since each bucket has a checksum. A
 * privacy delete depends on that.
 */
public final class KeyIndex {
  private final RangeReader input;
  private final int fieldId;
  private final IndexLayout layout;
  private final long sectionOffset;

  /** {@code input} is the index object, stored or loaded; {@code fieldId} is an indexed field. */
  public KeyIndex(RangeReader input, DataFile file, int fieldId) {
    int section = file.indexedFieldIds().indexOf(fieldId);
    if (section < 0) {
      throw new IllegalArgumentException(file.objectName() + " has no index on field " + fieldId);
    }
    this.input = input;
    this.fieldId = fieldId;
    layout = IndexLayout.of(file.rowCount());
    sectionOffset = IndexHeader.BYTES + section * layout.getSectionBytes();
  }

  /** Returns the size of the index object of {@code file}. */
  public static long computeByteSize(DataFile file) {
    return IndexHeader.BYTES
        + file.indexedFieldIds().size() * IndexLayout.of(file.rowCount()).getSectionBytes();
  }

  /** Returns the key of a non-null value, which equals {@code Hashing.reduceValue}. */
  public static long toKey(Type type, Value value) {
    if (value instanceof Value.LongValue(long number)) {
      return number;
    }
    ColumnBuilder column = new ColumnBuilder(type);
    column.appendValue(value);
    return Hashing.reduceValue(type, column.getView(), 0);
  }

  /** Adds to {@code positions} every row that has {@code key}, and possibly a few others. */
  public void addCandidates(long key, RoaringBitmap positions) {
    long hash = Hashing.mix(key);
    ByteBuffer entries = readBucket(layout.getBucket(hash));
    long fingerprint = layout.getFingerprint(hash);
    long positionMask = (1L << layout.positionBits()) - 1;
    while (entries.hasRemaining()) {
      long entry = Integer.toUnsignedLong(entries.getInt());
      if (layout.entryBytes() > Integer.BYTES) {
        entry |= Byte.toUnsignedLong(entries.get()) << Integer.SIZE;
      }
      if (entry >>> layout.positionBits() == fingerprint) {
        positions.add((int) (entry & positionMask));
      }
    }
  }

  /** Throws unless every bucket matches its checksum. */
  public void verifyBuckets() {
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      readBucket(bucket);
    }
  }

  private ByteBuffer readBucket(int bucket) {
    try {
      ByteBuffer slot =
          IndexHeader.readRange(
              input,
              sectionOffset + (long) bucket * IndexLayout.SLOT_BYTES,
              IndexLayout.BUCKET_DESCRIPTION_BYTES);
      int start = slot.getInt();
      int checksum = slot.getInt();
      int end = slot.getInt();
      if (start >= 0 && start <= end && end <= layout.rowCount()) {
        int length = (end - start) * layout.entryBytes();
        ByteBuffer entries =
            IndexHeader.readRange(
                input,
                sectionOffset + layout.getDirectoryBytes() + (long) start * layout.entryBytes(),
                length);
        if (layout.computeChecksum(fieldId, bucket, entries) == checksum) {
          return entries;
        }
      }
      throw IndexLayout.HEADER.diagnoseFailure(
          input, "bucket " + bucket + " does not match its checksum");
    } catch (EOFException _) {
      throw IndexLayout.HEADER.diagnoseFailure(input, "it is truncated");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
