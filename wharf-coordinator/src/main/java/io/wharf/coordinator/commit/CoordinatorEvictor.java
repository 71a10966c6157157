package io.wharf.coordinator.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.wharf.storage.ObjectStore;
import io.wharf.table.Snapshot;
import io.wharf.table.log.CommitLog;
import io.wharf.table.model.Coordinators;
import io.wharf.table.model.Incarnation;
import io.wharf.table.model.Incarnation.State;
import io.wharf.tuning.FastPath;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes a lost coordinator from the membership view, so that reads need no store request again.
 * One thread calls it, once a second.
 *
 * <p>No answer depends on the timeout: a removed incarnation acknowledges nothing after its removal
 * until it has rejoined through a witness. So that one which is only cut off from its peers keeps
 * serving, it writes heartbeats to the store, and stays listed. See journal/lost-coordinator.md.
 */
final class CoordinatorEvictor {
  private static final Logger LOGGER = LoggerFactory.getLogger(CoordinatorEvictor.class);
  private static final String HEARTBEAT_PREFIX = "gc/heartbeats/";
  private static final int MAX_UNCHANGED_COUNT = 4;

  /** With one witness left, its loss would also stop the removed coordinator when that returns. */
  private static final int MIN_REMAINING_COUNT = 2;

  /** A stored heartbeat, which is empty if absent, and how often it was read again unchanged. */
  private record Observation(ByteBuffer heartbeat, int unchangedCount) {}

  private final CommitLog log;
  private final ObjectStore store;
  private final LogFollower follower;
  private final CoordinatorMembership membership;
  private final Map<Incarnation, Observation> observations = new HashMap<>();

  CoordinatorEvictor(CommitLog log, LogFollower follower, CoordinatorMembership membership) {
    this.log = log;
    this.store = log.getEnvironment().store();
    this.follower = follower;
    this.membership = membership;
  }

  /** Only the coordinator that {@code runsMaintenance} removes another. */
  void checkPeers(boolean runsMaintenance) throws IOException {
    Snapshot known = log.getLatest();
    Coordinators view = known.getCoordinators();
    List<Incarnation> silent =
        view.incarnations().stream()
            .filter(other -> !follower.isResponsive(other.address()))
            .toList();
    observations.keySet().retainAll(silent);
    if (silent.isEmpty()
        || !store.isRemote()
        || view.incarnations().size() <= MIN_REMAINING_COUNT) {
      return;
    }
    store.put(
        getHeartbeatName(follower.getAddress()),
        List.of(ByteBuffer.wrap(log.getEnvironment().createId().toString().getBytes(UTF_8))));
    if (!runsMaintenance || !gainsFromRemoval(view, silent)) {
      observations.clear();
      return;
    }
    for (Incarnation other : silent) {
      if (countUnchangedHeartbeats(other) >= MAX_UNCHANGED_COUNT) {
        LOGGER.warn(
            "removing incarnation {} at {}, which answers no peer and writes no heartbeat to the store",
            other.id(),
            other.address());
        membership.logRemoval(known, other);
        return;
      }
    }
  }

  private static boolean gainsFromRemoval(Coordinators view, List<Incarnation> silent) {
    List<Incarnation> remaining =
        view.listWitnesses().stream().filter(witness -> !silent.contains(witness)).toList();
    return FastPath.REPORT_BARRIER.isEnabled()
        && remaining.size() >= MIN_REMAINING_COUNT
        && remaining.stream()
            .allMatch(witness -> witness.state() == State.ADMITTED && !witness.isProbeOnly());
  }

  private int countUnchangedHeartbeats(Incarnation other) throws IOException {
    byte[] bytes = store.get(getHeartbeatName(other.address()));
    return observations
        .merge(
            other,
            new Observation(ByteBuffer.wrap(bytes == null ? new byte[0] : bytes), 0),
            (previous, next) ->
                previous.heartbeat().equals(next.heartbeat())
                    ? new Observation(next.heartbeat(), previous.unchangedCount() + 1)
                    : next)
        .unchangedCount();
  }

  private static String getHeartbeatName(String address) {
    return HEARTBEAT_PREFIX + UUID.nameUUIDFromBytes(address.getBytes(UTF_8));
  }
}
