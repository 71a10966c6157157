package io.wharf.sql.plan;

import java.util.List;

/**
 * One output of a fragment: the rows of its root that satisfy {@code filter}. A task keeps its
 * output until the statement ends, so that consumers can be retried.
 *
 * @param keys the columns that HASH partitions by; those of exchanges into one join correspond in
 *     representation
 * @param rangeBounds of a RANGE exchange, the ascending first keys of all ranges but the first
 */
public record Exchange(
    int id,
    Kind kind,
    Expression filter,
    List<Variable> columns,
    List<Variable> keys,
    List<Long> rangeBounds) {
  public Exchange withRanges(List<Long> bounds) {
    return new Exchange(id, Kind.RANGE, filter, columns, keys, bounds);
  }

  /** How rows are divided among the tasks of the one consuming fragment. */
  public enum Kind {
    /** Every task reads all rows. A fragment with one task gathers its input this way. */
    BROADCAST,
    /** Rows with equal keys go to the same task. */
    HASH,
    /** Like HASH, but a task gets adjacent ranges of one LONG key. NULL is in the first range. */
    RANGE,
    /**
     * Each row goes to the task that scans the table bucket of its one key. The consumer has a scan
     * with {@link PlanNode.ScanBuckets}.
     */
    BUCKET,
    /** Each row goes to any one task. */
    ARBITRARY
  }
}
