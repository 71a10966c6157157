package io.wharf.bench.oracle;

/**
 * The position that an engine reports for a statement in its serial order.
 *
 * @param sequence the log entry
 * @param index the position of a commit within the entry
 */
public record LogPosition(long sequence, int index) implements Comparable<LogPosition> {
  /** Returns the position of a read, which follows every commit of entry {@code sequence}. */
  public static LogPosition ofSnapshot(long sequence) {
    return new LogPosition(sequence, Integer.MAX_VALUE);
  }

  boolean isSnapshot() {
    return index == Integer.MAX_VALUE;
  }

  @Override
  public int compareTo(LogPosition other) {
    return sequence == other.sequence
        ? Integer.compare(index, other.index)
        : Long.compare(sequence, other.sequence);
  }

  @Override
  public String toString() {
    return isSnapshot()
        ? "snapshot " + sequence
        : "commit %d position %d".formatted(sequence, index);
  }
}
