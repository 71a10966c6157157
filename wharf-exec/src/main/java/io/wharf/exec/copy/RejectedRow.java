package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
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
