package io.wharf.bench.workload;

import java.util.stream.IntStream;

/** The inverse distribution function of Zipf(1.0), tabulated at 16 bits of resolution. */
final class ZipfTable {
  private final short[] ranks = new short[1 << 16];

  ZipfTable(int rankCount) {
    double total = IntStream.rangeClosed(1, rankCount).mapToDouble(rank -> 1.0 / rank).sum();
    int rank = 1;
    double cumulative = 1;
    for (int index = 0; index < ranks.length; index++) {
      if ((index + 0.5) / ranks.length * total > cumulative) {
        rank++;
        cumulative += 1.0 / rank;
      }
      ranks[index] = (short) rank;
    }
  }

  /** Returns a rank, starting at 1. */
  int getRank(long randomBits) {
    return ranks[(int) (randomBits >>> 48)];
  }
}
