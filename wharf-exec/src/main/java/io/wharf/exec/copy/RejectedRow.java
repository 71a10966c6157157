package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import io.wharf.memory.HeapShare;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record that {@code ON_ERROR ignore} skipped. With {@link SqlState#WARNING}, it is instead an
 * example of the titles or empty rows that COPY skips by default.
 *
 * @param columnName null if the error concerns the whole record
 * @param fields the record's unquoted fields, joined by the delimiter and cut to a bounded length
 */
public record RejectedRow(
    String inputName,
    long lineNumber,
    @Nullable String columnName,
    SqlState sqlState,
    String message,
    String fields) {
  private static final int OVERHEAD_BYTES = 160;
  private static final long MAX_STATEMENT_BYTES = HeapShare.REJECTED_ROWS.getBytes();

  /** Returns the heap size of {@code rows}, if their text takes two bytes for each character. */
  public static long estimateHeapBytes(List<RejectedRow> rows) {
    return rows.stream()
        .mapToLong(
            row ->
                OVERHEAD_BYTES
                    + (long) Character.BYTES
                        * (row.inputName.length() + row.message.length() + row.fields.length()))
        .sum();
  }

  /**
   * Throws 53200 if the rows of one statement take {@code byteCount} bytes, and that is too much of
   * this heap. Each of its tasks may reach REJECT_LIMIT before their sum is checked.
   */
  public static void requireStatementFits(long byteCount) {
    if (byteCount > MAX_STATEMENT_BYTES) {
      throw WharfException.format(
          SqlState.OUT_OF_MEMORY,
          "out of memory: the invalid rows of this COPY take over %d bytes, which the coordinator's heap allows: correct the input, or load it in parts",
          MAX_STATEMENT_BYTES);
    }
  }

  public boolean isInvalid() {
    return sqlState != SqlState.WARNING;
  }

  /** Throws the error of the first invalid row if more than {@code limit} are invalid. */
  public static void requireWithinLimit(List<RejectedRow> rows, int limit) {
    if (rows.size() <= limit) {
      return;
    }
    List<RejectedRow> invalid = rows.stream().filter(RejectedRow::isInvalid).toList();
    if (invalid.size() > limit) {
      throw invalid
          .getFirst()
          .toError("; more than REJECT_LIMIT (%d) rows are invalid".formatted(limit));
    }
  }

  WharfException toError(String suffix) {
    return new WharfException(sqlState, formatMessage() + suffix);
  }

  /** Returns the message after the record's location. */
  public String formatMessage() {
    String column = columnName == null ? "" : ", column \"" + columnName + "\"";
    return inputName + ", line " + lineNumber + column + ": " + message;
  }
}
