package io.wharf.worker.protocol;

import io.wharf.exec.copy.RejectedRow;
import io.wharf.exec.pipeline.OperatorFigures;
import io.wharf.exec.scan.ScanStatistics;
import io.wharf.rpc.NodeAddress;
import java.util.List;

/** The outcome of an attempt that raised no error of its own. */
public sealed interface TaskReply {
  /** The attempt produced {@code output}. {@code operatorFigures} is empty without profiling. */
  record Succeeded(
      TaskOutput output,
      ScanStatistics scanStatistics,
      List<OperatorFigures> operatorFigures,
      List<RejectedRow> rejectedRows)
      implements TaskReply {}

  /** Pages that {@code node} should hold could not be read. */
  record InputLost(NodeAddress node) implements TaskReply {}
}
