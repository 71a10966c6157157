package io.wharf.worker;

/** The attempts that a node has started so far, and those of them that run or hold output. */
public record TaskActivity(long startedCount, int runningCount) {
  /** Returns whether the node has had no attempt since {@code earlier}. */
  public boolean isIdleSince(TaskActivity earlier) {
    return runningCount == 0 && equals(earlier);
  }
}
