package io.wharf.exec.aggregate;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of 64-bit values: a bitset over one window, and a list for the rest. Adding to the list
 * looks nothing up. Whenever it has grown by a factor, it is compacted: its values move to the
 * window if they are dense enough, and otherwise lose their repetitions. Not thread-safe.
 *
 * <p>Invariant: after a compaction, the list holds distinct values outside the window.
 */
final class AdaptiveLongSet {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long[] EMPTY = {};
  private static final int MIN_COMPACTED_COUNT = 1024;

  /** The list may grow by this many values between compactions, or by half if that is more. */
  private static final int MAX_REPEATED_COUNT = 1 << 20;

  private static final int MAX_WORD_COUNT = 1 << 26;

  /** The tag, the window's position and length, and the list's length, minimum and value width. */
  private static final int HEADER_BYTES = 2 + 2 * (Long.BYTES + Integer.BYTES);

  private static final byte PLAIN_TAG = 0;

  /** More values of one range take less memory, and fewer serialized bytes, in the window. */
  private static final int MAX_RANGE_VALUE_COUNT = 8192;

  /** Fewer values are serialized in fewer bytes as a list. */
  private static final int MIN_RANGE_VALUE_COUNT = 5;

  /** The window over one range, with its margins, is smaller than this. */
  private static final int MAX_RANGE_WORD_COUNT = 2 << (RangeSet.RANGE_BITS - 6);

  /** Up to this density, a {@link RangeSet} is serialized in fewer bytes than the window. */
  private static final int MAX_SPARSE_VALUES_PER_WORD = 4;

  private final int maxWordsPerValue;

  private long firstWord;
  private long[] words = EMPTY;

  private long[] list = EMPTY;
  private int listCount;

  /** The length of the list after the last compaction, or -1 if the window has changed since. */
  private int compactedCount;

  /** The values that compactions have removed from the list. */
  private long removedCount;

  /** The length from which the list is compacted before it grows. */
  private int compactionThreshold = MIN_COMPACTED_COUNT;

  /** Further values that may repeat any others, which arrived as runs of one range. */
  private @Nullable RangeSet range;

  /** Creates a set whose bitset has at most about {@code maxWordsPerValue} words for each value. */
  AdaptiveLongSet(int maxWordsPerValue) {
    this.maxWordsPerValue = maxWordsPerValue;
  }

  /** Adds {@code value} if it lies in the window, and returns whether it does. */
  boolean tryAddToWindow(long value) {
    long index = (value >> 6) - firstWord;
    if (Long.compareUnsigned(index, words.length) >= 0) {
      return false;
    }
    words[(int) index] |= 1L << value;
    return true;
  }

  boolean hasWindow() {
    return words.length > 0;
  }

  void add(long value) {
    if (!tryAddToWindow(value)) {
      reserveList(1);
      list[listCount++] = value;
    }
  }

  void addValues(long[] values, int start, int end) {
    if (!hasWindow() && listCount == 0 && start < end) {
      RangeSet target = range != null ? range : new RangeSet(values[start] >> RangeSet.RANGE_BITS);
      if (target.tryAddValues(values, start, end)) {
        setRange(target);
        return;
      }
    }
    if (hasWindow()) {
      for (int i = start; i < end; i++) {
        add(values[i]);
      }
      return;
    }
    reserveList(end - start);
    System.arraycopy(values, start, list, listCount, end - start);
    listCount += end - start;
  }

  /** Takes ownership of {@code added}. */
  private void addRange(RangeSet added) {
    if (!hasWindow() && (range == null || range.tryAddAll(added))) {
      setRange(range == null ? added : range);
    } else {
      added.forEachValue(this::add);
    }
  }

  private void setRange(RangeSet values) {
    range = values;
    if (values.getSize() > MAX_RANGE_VALUE_COUNT
        && values.deduplicate() > MAX_RANGE_VALUE_COUNT * 3 / 4) {
      flushRange();
    }
  }

  private void flushRange() {
    if (range != null) {
      range.forEachValue(this::add);
      range = null;
    }
  }

  /** Returns the {@link #range} if it has all values, and otherwise null. */
  private @Nullable RangeSet findOnlyRange() {
    return !hasWindow() && listCount == 0 ? range : null;
  }

  private void reserveList(int addedCount) {
    if (addedCount <= list.length - listCount) {
      return;
    }
    if (listCount > 0 && (long) listCount + addedCount > compactionThreshold) {
      compactList();
    }
    long count = (long) listCount + addedCount;
    if (count > list.length - list.length / 4) {
      long capacity = Math.clamp(4L * list.length, count, Math.max(count, compactionThreshold));
      list = Arrays.copyOf(list, States.computeCapacity(0, capacity));
    }
  }

