package io.wharf.protocol.task;

import io.wharf.rpc.NodeAddress;
import io.wharf.rpc.Request;
import java.util.List;
import java.util.Map;

/**
 * Makes a worker start attempts of one stage on other workers, and merge their outputs. So a
 * coordinator exchanges messages with few nodes, however many run the stage.
 *
 * @param template the request of every member, but for the member's components
 */
public record RunTaskGroup(RunTask template, List<RunTaskGroup.Member> members)
    implements Request<RunTaskGroup.Reply> {
  /**
   * One attempt, and the node that runs it.
   *
   * @param inputs by exchange id, those that are not broadcasts
   */
  public record Member(
      NodeAddress node,
      int attemptNumber,
      int taskIndex,
      Map<Integer, FileList> files,
      List<Integer> tableBuckets,
      Map<Integer, ExchangePages> inputs,
      PushTargets pushTargets) {}

  /**
   * The attempts that succeeded promptly. {@link AwaitTask} returns the outcomes of the others.
   *
   * @param replies by attempt number
   * @param mergedAttemptNumbers the attempts whose rows are all in the reply of the first one. They
   *     must be accepted together, or not at all.
   */
  public record Reply(Map<Integer, TaskReply> replies, List<Integer> mergedAttemptNumbers) {}

  /** Waits for an attempt that a {@link Reply} omitted. */
  public record AwaitTask(AttemptId attempt) implements Request<TaskReply> {}
}
