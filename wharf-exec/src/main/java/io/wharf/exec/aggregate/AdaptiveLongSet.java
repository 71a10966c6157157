package io.wharf.exec.aggregate;

import io.wharf.vector.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A set of 64-bit values: a bitset over one window, and a hash table for the rest. The window is
 * chosen from the values themselves, whenever the table is full. Not thread-safe.
 *
 * <p>Invariant: the table holds no value inside the window.
 */
final class AdaptiveLongSet {
  private static final long[] EMPTY = {};
  private static final int MAX_PENDING_COUNT = 1024;
  private static final int MAX_WORD_COUNT = 1 << 26;
  private static final int HEADER_BYTES = 1 + Long.BYTES + Integer.BYTES;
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

  /** Open addressing; 0 marks an empty slot, and {@code hasZero} stands for the value. */
  private long[] slots = EMPTY;

  private int slotValueCount;
  private boolean hasZero;

  /** Values that may repeat any others. A small partial state is sent without hashing them. */
  private long[] pending = EMPTY;

  private int pendingCount;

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

  void add(long value) {
    if (tryAddToWindow(value)) {
      return;
    }
    if (pendingCount == MAX_PENDING_COUNT) {
      flushPending();
    } else if (pendingCount == pending.length) {
      growPending(pendingCount);
    }
    pending[pendingCount++] = value;
  }

  void addValues(long[] values, int start, int end) {
    if (words.length == 0 && pendingCount == 0 && slots.length == 0 && start < end) {
      RangeSet target = range != null ? range : new RangeSet(values[start] >> RangeSet.RANGE_BITS);
      if (target.tryAddValues(values, start, end)) {
        setRange(target);
        return;
      }
    }
    int count = pendingCount + end - start;
    if (words.length > 0 || count > MAX_PENDING_COUNT) {
      for (int i = start; i < end; i++) {
        add(values[i]);
      }
      return;
    }
    if (count > pending.length) {
      growPending(count);
    }
    System.arraycopy(values, start, pending, pendingCount, end - start);
    pendingCount = count;
  }

