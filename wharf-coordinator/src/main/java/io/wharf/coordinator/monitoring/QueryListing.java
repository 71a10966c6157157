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
 */
public record QueryListing(List<QueryStatus> queries, List<NodeAddress> missingCoordinators) {
  /** Hides the texts and stages of the statements of other users, unless {@code canMonitor}. */
  public QueryListing restrictTo(String user, boolean canMonitor) {
    return new QueryListing(
        queries.stream().map(query -> canMonitor ? query : query.restrictTo(user)).toList(),
        missingCoordinators);
  }

  /** Returns the process id of the session that {@code query} waits for, or null if unknown. */
  public @Nullable Integer findBlockingProcessId(QueryStatus query) {
    UUID blockerId = query.blockerId();
    return blockerId == null
        ? null
        : queries.stream()
            .filter(other -> blockerId.equals(other.statementId()))
            .findAny()
            .map(QueryStatus::processId)
            .orElse(null);
  }
}
