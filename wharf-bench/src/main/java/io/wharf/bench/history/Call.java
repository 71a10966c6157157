package io.wharf.bench.history;

/**
 * One statement or transaction, as its client saw it. Times are from one monotonic clock.
 *
 * @param sqlState empty if the call succeeded
 */
record Call(
    String kind,
    Category category,
    int coordinatorIndex,
    long sentNanos,
    long completedNanos,
    Outcome outcome,
    String sqlState,
    String message) {
  enum Category {
    WRITE,
    FRESH_READ,
    STALE_READ,
    OTHER
  }

  enum Outcome {
    SUCCEEDED,
    /** It had no effect, and never will. */
    FAILED,
    /** It may take effect at any time after it was sent, or never. */
    UNKNOWN
  }

  boolean hasSucceeded() {
    return outcome == Outcome.SUCCEEDED;
  }

  static boolean isConnectionError(String sqlState) {
    return sqlState.startsWith("08") || sqlState.equals("57P01");
  }

  static double toSeconds(long nanos) {
    return (double) nanos / 1e9;
  }

  @Override
  public String toString() {
    return "%s on coordinator %d from %.4f s to %.4f s, %s %s %s"
        .formatted(
            kind,
            coordinatorIndex,
            toSeconds(sentNanos),
            toSeconds(completedNanos),
            outcome,
            sqlState,
            message)
        .strip();
  }
}