  /** Takes ownership of {@code added}. */
  private void addRange(RangeSet added) {
    if (words.length == 0 && (range == null || range.tryAddAll(added))) {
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
    return words.length == 0 && slots.length == 0 && pendingCount == 0 ? range : null;
  }

  private void growPending(int count) {
    pending = Arrays.copyOf(pending, Math.clamp(4L * count, 4, MAX_PENDING_COUNT));
  }

  /** Moves the pending values into the window, if that stays dense enough, or else the table. */
  private void flushPending() {
    int count = pendingCount;
    pendingCount = 0;
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, pending[i]);
      maximum = Math.max(maximum, pending[i]);
    }
    if (count > 0) {
      boolean _ = coverWords(minimum >> 6, maximum >> 6, (long) maxWordsPerValue * count);
    }
    for (int i = 0; i < count; i++) {
      addDistinct(pending[i]);
    }
  }

  private void addDistinct(long value) {
    if (tryAddToWindow(value)) {
      return;
    }
    if (2 * slotValueCount >= slots.length) {
      reorganize();
    }
    insert(value);
  }

  long countValues() {
    RangeSet onlyRange = findOnlyRange();
    if (onlyRange != null) {
      return onlyRange.deduplicate();
    }
    flushRange();
    flushPending();
    return countFlushedValues();
  }

  private long countFlushedValues() {
    long count = slotValueCount + (hasZero ? 1L : 0L);
    for (long word : words) {
      count += Long.bitCount(word);
    }
    return count;
  }

  long getRetainedBytes() {
    return 64
        + 8L * words.length
        + 8L * slots.length
        + 8L * pending.length
        + (range == null ? 0 : range.getRetainedBytes());
  }

  /**
   * Returns the set in the format of {@link RangeSet} if it is a sparse subset of one range.
   * Otherwise returns the window, if it is smaller than a list of its values, and a list of the
   * others.
   */
  byte[] serialize() {
    RangeSet onlyRange = findOnlyRange();
    if (onlyRange != null && onlyRange.getSize() >= MIN_RANGE_VALUE_COUNT) {
      return onlyRange.serialize();
    }
    flushRange();
    long windowCount = countFlushedValues() - slotValueCount - (hasZero ? 1 : 0);
    if (words.length <= MAX_RANGE_WORD_COUNT
        && windowCount <= (long) MAX_SPARSE_VALUES_PER_WORD * words.length) {
      long[] values = listValues((int) windowCount);
      RangeSet all = new RangeSet(values.length == 0 ? 0 : values[0] >> RangeSet.RANGE_BITS);
      if (values.length >= MIN_RANGE_VALUE_COUNT && all.tryAddValues(values, 0, values.length)) {
        return all.serialize();
      }
    }
    int wordCount = windowCount >= words.length ? words.length : 0;
    long[] values = listValues(wordCount > 0 ? 0 : (int) windowCount);
    int length = States.computeCapacity(0, HEADER_BYTES + 8L * wordCount + 8L * values.length);
    ByteBuffer output = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    output.put(PLAIN_TAG).putLong(firstWord).putInt(wordCount);
    output.asLongBuffer().put(words, 0, wordCount).put(values);
    return output.array();
  }

  /** Lists the values outside the window, and its own unless {@code windowCount} is 0. */
  private long[] listValues(int windowCount) {
    LongBuffer list =
        LongBuffer.allocate(windowCount + slotValueCount + (hasZero ? 1 : 0) + pendingCount);
    for (int i = 0; windowCount > 0 && i < words.length; i++) {
      forEachBit(firstWord + i, words[i], list::put);
    }
    forEachTableValue(slots, hasZero, list::put);
    return list.put(pending, 0, pendingCount).array();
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
    if (wordCount > 0) {
      long[] otherWords = new long[wordCount];
      input.asLongBuffer().get(otherWords);
      addWords(otherFirstWord, otherWords, 0, wordCount);
      input.position(input.position() + Long.BYTES * wordCount);
    }
    while (input.hasRemaining()) {
      add(input.getLong());
    }
  }

  void addAll(AdaptiveLongSet other) {
    long[] otherWords = other.words;
    if (otherWords.length > 0) {
      addWords(other.firstWord, otherWords, 0, otherWords.length);
    }
    forEachTableValue(other.slots, other.hasZero, this::add);
    addValues(other.pending, 0, other.pendingCount);
    if (other.range != null) {
      addRange(other.range.copy());
    }
  }

  /**
   * Adds the bitset {@code source[start, start + wordCount)}, which begins at {@code
   * firstSourceWord}.
   */
  void addWords(long firstSourceWord, long[] source, int start, int wordCount) {
    if (words.length == 0) {
      firstWord = firstSourceWord;
      words = Arrays.copyOfRange(source, start, start + wordCount);
      rehash(slots.length);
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

  /** Makes room in the table, by moving its values into a wider window or else by growing it. */
  private void reorganize() {
    long minimum = hasZero ? 0 : Long.MAX_VALUE;
    long maximum = hasZero ? 0 : Long.MIN_VALUE;
    for (long value : slots) {
      if (value != 0) {
        minimum = Math.min(minimum, value);
        maximum = Math.max(maximum, value);
      }
    }
    if (slotValueCount == 0
        || !coverWords(minimum >> 6, maximum >> 6, maxWordsPerValue * countFlushedValues())) {
      rehash(States.computeCapacity(slots.length, 2L * slots.length));
    }
  }

  /** Extends the window over [first, last] unless it would then exceed {@code maxWordCount}. */
  private boolean coverWords(long first, long last, long maxWordCount) {
    boolean hasWindow = words.length > 0;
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
    rehash(slots.length);
    return true;
  }

  private void rehash(int slotCount) {
    long[] previousSlots = slots;
    boolean hadZero = hasZero;
    slots = new long[slotCount];
    slotValueCount = 0;
    hasZero = false;
    forEachTableValue(previousSlots, hadZero, this::insert);
  }

  private void insert(long value) {
    if (tryAddToWindow(value)) {
      return;
    }
    if (value == 0) {
      hasZero = true;
      return;
    }
    int mask = slots.length - 1;
    // Seeding by the size keeps the iteration order of one table from clustering in a smaller one.
    int index = (int) Hashing.mix(value + mask) & mask;
    while (slots[index] != 0 && slots[index] != value) {
      index = (index + 1) & mask;
    }
    slotValueCount += slots[index] == 0 ? 1 : 0;
    slots[index] = value;
  }

  private static void forEachTableValue(long[] table, boolean includesZero, LongConsumer action) {
    if (includesZero) {
      action.accept(0);
    }
    for (long value : table) {
      if (value != 0) {
        action.accept(value);
      }
    }
  }

  private static void forEachBit(long wordIndex, long word, LongConsumer action) {
    for (long bits = word; bits != 0; bits &= bits - 1) {
      action.accept(wordIndex << 6 | Long.numberOfTrailingZeros(bits));
    }
  }
}