  private void compactList() {
    if (listCount == compactedCount) {
      return;
    }
    int oldCount = listCount;
    long windowCount = countWindowValues();
    // Repetitions must not justify a large window, so most values count only once they are gone.
    moveListToWindow(windowCount + Math.min(listCount, MIN_COMPACTED_COUNT));
    listCount = RadixDeduplicator.removeRepetitions(list, listCount);
    if (listCount > MIN_COMPACTED_COUNT) {
      moveListToWindow(windowCount + listCount);
    }
    compactedCount = listCount;
    removedCount += oldCount - listCount;
    // Compacting a list with few repetitions gains little, and counting a window takes its time.
    long growth = (hasFewRepetitions(4L * listCount) ? 7L : 3L) * listCount;
    long threshold = listCount + Math.min(growth, Math.max(MAX_REPEATED_COUNT, listCount / 2));
    compactionThreshold =
        Math.clamp(threshold + words.length / 4, MIN_COMPACTED_COUNT, Integer.MAX_VALUE - 16);
  }

  /**
   * Predicts whether under a quarter of a list of {@code length} are repetitions. Among random
   * values, their share grows at most in proportion to the length.
   */
  private boolean hasFewRepetitions(long length) {
    return compactedCount >= MIN_COMPACTED_COUNT / 2
        && length <= 8L * compactedCount
        && 4.0 * removedCount * length < (double) compactedCount * compactedCount;
  }

  /** Extends the window over the list if {@code valueCount} justifies that, and fills it. */
  private void moveListToWindow(long valueCount) {
    long[] values = list;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < listCount; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    if (listCount > 0) {
      boolean _ = coverWords(minimum >> 6, maximum >> 6, maxWordsPerValue * valueCount);
    }
    if (hasWindow()) {
      int keptCount = 0;
      for (int i = 0; i < listCount; i++) {
        if (!tryAddToWindow(values[i])) {
          values[keptCount++] = values[i];
        }
      }
      listCount = keptCount;
    }
  }

  long countValues() {
    RangeSet onlyRange = findOnlyRange();
    if (onlyRange != null) {
      return onlyRange.deduplicate();
    }
    flushRange();
    compactList();
    return countWindowValues() + listCount;
  }

  private long countWindowValues() {
    long count = 0;
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  long getRetainedBytes() {
    return 64
        + 8L * words.length
        + 8L * list.length
        + (range == null ? 0 : range.getRetainedBytes());
  }

  /**
   * Returns the set in the format of {@link RangeSet} if it is a sparse subset of one range.
   * Otherwise returns the window, if it is smaller than a list of its values, and a list of the
   * others. That list has offsets from its minimum, in as few whole bytes as the greatest needs.
   */
  byte[] serialize() {
    RangeSet onlyRange = findOnlyRange();
    if (onlyRange != null && onlyRange.getSize() >= MIN_RANGE_VALUE_COUNT) {
      return onlyRange.serialize();
    }
    flushRange();
    if (listCount > MIN_RANGE_VALUE_COUNT && (hasWindow() || !hasFewRepetitions(listCount))) {
      compactList();
    }
    long windowCount = countWindowValues();
    if (words.length <= MAX_RANGE_WORD_COUNT
        && listCount <= MAX_RANGE_VALUE_COUNT
        && windowCount <= (long) MAX_SPARSE_VALUES_PER_WORD * words.length) {
      long[] values = listValues((int) windowCount);
      RangeSet all = new RangeSet(values.length == 0 ? 0 : values[0] >> RangeSet.RANGE_BITS);
      if (values.length >= MIN_RANGE_VALUE_COUNT && all.tryAddValues(values, 0, values.length)) {
        return all.serialize();
      }
    }
    if (windowCount >= words.length) {
      return serializePlain(words.length, list, listCount);
    }
    long[] values = listValues((int) windowCount);
    return serializePlain(0, values, values.length);
  }

  private byte[] serializePlain(int wordCount, long[] values, int valueCount) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < valueCount; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    int width = Long.BYTES - Long.numberOfLeadingZeros(maximum - minimum) / Byte.SIZE;
    // Each value is written as a whole word, so the last one needs padding.
    long length = HEADER_BYTES + 8L * wordCount + (long) width * valueCount + Long.BYTES - width;
    byte[] bytes = new byte[States.computeCapacity(0, length)];
    ByteBuffer output = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    output.put(PLAIN_TAG).putLong(firstWord).putInt(wordCount);
    output.putInt(valueCount).putLong(minimum).put((byte) width);
    output.asLongBuffer().put(words, 0, wordCount);
    for (int i = 0, index = HEADER_BYTES + Long.BYTES * wordCount; i < valueCount; i++) {
      LONG_VIEW.set(bytes, index + i * width, values[i] - minimum);
    }
    return bytes;
  }

