package io.wharf.table.model;

import java.util.List;

/**
 * The results of a keyed transaction's writing statements, which its retries return.
 *
 * @param results the distinct results
 * @param repetitions the results of the committed writes, in order and run-length encoded
 * @param checksums of the first committed writes, so that another transaction is refused early
 * @param discarded the writes that failed or were rolled back to a savepoint
 * @param targetIds the permanent tables that the writes changed, and that existed after the commit
 */
public record StoredWrites(
    List<Result> results,
    List<Repetition> repetitions,
    List<Long> checksums,
    List<Discarded> discarded,
    List<Long> targetIds) {
  /** A key stores no larger results. */
  public static final int MAX_BYTES = 4096;

  public static final int MAX_CHECKSUM_COUNT = 32;

  /** What a statement changed. */
  public enum Effect {
    PERMANENT,
    /** Only temporary tables and views. */
    TEMPORARY,
    /** It is DDL that found nothing to do. */
    NONE,
    FAILED,
    /** Permanent and temporary relations at once. Format 4 stored this as {@link #PERMANENT}. */
    MIXED
  }

  /**
   * The result of one statement.
   *
   * @param text the command tag, or the name of the {@code SqlState} of a failure
   * @param settingNames the settings that it read
   * @param copyColumnCount the number of columns of COPY FROM STDIN, and otherwise 0
   */
  public record Result(
      Effect effect, String text, List<String> settingNames, int copyColumnCount) {}

  /** {@code count} consecutive writes with one result. */
  public record Repetition(int resultIndex, int count) {}

  /** {@code checksum} identifies the statement and the writes that preceded it. */
  public record Discarded(long checksum, int resultIndex) {}

  /** Returns the approximate length of the stored form. */
  public int estimateBytes() {
    int byteCount =
        3 * repetitions.size() + 10 * discarded.size() + 8 * (checksums.size() + targetIds.size());
    for (Result result : results) {
      byteCount += 8 + result.text().length() + String.join("  ", result.settingNames()).length();
    }
    return byteCount;
  }
}
