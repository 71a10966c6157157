# Large grants filled the log's history, which did not count them

**Found by** `bench overload`. In a run of 30 minutes on 1 GiB heaps, one REVOKE on many columns took 52 s, during which both coordinators were nearly out of heap and refused connections.

**Symptom.** On an idle cluster, each REVOKE on 7,500 columns from 100 roles left 77 MiB on a coordinator, although it changed nothing. Alternating with GRANT, the live heap reached 428 MiB. The history's share is 128 MiB.

**Cause.** Decoding made a string for each pair of object and grantee. `HeapSizes` counted neither those, nor the privileges and views that only older snapshots retain.

**Fix.** Grants share their names. A retained snapshot also weighs what the following commits allocate for privileges and views, since comparing two catalogs would take time in proportion to their size.

**Result.** In the same sequence of 10 statements, both coordinators stay at 150 MiB.

**Left.** Such a statement still takes the commit thread for 1 to 6 s. Whether it can stall a loaded coordinator for longer is unknown.
In a profile of five such statements, two thirds of that thread's time applied the 750,000 pairs of object and grantee: for the entry, and before that for the limit on definitions. A fifth parsed the written entry again.
Removing those repetitions would leave over a second. A fix must apply the grants outside that thread, or store one change for all objects, which needs a new log format. Neither was tried.

**Test.** `LogHistoryTest`. `LargeGrantTest` counts the grantees that the commit thread visits, and expects its bound to fail. `manual/large_revoke_stalls_commits.py` shows the delay.
