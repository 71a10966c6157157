package io.wharf.storage.parquet;

import io.wharf.vector.Hashing;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Assigns consecutive codes to distinct byte strings. Each string has a key of two words: its own
 * bytes if they fit, so that short strings are hashed and compared without a loop, or else its
 * hash.
 */
final class StringInterner {
  private static final int KEY_BYTES = 2 * Long.BYTES;

  /** Element i keeps the first i bytes of a little-endian word. */
  private static final long[] BYTE_MASKS =
      LongStream.rangeClosed(0, Long.BYTES).map(i -> i == 0 ? 0 : -1L >>> (64 - 8 * i)).toArray();

  private final StringList entries = new StringList();
  private long[] keys = {};

  /** An open-addressing table of codes plus 1, at most a quarter full. */
  private int[] slots = new int[4];

  StringList getEntries() {
    return entries;
  }

  /** Returns the code of {@code data[start, end)}, which it adds if necessary. */
  int intern(byte[] data, int start, int end) {
    int length = end - start;
    if (length > KEY_BYTES) {
      return intern(data, start, end, Hashing.hashBytes(data, start, end), 0);
    }
    if (start > data.length - KEY_BYTES) {
      return intern(Arrays.copyOfRange(data, start, start + KEY_BYTES), 0, length);
    }
    int firstLength = Math.min(length, Long.BYTES);
    long first = ByteArrays.getLong(data, start) & BYTE_MASKS[firstLength];
    long second = ByteArrays.getLong(data, start + Long.BYTES) & BYTE_MASKS[length - firstLength];
    return intern(data, start, end, first, second);
  }

  private int intern(byte[] data, int start, int end, long first, long second) {
    int slot = computeSlot(first, second);
    for (; slots[slot] != 0; slot = (slot + 1) & (slots.length - 1)) {
      int code = slots[slot] - 1;
      int entryStart = entries.getStart(code);
      int entryEnd = entries.getEnd(code);
      if (keys[2 * code] == first
          && keys[2 * code + 1] == second
          && entryEnd - entryStart == end - start
          && (end - start <= KEY_BYTES
              || Arrays.equals(data, start, end, entries.getData(), entryStart, entryEnd))) {
        return code;
      }
    }
    entries.add(data, start, end);
    return addKey(slot, first, second);
  }

  private int addKey(int slot, long first, long second) {
    int code = entries.getSize() - 1;
    keys = ByteArrays.grow(keys, 2 * code + 2);
    keys[2 * code] = first;
    keys[2 * code + 1] = second;
    slots[slot] = code + 1;
    if (4 * entries.getSize() > slots.length) {
      rehash(4 * slots.length);
    }
    return code;
  }

  private void rehash(int slotCount) {
    slots = new int[slotCount];
    for (int code = 0; code < entries.getSize(); code++) {
      int slot = computeSlot(keys[2 * code], keys[2 * code + 1]);
      while (slots[slot] != 0) {
        slot = (slot + 1) & (slotCount - 1);
      }
      slots[slot] = code + 1;
    }
  }

  private int computeSlot(long first, long second) {
    return (int) Hashing.mix(first + Hashing.mix(second)) & (slots.length - 1);
  }

  void clear() {
    entries.clear();
    Arrays.fill(slots, 0);
  }

  long getRetainedBytes() {
    return entries.getRetainedBytes() + 8L * keys.length + 4L * slots.length;
  }
}
