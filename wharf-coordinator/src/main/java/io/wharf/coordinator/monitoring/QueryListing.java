package io.wharf.coordinator.monitoring;

import io.wharf.protocol.admin.QueryStatus;
import io.wharf.rpc.NodeAddress;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The statements of all coordinators that answered.
 *
 * @param queries ordered by start time
 * @param opposingWrites those of the transactions that {@code queries} wait for or lost to
 */
public record QueryListing(
    List<QueryStatus> queries,
    List<QueryStatus> opposingWrites,
    List<NodeAddress> missingCoordinators) {
  /** Hides the texts and stages of the statements of other users, unless {@code canMonitor}. */
  public QueryListing restrictTo(long userId, boolean canMonitor) {
    return canMonitor
        ? this
        : new QueryListing(
            queries.stream().map(query -> query.restrictTo(userId)).toList(),
            opposingWrites.stream().map(query -> query.restrictTo(userId)).toList(),
            missingCoordinators);
  }

  /** Returns the recorded writes of the transaction that {@code query} waits for or lost to. */
  public List<QueryStatus> listOpposingWrites(QueryStatus query) {
    UUID statementId = query.findOpposingId();
    return opposingWrites.stream()
        .filter(write -> write.statementId().equals(statementId))
        .toList();
  }

  /** Returns the process id of the session that {@code query} waits for, or null if unknown. */
  public @Nullable Integer findBlockingProcessId(QueryStatus query) {
    return query.blockerId() == null
        ? null
        : listOpposingWrites(query).stream().findAny().map(QueryStatus::processId).orElse(null);
  }
}
