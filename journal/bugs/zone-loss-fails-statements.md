# The loss of a zone, or a reset of connections, failed statements

- **Found by:** an independent model-run test of distributed execution under faults.
- **Symptoms:** large results failed with 58030 or 53000 when 12 of 36 workers were killed. A reset of 0.4 s failed an UPDATE as the killer of workers that never exited.
- **Cause:** a closed connection counted as an exit, and a failed fetch as a fault of the reader, both at once. A reader names one lost producer in each attempt,
  so each worker of the zone cost it an attempt. The failure detector compared addresses, and so missed the output of a restarted worker.
- **Invariant:** no sign of a loss counts against a statement or a healthy worker before a probe could decide it.
- **Fix:** `SuspectedExit` records the process and the time. An answer of that process disproves it. A statement waits up to 5 s for that answer before it fails.
  From its second failed fetch, a reader waits for the verdict. A producer that is gone costs the reader no attempt, and the output of all unreachable and restarted workers is discarded with it.
- **Rejected:** judging the fetches later without waiting. A reader that is cut off would use up its producers' attempts within one probe interval.
- **Cost:** a statement that really crashes workers fails up to 5 s later. A second failed fetch waits for one probe, 0.2 to 0.8 s by the probe intervals.
- **Tests:** `CorrelatedLossTest`. On the old code, 5 of its 200 seeds with a restarted zone fail, as does the case of the reset.
