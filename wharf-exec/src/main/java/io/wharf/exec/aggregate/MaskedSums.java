package io.wharf.exec.aggregate;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Counts and sums by group with SIMD comparisons instead of scattered stores. Each pass over the
 * rows serves four groups, so results are written up to the next multiple of four.
 */
final class MaskedSums {
  private static final VectorSpecies<Integer> INTS = IntVector.SPECIES_PREFERRED;
  private static final VectorSpecies<Long> LONGS = LongVector.SPECIES_PREFERRED;
  private static final int GROUPS_PER_PASS = 4;

  /** With more groups than this, striped scalar additions are faster. */
  static final int MAX_GROUP_COUNT = LONGS.length() < GROUPS_PER_PASS ? 0 : 2 * LONGS.length();

  private MaskedSums() {}

  static void countRows(int[] ids, int rowCount, int groupCount, long[] counts) {
    int vectorEnd = INTS.loopBound(rowCount);
    for (int group = 0; group < groupCount; group += GROUPS_PER_PASS) {
      countFourGroups(ids, vectorEnd, group, counts);
    }
    for (int row = vectorEnd; row < rowCount; row++) {
      counts[ids[row]]++;
    }
  }

  static void sumValues(long[] ids, long[] values, int rowCount, int groupCount, long[] sums) {
    int vectorEnd = LONGS.loopBound(rowCount);
    for (int group = 0; group < groupCount; group += GROUPS_PER_PASS) {
      sumFourGroups(ids, values, vectorEnd, group, sums);
    }
    for (int row = vectorEnd; row < rowCount; row++) {
      sums[(int) ids[row]] += values[row];
    }
  }

  private static void countFourGroups(int[] ids, int rowCount, int group, long[] counts) {
    IntVector first = IntVector.zero(INTS);
    IntVector second = first;
    IntVector third = first;
    IntVector fourth = first;
    for (int row = 0; row < rowCount; row += INTS.length()) {
      IntVector groups = IntVector.fromArray(INTS, ids, row);
      first = first.add(1, groups.eq(group));
      second = second.add(1, groups.eq(group + 1));
      third = third.add(1, groups.eq(group + 2));
      fourth = fourth.add(1, groups.eq(group + 3));
    }
    counts[group] = first.reduceLanes(VectorOperators.ADD);
    counts[group + 1] = second.reduceLanes(VectorOperators.ADD);
    counts[group + 2] = third.reduceLanes(VectorOperators.ADD);
    counts[group + 3] = fourth.reduceLanes(VectorOperators.ADD);
  }

  private static void sumFourGroups(
      long[] ids, long[] values, int rowCount, int group, long[] sums) {
    LongVector first = LongVector.zero(LONGS);
    LongVector second = first;
    LongVector third = first;
    LongVector fourth = first;
    for (int row = 0; row < rowCount; row += LONGS.length()) {
      LongVector groups = LongVector.fromArray(LONGS, ids, row);
      LongVector addends = LongVector.fromArray(LONGS, values, row);
      first = first.add(addends, groups.eq(group));
      second = second.add(addends, groups.eq(group + 1L));
      third = third.add(addends, groups.eq(group + 2L));
      fourth = fourth.add(addends, groups.eq(group + 3L));
    }
    sums[group] = first.reduceLanes(VectorOperators.ADD);
    sums[group + 1] = second.reduceLanes(VectorOperators.ADD);
    sums[group + 2] = third.reduceLanes(VectorOperators.ADD);
    sums[group + 3] = fourth.reduceLanes(VectorOperators.ADD);
  }
}
