package io.wharf.protocol.task;

import io.wharf.storage.file.DeletionVector;
import io.wharf.storage.file.DeletionVectorReference;
import io.wharf.storage.file.FileVersion;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * The files of one scan of one task, each named in 16 bytes. The node requests with {@link
 * FetchFiles} the versions that it neither has cached nor finds here.
 *
 * @param versionTags for each of {@code fileIds}, its {@link #computeVersionTag}
 * @param newFiles by index in {@code fileIds}, descriptors that the node may lack, and all that are
 *     not committed
 * @param newDeletionVectors by file id, the deletion vectors that the node may lack, of files that
 *     it knows
 * @param addedPositions for other such files, at least the deleted positions that the node's
 *     version lacks. Each is the low half of an element whose high half is the file's index.
 */
public record FileList(
    long[] fileIds,
    long[] versionTags,
    Map<Integer, FileDescriptor> newFiles,
    Map<Long, DeletionVector> newDeletionVectors,
    long[] addedPositions) {
  public static final FileList EMPTY =
      new FileList(new long[0], new long[0], Map.of(), Map.of(), new long[0]);

  /** More positions take more bytes than the file's descriptor. */
  private static final int MAX_ENCODED_POSITIONS_PER_FILE = 64;

  /** Returns {@link #addedPositions} for those of the files at {@code indexes} that have few. */
  public static long[] encodeInlinePositions(List<FileVersion> files, int[] indexes) {
    LongStream.Builder positions = LongStream.builder();
    for (int index : indexes) {
      DeletionVector deleted = files.get(index).deleted();
      if (deleted.getInlineCardinality() <= MAX_ENCODED_POSITIONS_PER_FILE) {
        for (int position : deleted.listAddedPositions(DeletionVector.EMPTY)) {
          positions.add((long) index << 32 | position);
        }
      }
    }
    return positions.build().toArray();
  }

  public FileList withAddedPositions(long[] positions) {
    return new FileList(fileIds, versionTags, newFiles, newDeletionVectors, positions);
  }

  public static int getCardinality(long versionTag) {
    return (int) (versionTag >>> 32);
  }

  public static boolean haveSameVectors(long versionTag, long otherTag) {
    return (int) versionTag == (int) otherTag;
  }

  /** Returns the file's index of element {@code offset} of {@link #addedPositions}. */
  public int getChangedFileIndex(int offset) {
    return (int) (addedPositions[offset] >>> 32);
  }

  /**
   * Returns the end of the elements of {@link #addedPositions} that share a file with {@code
   * start}.
   */
  public int findEndOfChangedFile(int start) {
    int end = start + 1;
    while (end < addedPositions.length && getChangedFileIndex(end) == getChangedFileIndex(start)) {
      end++;
    }
    return end;
  }

  /** Identifies a committed version of one file, whose descriptor changes when it is verified. */
  public static long computeVersionTag(FileVersion version) {
    return computeVersionTag(version.deleted()) ^ (version.file().hasTrustedStatistics() ? 0 : 1);
  }

  /** Identifies a committed deletion vector of one file, and the objects that store it. */
  public static long computeVersionTag(DeletionVector deleted) {
    List<DeletionVectorReference> vectors = deleted.storedVectors();
    return ((long) deleted.cardinality() << 32)
        | (vectors.isEmpty() ? 0 : Integer.toUnsignedLong(vectors.hashCode()));
  }
}
