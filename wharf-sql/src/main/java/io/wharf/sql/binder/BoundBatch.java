package io.wharf.sql.binder;

import io.wharf.sql.plan.LogicalStatement;

/**
 * Several executions of one prepared statement, as one statement.
 *
 * @param statement has the effect of the executions if no two of them have one key. If it has a
 *     RETURNING column, that is the index of the execution that changed a row. Otherwise each
 *     execution changes one row.
 * @param inspection reads no table. It fails if a parameter is invalid for the statement, and
 *     otherwise has a row for each execution: its index, whether it is subject to {@code
 *     precedence}, its key, the values that must be equal for that, and further columns. Executions
 *     with different keys, or with a NULL in the key, change different rows.
 * @param keyColumnCount 0 if the order of the executions does not matter
 * @param scansTable whether no index or sort order finds the rows of a key
 */
public record BoundBatch(
    BoundStatement.Modify statement,
    LogicalStatement.Query inspection,
    int keyColumnCount,
    int comparedColumnCount,
    Precedence precedence,
    boolean scansTable) {
  /** What two consecutive executions with one key amount to. */
  public enum Precedence {
    /** The second one depends on the result of the first. */
    NONE,
    /** The second one changes no row. */
    FIRST,
    /** The second one alone has the effect of both, and the row count of each. */
    LAST
  }
}
