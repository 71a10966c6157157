package io.wharf.exec.aggregate;

import static java.util.Objects.requireNonNull;

import io.wharf.exec.pipeline.TaskRuntime;
import io.wharf.exec.spill.SpillFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A multiset of 64-bit words, in memory and in blocks of a spill file. It selects the word of a
 * rank in a few sequential passes, without sorting. Threads may select concurrently.
 *
 * <p>Invariant: all lists that are merged with each other, also as states, use one spill file.
 */
final class WordList {
  private static final long[] NO_WORDS = {};
  private static final int OVERHEAD_BYTES = 48;
  private static final int BYTES_PER_BLOCK_REFERENCE = 32;
  private static final int WORDS_PER_BLOCK = 1 << 15;
  private static final int MAX_SORTED_WORD_COUNT = 256;
  private static final int MAX_COPIED_WORD_COUNT = 1 << 16;
  private static final int RADIX_BITS = 11;

  private long[] words = NO_WORDS;
  private int wordCount;
  private List<SpillFile.Block> blocks = List.of();

  long getSize() {
    long size = wordCount;
    for (SpillFile.Block block : blocks) {
      size += block.length() / Long.BYTES;
    }
    return size;
  }

  int getResidentCount() {
    return wordCount;
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (long) Long.BYTES * words.length
        + (long) BYTES_PER_BLOCK_REFERENCE * blocks.size();
  }

  void addWords(long[] source, int start, int count) {
    words = States.grow(words, (long) wordCount + count);
    if (count == 1) {
      words[wordCount] = source[start];
    } else {
      System.arraycopy(source, start, words, wordCount, count);
    }
    wordCount += count;
  }

  void addAll(WordList other) {
    addWords(other.words, 0, other.wordCount);
    other.blocks.forEach(this::addBlock);
  }

  private void addBlock(SpillFile.Block block) {
    blocks = blocks.isEmpty() ? new ArrayList<>() : blocks;
    blocks.add(block);
  }

  /** Moves the words that are in memory to {@code file}. */
  void spillWords(SpillFile file) {
    ByteBuffer buffer =
        ByteBuffer.allocate(Long.BYTES * Math.min(wordCount, WORDS_PER_BLOCK))
            .order(ByteOrder.LITTLE_ENDIAN);
    for (int start = 0; start < wordCount; start += WORDS_PER_BLOCK) {
      int count = Math.min(WORDS_PER_BLOCK, wordCount - start);
      buffer.clear().asLongBuffer().put(words, start, count);
      addBlock(file.appendBytes(buffer.limit(Long.BYTES * count)));
    }
    words = NO_WORDS;
    wordCount = 0;
  }

  long getSerializedBytes() {
    return Integer.BYTES + (long) Long.BYTES * (2L * blocks.size() + wordCount);
  }

  /** Writes the number of blocks, their locations, and then the words that are in memory. */
  void serialize(ByteBuffer output) {
    output.putInt(blocks.size());
    blocks.forEach(block -> output.putLong(block.offset()).putLong(block.length()));
    output.asLongBuffer().put(words, 0, wordCount);
  }

  /** Adds the rest of {@code input}, which {@link #serialize} wrote. */
  void addSerialized(ByteBuffer input) {
    for (int count = input.getInt(); count > 0; count--) {
      addBlock(new SpillFile.Block(input.getLong(), (int) input.getLong()));
    }
    int count = input.remaining() / Long.BYTES;
    words = States.grow(words, (long) wordCount + count);
    input.asLongBuffer().get(words, wordCount, count);
    wordCount += count;
  }

