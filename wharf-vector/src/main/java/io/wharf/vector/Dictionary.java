package io.wharf.vector;

import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, non-empty list of non-null byte strings, not necessarily distinct, sorted or all in
 * use. Consumers may remember per-entry results by the dictionary's identity.
 */
public final class Dictionary {
  private static final int MAX_HASHED_SIZE = 1 << 16;

  private final byte[] data;
  private final int[] offsets;
  private final int size;

  /** Negative until it is first needed. Racing threads compute equal values. */
  private int maxEntryLength = -1;

  // What is derived from the entries is referenced weakly, because no cache counts its memory.
  private volatile @Nullable WeakReference<long[]> entryHashes;
  private volatile @Nullable WeakReference<int[]> entryRanks;

  /** The rows that were hashed without {@code entryHashes}. Races lose some. */
  private int hashedRowCount;

  /** Null until it is first needed. */
  private volatile @Nullable Boolean hasDistinctEntries;

  /** Takes ownership of the arrays. Entry i is {@code data[offsets[i], offsets[i + 1])}. */
  public Dictionary(byte[] data, int[] offsets, int size) {
    this.data = data;
    this.offsets = offsets;
    this.size = size;
  }

  public static Dictionary of(byte[] entry) {
    return new Dictionary(entry, new int[] {0, entry.length}, 1);
  }

  public byte[] getData() {
    return data;
  }

  public int[] getOffsets() {
    return offsets;
  }

  public int getSize() {
    return size;
  }

  public long getRetainedBytes() {
    return data.length + 4L * offsets.length;
  }

  /** Returns the entries as a column of {@link #getSize} rows. */
  public FlatBytesColumn toColumn() {
    return new FlatBytesColumn(data, offsets, Arrays.copyOfRange(offsets, 1, size + 1), null);
  }

  /** Returns true only if equal strings have equal codes. */
  public boolean hasDistinctEntries() {
    Boolean result = hasDistinctEntries;
    if (size > MAX_HASHED_SIZE) {
      return false;
    }
    if (result == null) {
      long[] hashes = hashEntries();
      Arrays.sort(hashes);
      result = IntStream.range(1, size).allMatch(index -> hashes[index - 1] != hashes[index]);
      hasDistinctEntries = result;
    }
    return result;
  }

  /** Returns a number for each code. The numbers compare like the bytes of the entries. */
  public int[] getEntryRanks() {
    WeakReference<int[]> reference = entryRanks;
    int[] ranks = reference == null ? null : reference.get();
    if (ranks == null) {
      int[] codes = sortCodes();
      ranks = new int[size];
      for (int i = 1; i < size; i++) {
        ranks[codes[i]] = compareEntries(codes[i - 1], codes[i]) == 0 ? ranks[codes[i - 1]] : i;
      }
      entryRanks = new WeakReference<>(ranks);
    }
    return ranks;
  }

  /** Returns the codes in the order of their entries' bytes. */
  public int[] sortCodes() {
    return IntStream.range(0, size)
        .boxed()
        .sorted(this::compareEntries)
        .mapToInt(Integer::intValue)
        .toArray();
  }

  private int compareEntries(int left, int right) {
    return Arrays.compareUnsigned(
        data, offsets[left], offsets[left + 1], data, offsets[right], offsets[right + 1]);
  }

  /**
   * Returns {@link Hashing#foldBytes} of each entry, or null if hashing {@code rowCount} more rows
   * one by one is still cheaper.
   */
  long @Nullable [] findEntryHashes(int rowCount) {
    WeakReference<long[]> reference = entryHashes;
    long[] hashes = reference == null ? null : reference.get();
    if (hashes == null && size <= MAX_HASHED_SIZE) {
      hashedRowCount += rowCount;
      if (hashedRowCount >= 2 * size) {
        hashedRowCount = 0;
        hashes = hashEntries();
        entryHashes = new WeakReference<>(hashes);
      }
    }
    return hashes;
  }

  private long[] hashEntries() {
    long[] hashes = new long[size];
    for (int code = 0; code < size; code++) {
      hashes[code] = Hashing.foldBytes(data, offsets[code], offsets[code + 1]);
    }
    return hashes;
  }

  int getMaxEntryLength() {
    int length = maxEntryLength;
    if (length < 0) {
      for (int code = 0; code < size; code++) {
        length = Math.max(length, offsets[code + 1] - offsets[code]);
      }
      maxEntryLength = length;
    }
    return length;
  }
}
