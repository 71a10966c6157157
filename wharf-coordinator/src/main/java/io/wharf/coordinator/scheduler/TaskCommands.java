package io.wharf.coordinator.scheduler;

import io.wharf.protocol.task.AttemptId;
import io.wharf.rpc.NodeAddress;
import java.util.List;

/** What a {@link QueryStateMachine} asks of the nodes. Outcomes return as {@link TaskEvent}s. */
interface TaskCommands {
  /** Starts attempts of one stage. */
  void startAttempts(List<Attempt> attempts);

  /** Cancels attempts on {@code node}, and frees their output. */
  void releaseAttempts(NodeAddress node, List<AttemptId> attemptIds);

  /** Frees small outputs on {@code node} with the next message to it, such as a probe. */
  void releaseLater(NodeAddress node, List<AttemptId> attemptIds);

  /** Tells {@code reader} that the exchange output on {@code producer} is lost. */
  void abandonProducer(Attempt reader, NodeAddress producer);

  /** Asks {@code attempt} to leave a part of its scan to {@code helperCount} other tasks. */
  void requestSplits(Attempt attempt, int helperCount);
}