  /** Lists all values, of which the window has {@code windowCount}. */
  private long[] listValues(int windowCount) {
    LongBuffer values = LongBuffer.allocate(windowCount + listCount);
    for (int i = 0; i < words.length; i++) {
      forEachBit(firstWord + i, words[i], values::put);
    }
    return values.put(list, 0, listCount).array();
  }

  /** Adds the values of a result of {@link #serialize}. */
  void addSerialized(byte[] data, int start, int end) {
    if (data[start] == RangeSet.TAG) {
      addRange(RangeSet.deserialize(data, start, end));
      return;
    }
    ByteBuffer input =
        ByteBuffer.wrap(data, start + 1, end - start - 1).order(ByteOrder.LITTLE_ENDIAN);
    long otherFirstWord = input.getLong();
    int wordCount = input.getInt();
    int valueCount = input.getInt();
    long minimum = input.getLong();
    int width = input.get();
    if (wordCount > 0) {
      long[] otherWords = new long[wordCount];
      input.asLongBuffer().get(otherWords);
      addWords(otherFirstWord, otherWords, 0, wordCount);
    }
    reserveList(valueCount);
    long[] values = list;
    long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - Byte.SIZE * width);
    int index = input.position() + Long.BYTES * wordCount;
    for (int i = 0, offset = listCount; i < valueCount; i++) {
      values[offset + i] = minimum + ((long) LONG_VIEW.get(data, index + i * width) & mask);
    }
    listCount += valueCount;
  }

  void addAll(AdaptiveLongSet other) {
    if (other.hasWindow()) {
      addWords(other.firstWord, other.words, 0, other.words.length);
    }
    if (!hasWindow()
        && listCount >= MIN_COMPACTED_COUNT
        && other.listCount > list.length - listCount) {
      // One compaction for the output replaces those of each merge.
      list = States.grow(list, (long) listCount + other.listCount);
    }
    addValues(other.list, 0, other.listCount);
    if (other.range != null) {
      addRange(other.range.copy());
    }
  }

  /**
   * Adds the bitset {@code source[start, start + wordCount)}, which begins at {@code
   * firstSourceWord}.
   */
  void addWords(long firstSourceWord, long[] source, int start, int wordCount) {
    compactedCount = -1;
    if (!hasWindow()) {
      firstWord = firstSourceWord;
      words = Arrays.copyOfRange(source, start, start + wordCount);
    } else if (coverWords(
        firstSourceWord, firstSourceWord + wordCount - 1, 2L * (wordCount + words.length))) {
      long[] window = words;
      int offset = (int) (firstSourceWord - firstWord);
      for (int i = 0; i < wordCount; i++) {
        window[offset + i] |= source[start + i];
      }
    } else {
      for (int i = 0; i < wordCount; i++) {
        forEachBit(firstSourceWord + i, source[start + i], this::add);
      }
    }
  }

  /** Extends the window over [first, last] unless it would then exceed {@code maxWordCount}. */
  private boolean coverWords(long first, long last, long maxWordCount) {
    boolean hasWindow = hasWindow();
    long lastWord = firstWord + words.length - 1;
    boolean growsDown = !hasWindow || first < firstWord;
    boolean growsUp = !hasWindow || last > lastWord;
    if (!growsDown && !growsUp) {
      return true;
    }
    long newFirstWord = growsDown ? first : firstWord;
    long newLastWord = growsUp ? last : lastWord;
    long span = newLastWord - newFirstWord + 1;
    if (span > Math.min(maxWordCount, MAX_WORD_COUNT)) {
      return false;
    }
    // The margin makes growth geometric for ascending values, and covers most later outliers.
    long margin = span / 16;
    newFirstWord -= growsDown ? margin : 0;
    newLastWord += growsUp ? margin : 0;
    long[] window = new long[(int) (newLastWord - newFirstWord + 1)];
    if (hasWindow) {
      System.arraycopy(words, 0, window, (int) (firstWord - newFirstWord), words.length);
    }
    words = window;
    firstWord = newFirstWord;
    return true;
  }

  private static void forEachBit(long wordIndex, long word, LongConsumer action) {
    for (long bits = word; bits != 0; bits &= bits - 1) {
      action.accept(wordIndex << 6 | Long.numberOfTrailingZeros(bits));
    }
  }
}
