package io.wharf.coordinator.scheduler;

import io.wharf.error.WharfException;
import io.wharf.protocol.task.TaskReply;
import java.util.List;
import java.util.Map;

/** What the nodes tell a {@link QueryStateMachine}. */
sealed interface TaskEvent {
  /** The attempt ended without an error of its own. */
  record Replied(Attempt attempt, TaskReply reply, long nanos) implements TaskEvent {}

  /** A relay merged the outputs of these attempts, so all or none of them must be accepted. */
  record Merged(List<Replied> replies) implements TaskEvent {}

  record Failed(Attempt attempt, WharfException failure) implements TaskEvent {}

  /** The attempt's relay failed, which says nothing about the attempt's own node. */
  record RelayLost(Attempt attempt) implements TaskEvent {}

  /** A {@link ResultSpool} has an outcome. It only wakes the statement's thread. */
  record SpoolEnded() implements TaskEvent {}

  /** The attempt will not read these files, by id, from these positions on. */
  record SplitsReleased(Attempt attempt, Map<Long, Integer> positions) implements TaskEvent {}
}
