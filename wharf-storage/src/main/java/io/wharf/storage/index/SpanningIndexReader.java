package io.wharf.storage.index;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.storage.ObjectStore;
import io.wharf.storage.RangeReader;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.function.Function;

/**
 * Reads the entries of a range of hashes, with two range reads for each part that it overlaps.
 * Immutable and thread-safe.
 *
 * <p>Invariant: a read visits every entry of its range or fails, since each bucket has a checksum.
 */
public final class SpanningIndexReader {
  /** Receives entries in order. */
  public interface EntryVisitor {
    void visit(long hash, int fileOrdinal);
  }

  private final Function<SpanningIndex.Part, RangeReader> partOpener;
  private final SpanningIndex index;

  public SpanningIndexReader(ObjectStore store, SpanningIndex index) {
    this(part -> RangeReader.of(store, part.objectName(), part.byteSize()), index);
  }

  public SpanningIndexReader(
      Function<SpanningIndex.Part, RangeReader> partOpener, SpanningIndex index) {
    this.partOpener = partOpener;
    this.index = index;
  }

  /** Visits the entries whose hashes are in [firstHash, endHash). */
  public void readEntries(long firstHash, long endHash, EntryVisitor visitor) throws IOException {
    for (long hash = firstHash; hash < endHash; ) {
      int partIndex = (int) (index.getBucket(hash) / index.getBucketsPerPart());
      long partEndHash = Math.min(endHash, index.getFirstHash(partIndex + 1));
      SpanningIndex.Part part = index.parts().get(partIndex);
      RangeReader input = partOpener.apply(part);
      try {
        readPart(input, hash, partEndHash, visitor);
      } catch (EOFException _) {
        throw SpanningIndex.HEADER.diagnoseFailure(input, "it is truncated");
      } catch (NoSuchFileException e) {
        throw new WharfException(
            SqlState.UNDEFINED_FILE,
            "key index \"%s\" is missing from the store".formatted(part.objectName()),
            e);
      }
      hash = partEndHash;
    }
  }

  private void readPart(RangeReader input, long firstHash, long endHash, EntryVisitor visitor)
      throws IOException {
    long firstBucket = index.getBucket(firstHash);
    int bucketCount = (int) (index.getBucket(endHash - 1) + 1 - firstBucket);
    ByteBuffer slots =
        IndexHeader.readRange(
            input,
            IndexHeader.BYTES + firstBucket % index.getBucketsPerPart() * SpanningIndex.SLOT_BYTES,
            bucketCount * SpanningIndex.SLOT_BYTES + Integer.BYTES);
    int firstOffset = slots.getInt();
    int endOffset = slots.getInt(bucketCount * SpanningIndex.SLOT_BYTES);
    if (firstOffset < 0
        || firstOffset > endOffset
        || endOffset > input.getSize() - index.getEntriesOffset()) {
      throw SpanningIndex.HEADER.diagnoseFailure(input, "its directory is invalid");
    }
    byte[] entries =
        IndexHeader.readRange(
                input, (long) index.getEntriesOffset() + firstOffset, endOffset - firstOffset)
            .array();
    int start = 0;
    for (long bucket = firstBucket; slots.hasRemaining(); bucket++) {
      int checksum = slots.getInt();
      int end = slots.getInt() - firstOffset;
      if (end < start
          || end > entries.length
          || index.computeChecksum(bucket, entries, start, end) != checksum) {
        throw SpanningIndex.HEADER.diagnoseFailure(
            input, "bucket " + bucket + " does not match its checksum");
      }
      decodeBucket(bucket, entries, start, end, firstHash, endHash, visitor);
      start = end;
    }
  }

  private void decodeBucket(
      long bucket,
      byte[] entries,
      int start,
      int end,
      long firstHash,
      long endHash,
      EntryVisitor visitor) {
    int ordinalBits = index.getOrdinalBits();
    long entry = index.getFirstEntry(bucket);
    int shift = 0;
    for (int offset = start; offset < end; offset++) {
      entry += (entries[offset] & 0x7FL) << shift;
      shift = entries[offset] < 0 ? shift + 7 : 0;
      long hash = entry >>> ordinalBits;
      if (shift == 0 && hash >= firstHash && hash < endHash) {
        visitor.visit(hash, (int) (entry - (hash << ordinalBits)));
      }
    }
  }
}
