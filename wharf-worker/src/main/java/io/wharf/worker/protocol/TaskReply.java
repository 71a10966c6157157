package io.wharf.worker.protocol;

import io.wharf.exec.scan.ScanStatistics;
import io.wharf.rpc.NodeAddress;

/** The outcome of an attempt that raised no error of its own. */
public sealed interface TaskReply {
  /** The attempt produced {@code output}. */
  record Succeeded(TaskOutput output, ScanStatistics scanStatistics) implements TaskReply {}

  /** The node lacks descriptors that a {@link FileList} omitted. */
  record UnknownFiles() implements TaskReply {}

  /** Pages that {@code node} should hold could not be read. */
  record InputLost(NodeAddress node) implements TaskReply {}
}
