# Rejected rows of COPY exhausted the heap

- **Found by:** an independent model-run test of the clients.
- **Symptom:** 82 idle connections, each after a COPY with 9,000 invalid rows, ended a coordinator of 1 GiB. So did one COPY whose tasks each stayed
  within REJECT_LIMIT.
- **Cause:** neither the session nor the scheduler counted those rows.
- **Fix:** the session charges them to its connection, and a statement fails with 53200 once its tasks have returned a quarter of the heap.
- **Cost:** idle sessions hold that memory until their next COPY or DISCARD. The rows of running statements are bounded for each statement, and not in
  sum.
- **Tests:** `StatementMemoryTest.countsRejectedRowsOfSessionsAndOfOneStatement`.
