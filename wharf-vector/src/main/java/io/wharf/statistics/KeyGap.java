package io.wharf.statistics;

/**
 * Finds whether the keys of some rows form two distant clusters. One file with both would have
 * bounds that exclude few lookups, so writers and automatic compaction keep them apart. Not
 * thread-safe.
 */
public final class KeyGap {
  /** Fewer rows are not worth a file. */
  private static final int MIN_CLUSTER_ROW_COUNT = 256;

  /** The gap must be this many times wider than both clusters together. */
  private static final int MIN_WIDTH_RATIO = 8;

  private final long minimum;
  private final long maximum;
  private long lowerMaximum;
  private long upperMinimum;
  private long lowerRowCount;
  private long upperRowCount;

  /** {@code minimum} and {@code maximum} are the bounds of all keys. */
  public KeyGap(long minimum, long maximum) {
    this.minimum = minimum;
    this.maximum = maximum;
    this.lowerMaximum = minimum;
    this.upperMinimum = maximum;
  }

  /** Adds {@code rowCount} rows whose keys are in [low, high]. */
  public void addRows(long low, long high, long rowCount) {
    if (isLower(low)) {
      lowerMaximum = Math.max(lowerMaximum, high);
      lowerRowCount += rowCount;
    } else {
      upperMinimum = Math.min(upperMinimum, low);
      upperRowCount += rowCount;
    }
  }

  public boolean isLower(long key) {
    return key < minimum / 2 + maximum / 2;
  }

  public long getLowerRowCount() {
    return lowerRowCount;
  }

  /** Returns whether the added rows form two clusters, which {@link #isLower} tells apart. */
  public boolean isWide() {
    double width = (double) upperMinimum - (double) lowerMaximum;
    double clusterWidth = (double) maximum - (double) minimum - width;
    return Math.min(lowerRowCount, upperRowCount) >= MIN_CLUSTER_ROW_COUNT
        && width
            > MIN_WIDTH_RATIO * Math.max(clusterWidth, (double) (lowerRowCount + upperRowCount));
  }
}
