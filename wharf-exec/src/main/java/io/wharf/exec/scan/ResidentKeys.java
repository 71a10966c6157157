package io.wharf.exec.scan;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.wharf.memory.HeapGuard;
import io.wharf.statistics.Domain;
import io.wharf.type.Value;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keys in one array. */
final class ResidentKeys implements SortedKeys {
  private static final int MERGE_BLOCK_LENGTH = 128;

  private final long[] keys;
  private volatile @Nullable LongLookup lookup;

  /** Takes ownership of {@code keys}, which are distinct and ascending. */
  ResidentKeys(long[] keys) {
    this.keys = keys;
  }

  @Override
  public long getCount() {
    return keys.length;
  }

  @Override
  public List<Domain.Range> listRanges(int maxRangeCount) {
    List<Domain.Range> ranges = new ArrayList<>();
    int stride = Math.ceilDiv(keys.length, maxRangeCount);
    for (int i = 0; i < keys.length; i += stride) {
      ranges.add(
          Domain.Range.between(
              Value.of(keys[i]), Value.of(keys[Math.min(keys.length, i + stride) - 1])));
    }
    return ranges;
  }

  @Override
  public boolean mayContainBetween(long low, long high) {
    int index = findFirstAtLeast(keys, low);
    return index < keys.length && keys[index] <= high;
  }

  @Override
  public int selectContained(long[] values, int count, int[] selectedRows, boolean exact) {
    LongLookup current = lookup;
    return (current != null ? current : buildLookup()).selectContained(values, count, selectedRows);
  }

  @Override
  public long[] toArray() {
    return keys;
  }

  /** The first probe builds the lookup, because most sets are only forwarded. */
  private synchronized LongLookup buildLookup() {
    LongLookup result = lookup;
    if (result == null) {
      result = LongLookup.create(keys);
      lookup = result;
    }
    return result;
  }

  /**
   * Returns the index of the first of the distinct, ascending {@code keys} at or above {@code low}.
   */
  static int findFirstAtLeast(long[] keys, long low) {
    int index = Arrays.binarySearch(keys, low);
    return index < 0 ? ~index : index;
  }

  /** Returns the distinct keys of two ascending arrays. */
  static long[] mergeKeys(long[] left, long[] right) {
    HeapGuard.requireSpace((long) Long.BYTES * (left.length + right.length));
    long[] merged = new long[left.length + right.length];
    int leftIndex = 0;
    int rightIndex = 0;
    int count = 0;
    while (leftIndex < left.length && rightIndex < right.length) {
      // The keys of a clustered column alternate in long runs, which are copied whole.
      int length =
          Math.min(
              MERGE_BLOCK_LENGTH, Math.min(left.length - leftIndex, right.length - rightIndex));
      if (left[leftIndex + length - 1] < right[rightIndex]) {
        System.arraycopy(left, leftIndex, merged, count, length);
        leftIndex += length;
      } else if (right[rightIndex + length - 1] < left[leftIndex]) {
        System.arraycopy(right, rightIndex, merged, count, length);
        rightIndex += length;
      } else {
        for (int i = 0; i < length; i++) {
          long leftKey = left[leftIndex];
          long rightKey = right[rightIndex];
          merged[count + i] = Math.min(leftKey, rightKey);
          leftIndex += leftKey <= rightKey ? 1 : 0;
          rightIndex += rightKey <= leftKey ? 1 : 0;
        }
      }
      count += length;
    }
    System.arraycopy(left, leftIndex, merged, count, left.length - leftIndex);
    count += left.length - leftIndex;
    System.arraycopy(right, rightIndex, merged, count, right.length - rightIndex);
    count += right.length - rightIndex;
    return count == merged.length ? merged : Arrays.copyOf(merged, count);
  }

  /** Writes each of {@code keys[start, end)} as its difference from the previous one, or from 0. */
  static void writeDeltas(CodedOutputStream output, long[] keys, int start, int end)
      throws IOException {
    long previous = 0;
    for (int i = start; i < end; i++) {
      output.writeUInt64NoTag(keys[i] - previous);
      previous = keys[i];
    }
  }

  /** Reads what {@link #writeDeltas} wrote into {@code keys[start, end)}. */
  static void readDeltas(CodedInputStream input, long[] keys, int start, int end)
      throws IOException {
    long previous = 0;
    for (int i = start; i < end; i++) {
      previous += input.readUInt64();
      keys[i] = previous;
    }
  }
}
