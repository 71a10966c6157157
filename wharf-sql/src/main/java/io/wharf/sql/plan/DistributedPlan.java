package io.wharf.sql.plan;

import java.util.List;

/**
 * An executable statement.
 *
 * @param fragments producers before their consumers; at most one goes to the client
 * @param reads one for each scan of a current snapshot that the result depends on
 * @param generatedRowCount the estimated rows that a modification gets from VALUES, series and past
 *     versions; 0 for a query
 */
public record DistributedPlan(
    List<Fragment> fragments, List<TableRead> reads, long generatedRowCount) {
  /**
   * The read set of one scan: adding or removing a row that fails the scan's filter or one of its
   * dynamic filters cannot change the statement's effect. The filter is deterministic.
   *
   * @param coveredByDeletes whether every row of the read set reaches the statement's
   *     ToPositionDeletes destination
   */
  public record TableRead(PlanNode.Scan scan, boolean coveredByDeletes) {}
}
