package io.wharf.exec.copy;

import io.wharf.error.SqlState;
import io.wharf.error.WharfException;

/**
 * Refuses an input in which some records end with a lone CR and others with LF or CRLF. One of the
 * two is then part of a value, and would split its row. Not thread-safe.
 */
final class LineEndCheck {
  private boolean hasCarriageReturn;
  private boolean hasLineFeed;

  void addRecordEnd(long lineNumber, boolean isLoneCarriageReturn) {
    hasCarriageReturn |= isLoneCarriageReturn;
    hasLineFeed |= !isLoneCarriageReturn;
    if (hasCarriageReturn && hasLineFeed) {
      throw WharfException.format(
          SqlState.BAD_COPY_FILE_FORMAT,
          "line %d ends with %s, unlike the lines before it: quote or escape the line breaks within values",
          lineNumber,
          isLoneCarriageReturn ? "a lone carriage return" : "a line feed");
    }
  }
}