  /**
   * Returns the word that sorting would put at {@code index}. Each pass narrows the range that has
   * it by 11 bits, until its words are few enough to copy.
   *
   * @param file null if no word was spilled
   */
  long selectWord(long index, @Nullable SpillFile file) {
    if (blocks.isEmpty() && wordCount <= MAX_SORTED_WORD_COUNT) {
      long[] sorted = Arrays.copyOf(words, wordCount);
      Arrays.sort(sorted);
      return sorted[(int) index];
    }
    long[] bounds = {Long.MAX_VALUE, Long.MIN_VALUE};
    forEachChunk(file, (chunk, count) -> extendBounds(chunk, count, bounds));
    long remainingIndex = index;
    for (long minimum = bounds[0], span = bounds[1] - bounds[0]; ; ) {
      if (span == 0) {
        return minimum;
      }
      int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - RADIX_BITS);
      long[] digitCounts = countDigits(minimum, span, shift, file);
      int digit = 0;
      while (remainingIndex >= digitCounts[digit]) {
        remainingIndex -= digitCounts[digit++];
      }
      long offset = (long) digit << shift;
      minimum += offset;
      span =
          Long.compareUnsigned(span - offset, 1L << shift) < 0 ? span - offset : (1L << shift) - 1;
      if (span != 0 && digitCounts[digit] <= MAX_COPIED_WORD_COUNT) {
        return copyRange(minimum, span, (int) digitCounts[digit], file)
            .selectWord(remainingIndex, null);
      }
    }
  }

  /** Returns the word at {@code index + 1}, given the {@code word} at {@code index}. */
  long selectNextWord(long index, long word, @Nullable SpillFile file) {
    long[] greaterCount = {0};
    long[] next = {Long.MAX_VALUE};
    forEachChunk(
        file,
        (chunk, count) -> {
          long least = next[0];
          long total = 0;
          for (int i = 0; i < count; i++) {
            // All ones if the word is greater, without a branch that half of the words take.
            long difference = word - chunk[i];
            long isGreater = (difference ^ ((word ^ chunk[i]) & (difference ^ word))) >> 63;
            total -= isGreater;
            least = Math.min(least, (chunk[i] & isGreater) | (Long.MAX_VALUE & ~isGreater));
          }
          greaterCount[0] += total;
          next[0] = least;
        });
    return index + 1 < getSize() - greaterCount[0] ? word : next[0];
  }

  private static void extendBounds(long[] chunk, int count, long[] bounds) {
    long minimum = bounds[0];
    long maximum = bounds[1];
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, chunk[i]);
      maximum = Math.max(maximum, chunk[i]);
    }
    bounds[0] = minimum;
    bounds[1] = maximum;
  }

  /** Counts the words in {@code minimum + [0, span]} by their offset, without its low bits. */
  private long[] countDigits(long minimum, long span, int shift, @Nullable SpillFile file) {
    long[] digitCounts = new long[(int) (span >>> shift) + 1];
    forEachChunk(
        file,
        (chunk, count) -> {
          for (int i = 0; i < count; i++) {
            if (Long.compareUnsigned(chunk[i] - minimum, span) <= 0) {
              digitCounts[(int) ((chunk[i] - minimum) >>> shift)]++;
            }
          }
        });
    return digitCounts;
  }

  private WordList copyRange(long minimum, long span, int rangeCount, @Nullable SpillFile file) {
    WordList range = new WordList();
    range.words = new long[rangeCount];
    forEachChunk(
        file,
        (chunk, count) -> {
          for (int i = 0; i < count; i++) {
            if (Long.compareUnsigned(chunk[i] - minimum, span) <= 0) {
              range.words[range.wordCount++] = chunk[i];
            }
          }
        });
    return range;
  }

  private void forEachChunk(@Nullable SpillFile file, ObjIntConsumer<long[]> action) {
    action.accept(words, wordCount);
    long[] chunk = blocks.isEmpty() ? NO_WORDS : new long[WORDS_PER_BLOCK];
    for (SpillFile.Block block : blocks) {
      TaskRuntime.checkpointCurrentTask();
      int count = block.length() / Long.BYTES;
      ByteBuffer.wrap(requireNonNull(file).readBytes(block))
          .order(ByteOrder.LITTLE_ENDIAN)
          .asLongBuffer()
          .get(chunk, 0, count);
      action.accept(chunk, count);
    }
  }
}
