# The rounds of a validation outlasted the statement's timeout

- **Found by:** an independent model-run test with one coordinator. Beside 160 inserted rows a second, the COMMIT of a small write with a very costly condition ran until its `statement_timeout` of 100 s, and got no 40001.
- **Cause:** each round of a validation checks the rows that arrived during the last one. The leader refused a statement only after four growing rounds in a row, but the rounds grow geometrically, and one shorter round restarted the count.
  A second coordinator hides this, because it takes the long validation for a stall.
- **Fix:** the rounds of 2 s or more that follow the first such round share one timeout: 20 s, or four times the first if that is longer. The session then [blocks the writers and validates again](slow-validation-fails-without-conflict.md).
- **Result:** in one run of the same script, the COMMIT got 40001 after 34 s, and blocked the writer for 10 s.
- **Rejected:** a timeout for the first slow round. Its rows are a finite backlog, which a long statement or a bulk change rightly causes.
- **Cost:** a validation that would have caught up very slowly, or that meets a second and far larger bulk change, now blocks writers and may get 40001.
- **Test:** `SlowPredicateTest`, on a simulated clock.
