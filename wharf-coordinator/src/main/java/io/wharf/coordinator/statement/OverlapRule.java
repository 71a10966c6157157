package io.wharf.coordinator.statement;

import io.wharf.coordinator.adopt.AdoptionService.AdoptionPlan;
import io.wharf.coordinator.statement.RowMatcher.FileOverlap;
import io.wharf.storage.file.DataFile;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides on one new file of which the table has only some rows.
 *
 * <p>Invariant: chance explains a repetition only if the rows of that file or of the table repeat
 * each other at a comparable rate. If rows are drawn at random, the share of a set's rows that have
 * an equal one in the set is also the probability that it has a further row.
 */
record OverlapRule(RowMatcher matcher) {
  /** A smaller share of a new file counts as duplicates that its source has delivered. */
  static final double MIN_SCATTERED_SHARE = 0.05;

  private static final double MIN_CONTAINED_SHARE = 2.0 / 3;

  /** The share of the positions of a run that must be repeated. The others may be deleted. */
  private static final double MIN_RUN_DENSITY = 0.95;

  /** Fewer rows allow no estimate of a rate. */
  static final int MIN_ROW_COUNT = 50;

  /** The factor by which a repetition must exceed the rate of duplicates. */
  private static final int MIN_RATE_RATIO = 8;

  private static final int MAX_SAMPLE_ROW_COUNT = 1024;
  private static final int MAX_SAMPLED_FILE_COUNT = 16;

  /**
   * Returns why the only file of {@code plan} is suspect, or null if it is not.
   *
   * @param sampledShare the share of a sample of its rows that the table has exactly once
   */
  @Nullable String findRefusalReason(AdoptionPlan plan, double sampledShare) {
    DataFile file = plan.files().getFirst();
    List<FileOverlap> overlaps =
        matcher.listOverlaps(plan).stream()
            .filter(overlap -> !isBatchOverlap(overlap))
            .sorted(Comparator.comparingLong(FileOverlap::rowCount).reversed())
            .toList();
    long repeatedCount = overlaps.stream().mapToLong(FileOverlap::rowCount).sum();
    double repeatedShare = (double) repeatedCount / file.rowCount();
    FileOverlap contained =
        overlaps.stream()
            .filter(overlap -> overlap.rowCount() >= MIN_ROW_COUNT && isContained(overlap))
            .findFirst()
            .orElse(null);
    boolean isScattered =
        sampledShare > 0 && repeatedCount >= MIN_ROW_COUNT && repeatedShare >= MIN_SCATTERED_SHARE;
    if (contained == null && !isScattered) {
      return null;
    }
    double ownDuplicateShare =
        1
            - (double) matcher.countSingleRows(plan, MAX_SAMPLE_ROW_COUNT)
                / Math.min(file.rowCount(), MAX_SAMPLE_ROW_COUNT);
    if (contained != null && ownDuplicateShare < computeShare(contained) / 2) {
      return "it has %d of the %d live rows of another of its files"
          .formatted(contained.rowCount(), contained.version().getLiveRowCount());
    }
    // repeatedShare counts each of the table's equal rows, and sampledShare is imprecise.
    double maxDuplicateShare = Math.min(repeatedShare, sampledShare) / MIN_RATE_RATIO;
    return isScattered
            && ownDuplicateShare < maxDuplicateShare
            && estimateDuplicateShare(plan, overlaps) < maxDuplicateShare
        ? "its %d rows repeat %d rows of the table, which has few or no duplicates among those"
            .formatted(file.rowCount(), repeatedCount)
        : null;
  }

  private static double computeShare(FileOverlap overlap) {
    return (double) overlap.rowCount() / overlap.version().getLiveRowCount();
  }

  private static boolean isContained(FileOverlap overlap) {
    return computeShare(overlap) >= MIN_CONTAINED_SHARE;
  }

  /** Returns whether the rows are the last ones of an earlier batch, as after a redelivery. */
  private static boolean isBatchOverlap(FileOverlap overlap) {
    long runLength = overlap.version().file().rowCount() - overlap.minPosition();
    return !isContained(overlap) && overlap.rowCount() >= MIN_RUN_DENSITY * runLength;
  }

  private double estimateDuplicateShare(AdoptionPlan plan, List<FileOverlap> overlaps) {
    List<DataFile> files =
        overlaps.stream()
            .limit(MAX_SAMPLED_FILE_COUNT)
            .map(overlap -> overlap.version().file())
            .toList();
    int maxSampleCount = MAX_SAMPLE_ROW_COUNT / files.size();
    return (double) matcher.countDuplicateRows(plan, files, maxSampleCount)
        / files.stream().mapToInt(file -> Math.min(file.rowCount(), maxSampleCount)).sum();
  }
}
