package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record that {@code ON_ERROR ignore} skipped.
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

  /** Throws the error of the first of {@code rows} if there are more than {@code limit}. */
  public static void requireWithinLimit(List<RejectedRow> rows, int limit) {
    if (rows.size() > limit) {
      throw rows.getFirst()
          .toError("; more than REJECT_LIMIT (%d) rows are invalid".formatted(limit));
    }
  }

  WharfException toError(String suffix) {
    String column = columnName == null ? "" : ", column \"" + columnName + "\"";
    return new WharfException(
        sqlState, inputName + ", line " + lineNumber + column + ": " + message + suffix);
  }
}
