package io.wharf.exec.cache;

import io.wharf.vector.Batch;
import io.wharf.vector.Gatherer;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.VectorMask;
import org.jspecify.annotations.Nullable;

/**
 * The arrays that one column's batches are unpacked into, allocated at first use. Not thread-safe.
 */
public final class ColumnBuffers {
  private static final int CAPACITY = Batch.MAX_ROWS + IntegerArray.PADDING;

  private final Gatherer gatherer = new Gatherer();
  private long[] longs = {};
  private long[] highWords = {};
  private double[] doubles = {};
  private int[] starts = {};
  private int[] ends = {};
  private boolean[] nulls = {};

  public long[] getLongs() {
    longs = longs.length == 0 ? new long[CAPACITY] : longs;
    return longs;
  }

  public int[] getStarts() {
    starts = starts.length == 0 ? new int[CAPACITY] : starts;
    return starts;
  }

  long[] getHighWords() {
    highWords = highWords.length == 0 ? new long[CAPACITY] : highWords;
    return highWords;
  }

  int[] getEnds() {
    ends = ends.length == 0 ? new int[CAPACITY] : ends;
    return ends;
  }

  double[] getDoubles() {
    doubles = doubles.length == 0 ? new double[CAPACITY] : doubles;
    return doubles;
  }

  Gatherer getGatherer() {
    return gatherer;
  }

  /** Returns the flags of the selected rows, or null if none of them is NULL. */
  boolean @Nullable [] unpackNulls(long @Nullable [] nullWords, RowSelection selection) {
    if (nullWords == null) {
      return null;
    }
    long[] maskWords = selection.maskWords;
    long anyNull = 0;
    for (int word = selection.startWord; word < selection.endWord; word++) {
      anyNull |= nullWords[word] & maskWords[word];
    }
    if (anyNull == 0) {
      return null;
    }
    nulls = nulls.length == 0 ? new boolean[CAPACITY] : nulls;
    int index = 0;
    for (int word = selection.startWord; word < selection.endWord; word++) {
      if (maskWords[word] != 0) {
        storeFlags(Long.compress(nullWords[word], maskWords[word]), nulls, index);
        index += Long.bitCount(maskWords[word]);
      }
    }
    return nulls;
  }

  /**
   * Blends a vector, because storing the mask itself allocates unless the compiler has seen only
   * one species.
   */
  private static void storeFlags(long bits, boolean[] flags, int index) {
    for (int lane = 0; lane < Long.SIZE; lane += IntegerArray.BYTES.length()) {
      ByteVector.zero(IntegerArray.BYTES)
          .blend((byte) 1, VectorMask.fromLong(IntegerArray.BYTES, bits >>> lane))
          .intoBooleanArray(flags, index + lane);
    }
  }
}
