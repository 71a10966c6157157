package io.wharf.vector;

import java.util.Arrays;

/**
 * An immutable, non-empty list of non-null byte strings, not necessarily distinct, sorted or all in
 * use. Consumers may remember per-entry results by the dictionary's identity.
 */
public final class Dictionary {
  private final byte[] data;
  private final int[] offsets;
  private final int size;

  /** Negative until it is first needed. Racing threads compute equal values. */
  private int maxEntryLength = -1;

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
