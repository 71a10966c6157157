# An idle cursor made a worker's drain last until its timeout

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** `node drain` waited for `--drain-timeout`, and reported aborted tasks, while a client held a cursor and did not fetch.
- **Cause:** a drain waited for every attempt. Those of an idle cursor hold output that nobody fetches, although the cursor survives their loss.
- **Fix:** once all of its attempts only hold output, a draining worker asks their coordinators which statements are idle and recoverable (`FindIdleStatements`), and does not wait for those.
  A cursor is idle after a second without a request for a page. It is not recoverable while it streams rows beyond its spool limit.
- **Rejected:** releasing an attempt when its spool is complete. No thread drives an idle cursor, so the parts that reply later get no spool, and the output of earlier stages would remain.
- **Cost:** such a cursor repeats the lost tasks at its next fetch.
- **Tests:** `LargeResultRecoveryTest.idleCursorDelaysNoDrain` and `drainWaitsForCursorWithRowsBeyondSpoolLimit`, and `idle_cursor_blocks_drain.py`.
