package io.wharf.bench.dashboard;

/**
 * One statement, with its parameters as literals.
 *
 * @param arrivalNanos the offset from the end of the warm-up, which is negative within it
 */
public record Request(Kind kind, String name, long arrivalNanos, String sql) {
  /** In lower case, these are the kinds of a workload's sections that define statements. */
  public enum Kind {
    QUERY,
    WRITE,
    INSERT,
    MERGE,
    CHECKSUM;

    public boolean isRead() {
      return this == QUERY || this == CHECKSUM;
    }
  }
}
