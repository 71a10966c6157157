package io.wharf.exec.copy;

import java.io.IOException;

/** Splits UTF-8 input into records and fields. Not thread-safe. */
interface RecordReader {
  /**
   * Appends one record to {@code chunk}, or returns false at the end. An empty line has one empty
   * field.
   */
  boolean readRecord(RecordChunk chunk) throws IOException;

  /** Returns the 1-based line on which the current record starts. */
  long getLineNumber();
}
