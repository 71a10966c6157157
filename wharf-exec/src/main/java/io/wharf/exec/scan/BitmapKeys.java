package io.wharf.exec.scan;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.wharf.memory.HeapGuard;
import io.wharf.statistics.Domain;
import io.wharf.tuning.FastPath;
import io.wharf.type.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.BatchIterator;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RoaringBitmapWriter;

/**
 * Many keys in [0, 2^31), as a compressed bitmap. A query waits while one thread unites, encodes
 * and decodes its keys, and in this form those steps copy blocks instead of visiting each key.
 */
final class BitmapKeys implements SortedKeys {

  private final RoaringBitmap bitmap;
  private final long count;

  /** Built by the first probe, because most sets are only forwarded. */
  private volatile @Nullable LongLookup lookup;

  /** Takes ownership of {@code bitmap}, which is not empty. */
  BitmapKeys(RoaringBitmap bitmap) {
    this.bitmap = bitmap;
    count = bitmap.getLongCardinality();
  }

  /** Returns {@code keys} as a bitmap if they are many and within its range, and else unchanged. */
  static SortedKeys convertIfLarge(SortedKeys keys) {
    RoaringBitmap bitmap =
        FastPath.BITMAP_KEY_SET.admits(keys.getCount()) ? findBitmap(keys) : null;
    if (bitmap == null) {
      return keys;
    }
    FastPath.BITMAP_KEY_SET.recordUse();
    return new BitmapKeys(bitmap);
  }

  /**
   * Returns the union of two nonempty sets, or null unless one is a bitmap and the other can be.
   */
  static @Nullable BitmapKeys tryUnite(SortedKeys left, SortedKeys right) {
    if (!(left instanceof BitmapKeys || right instanceof BitmapKeys)) {
      return null;
    }
    RoaringBitmap leftBits = findBitmap(left);
    RoaringBitmap rightBits = findBitmap(right);
    return leftBits == null || rightBits == null
        ? null
        : new BitmapKeys(RoaringBitmap.or(leftBits, rightBits));
  }

  private static @Nullable RoaringBitmap findBitmap(SortedKeys keys) {
    if (keys instanceof BitmapKeys converted) {
      return converted.bitmap;
    }
    long[] values = keys.toArray();
    if (values[0] < 0 || values[values.length - 1] > Integer.MAX_VALUE) {
      return null;
    }
    RoaringBitmapWriter<RoaringBitmap> writer = RoaringBitmapWriter.writer().get();
    for (long value : values) {
      writer.add((int) value);
    }
    return writer.get();
  }

  static BitmapKeys read(CodedInputStream input) throws IOException {
    RoaringBitmap bitmap = new RoaringBitmap();
    bitmap.deserialize(input.readByteBuffer());
    return new BitmapKeys(bitmap);
  }

  void write(CodedOutputStream output) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(buffer);
    output.writeByteArrayNoTag(buffer.array());
  }

  @Override
  public long getCount() {
    return count;
  }

  @Override
  public List<Domain.Range> listRanges(int maxRangeCount) {
    List<Domain.Range> ranges = new ArrayList<>();
    int[] keys = new int[(int) Math.ceilDiv(count, maxRangeCount)];
    for (BatchIterator iterator = bitmap.getBatchIterator(); iterator.hasNext(); ) {
      int keyCount = iterator.nextBatch(keys);
      if (keyCount > 0) {
        ranges.add(Domain.Range.between(Value.of(keys[0]), Value.of(keys[keyCount - 1])));
      }
    }
    return ranges;
  }

  @Override
  public boolean mayContainBetween(long low, long high) {
    long next = low > Integer.MAX_VALUE ? -1 : bitmap.nextValue((int) Math.max(0, low));
    return next >= 0 && next <= high;
  }

  @Override
  public int selectContained(long[] values, int valueCount, int[] selectedRows, boolean exact) {
    LongLookup current = lookup;
    return (current != null ? current : buildLookup())
        .selectContained(values, valueCount, selectedRows);
  }

  @Override
  public long[] toArray() {
    HeapGuard.requireSpace(Long.BYTES * count);
    return Arrays.stream(bitmap.toArray()).asLongStream().toArray();
  }

  private synchronized LongLookup buildLookup() {
    LongLookup result = lookup;
    if (result == null) {
      result =
          LongLookup.usesBitmap(count, bitmap.last() - (long) bitmap.first())
              ? new LongLookup.Bitmap(bitmap)
              : LongLookup.create(toArray());
      lookup = result;
    }
    return result;
  }
}
