package io.wharf.protocol.task;

import io.wharf.rpc.Request;
import java.util.List;

/** Asks how far the scans of some attempts are. The reply omits the attempts that have ended. */
public record FetchScanProgress(List<AttemptId> attempts)
    implements Request<List<FetchScanProgress.Progress>> {
  /** The rows that an attempt has scanned, and an estimate of its progress. */
  public record Progress(AttemptId attempt, long scannedRowCount, double finishedFraction) {}
}
