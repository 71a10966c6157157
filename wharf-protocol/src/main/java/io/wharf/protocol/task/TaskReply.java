package io.wharf.protocol.task;

import io.wharf.exec.copy.RejectedRow;
import io.wharf.exec.pipeline.OperatorStatistics;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.rpc.NodeAddress;
import java.util.List;
import java.util.Map;

/** The outcome of an attempt that raised no error of its own. */
public sealed interface TaskReply {
  /**
   * The attempt produced {@code output}.
   *
   * @param operatorStatistics empty without profiling
   * @param releasedPositions by file id, the position from which it left a file to other tasks
   */
  record Succeeded(
      TaskOutput output,
      ScanStatistics scanStatistics,
      List<OperatorStatistics> operatorStatistics,
      List<RejectedRow> rejectedRows,
      Map<Long, Integer> releasedPositions,
      int storeRoundTripCount)
      implements TaskReply {
    public Succeeded withOutput(TaskOutput newOutput) {
      return new Succeeded(
          newOutput,
          scanStatistics,
          operatorStatistics,
          rejectedRows,
          releasedPositions,
          storeRoundTripCount);
    }
  }

  /** A relay got no reply: see {@link io.wharf.rpc.NodeUnreachableException}. */
  record Unreachable(boolean isDisconnection) implements TaskReply {}

  /** Pages that {@code node} should hold could not be read. */
  record InputLost(NodeAddress node) implements TaskReply {}
}
