# Some window frames need a whole peer group in memory

**Found by** the work on [windows larger than memory](../analytic-sql.md#window-partitions-larger-than-memory). **Not fixed**, and no fix was attempted. The statement fails with 53200, and no node exits.

**Symptom.** `sum(id) OVER (ORDER BY day RANGE 1 PRECEDING)` fails on 3 million rows of two days with 256 MiB. So does a frame with `EXCLUDE GROUP`.

**Cause.** `SlidingEvaluator` widens a chunk until it holds both ends of each frame. `OuterPeers` summarizes only the peers of a row, and not the groups at an offset from it.

**A fix** would find each frame's ends in the spilled partition, and merge the states of the blocks between them. That is a second evaluator.

**Test.** `large_peer_group_exceeds_memory.py`, which is expected to fail.
