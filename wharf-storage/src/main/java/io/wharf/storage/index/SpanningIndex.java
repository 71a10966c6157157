package io.wharf.storage.index;

import io.wharf.vector.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Describes an immutable index from key hashes to the data files that hold them. docs/format.md
 * specifies its objects.
 *
 * <p>Invariant: it has an entry for each non-null value of {@code fieldIds} in each row of {@code
 * fileIds} that was live when it was built. Deleted sets only grow, so a file without an entry for
 * a key has no live row with that key in any later snapshot.
 *
 * @param id a random positive number
 * @param fileIds sorted; an entry names a file by its ordinal here
 * @param readSequence no entry is for a row that was deleted by this sequence
 * @param partBits the number of leading hash bits that select a part
 * @param bucketBits the number of leading hash bits that select a bucket, at least {@code partBits}
 * @param parts in hash order; empty while they are being written
 */
public record SpanningIndex(
    long id,
    List<Integer> fieldIds,
    long[] fileIds,
    long readSequence,
    long createdMillis,
    int partBits,
    int bucketBits,
    List<Part> parts) {
  /** Among 2 trillion entries, a key has about two false candidates. */
  public static final int HASH_BITS = 40;

  public static final long HASH_LIMIT = 1L << HASH_BITS;

  static final IndexHeader HEADER = new IndexHeader(0x58505357, 1);

  /** A bucket's offset and its checksum. */
  static final int SLOT_BYTES = 8;

  private static final int MAX_AVERAGE_BUCKET_ENTRIES = 512;

  /** One object, with the entries of a range of hashes. */
  public record Part(String objectName, long byteSize, long entryCount) {}

  /** Describes an index without parts, each of which will have about {@code partEntryCount}. */
  public static SpanningIndex plan(
      long id,
      List<Integer> fieldIds,
      long[] fileIds,
      long readSequence,
      long createdMillis,
      long entryCount,
      long partEntryCount) {
    int partBits = countBits(Math.ceilDiv(entryCount, partEntryCount));
    int bucketBits = countBits(Math.ceilDiv(entryCount, MAX_AVERAGE_BUCKET_ENTRIES));
    return new SpanningIndex(
        id,
        fieldIds,
        fileIds,
        readSequence,
        createdMillis,
        partBits,
        Math.max(partBits, bucketBits),
        List.of());
  }

  /** Returns the hash of a field's {@link KeyIndex#toKey key}. */
  public static long hashKey(int fieldId, long key) {
    return Hashing.mix(key + Hashing.mix(fieldId)) >>> (Long.SIZE - HASH_BITS);
  }

  /** Returns the least number of bits that distinguishes {@code valueCount} values. */
  public static int countBits(long valueCount) {
    return Long.SIZE - Long.numberOfLeadingZeros(Math.max(1, valueCount) - 1);
  }

  public SpanningIndex withParts(List<Part> writtenParts) {
    return new SpanningIndex(
        id, fieldIds, fileIds, readSequence, createdMillis, partBits, bucketBits, writtenParts);
  }

  public long getEntryCount() {
    return parts.stream().mapToLong(Part::entryCount).sum();
  }

  /** Returns the least hash of a part, or {@link #HASH_LIMIT} for the part count. */
  public long getFirstHash(int partIndex) {
    return (long) partIndex << (HASH_BITS - partBits);
  }

  /** Returns an entry, which orders by hash and then by file. */
  public long createEntry(long hash, int fileOrdinal) {
    return hash << getOrdinalBits() | fileOrdinal;
  }

  int getOrdinalBits() {
    return countBits(fileIds.length);
  }

  int getBucketsPerPart() {
    return 1 << (bucketBits - partBits);
  }

  /** Returns the offset in each part of its first bucket's entries. */
  public int getEntriesOffset() {
    return IndexHeader.BYTES + getBucketsPerPart() * SLOT_BYTES + Integer.BYTES;
  }

  long getBucket(long hash) {
    return hash >>> (HASH_BITS - bucketBits);
  }

  /** Returns the least entry that {@code bucket} can hold. */
  long getFirstEntry(long bucket) {
    return createEntry(bucket << (HASH_BITS - bucketBits), 0);
  }

  /** The checksum also covers what the reader assumed, so a part of another index fails it. */
  int computeChecksum(long bucket, byte[] entries, int start, int end) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(3 * Integer.BYTES + 2 * Long.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(HEADER.formatVersion())
            .putInt(fileIds.length)
            .putInt(bucketBits)
            .putLong(id)
            .putLong(bucket)
            .array());
    checksum.update(entries, start, end - start);
    return (int) checksum.getValue();
  }
}
