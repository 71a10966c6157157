# A large result that survives a lost worker

**Problem.** A query failed with 58030 if it lost a worker after its first megabyte of rows. Pages were already numbered and acknowledged, which repairs a broken
connection. But a rerun has other pages, because threads take morsels in any order, so it cannot resume at a page or a row number.

| Option | Result |
|---|---|
| Store the whole result in the object store first | Not built. The first row waits for the last, a cursor on a large table computes all of it, and purges must find the objects. |
| Remember a hash of each delivered row, and drop those rows from a rerun | Not built. Every result pays for hashing, the hashes need 16 bytes for each row, and it is wrong for `random()`, `LIMIT` and floating-point sums. |
| Tag pages with their morsel | Not built. It holds only for pipelines without state, and needs changes in every sink. |
| Copy a task's rows to the coordinator's disk, and deliver complete tasks | Chosen. The session ends with that node anyway, and the existing retries do the rest. |

A task's first reply decides. If it has all rows, nothing new runs, so a short query pays one test of its replies. An `ORDER BY` needed no change: the coordinator
has read all of its input when it returns the first row.

A scan's task can be terabytes, so it is canceled and divided into parts of about 16 MiB of output. The first reply gives an estimate of the bytes for each scanned row, and each
finished part corrects it. If the rerun of an earlier stage may give other rows, no task is delivered before all are complete.

**Cost.** Each such row is written to the coordinator's disk once. A divided task's first two megabytes are computed twice, and each part builds its broadcast joins again.
The first row of a large join, aggregation or `generate_series` waits for a whole task, or for 1 GB of it.

These are seconds for a cursor over 6 million rows of about 44 bytes, read with `FETCH 1` and `MOVE ALL`, so no row was encoded for a client. Three workers and the coordinator shared a very busy
machine. The limits 0 and 1GB alternated three times after two warm-up rounds, and the CPU time is that of all nodes.

| Query | First row, streamed | Spooled | Total, streamed | Spooled | CPU, streamed | Spooled |
|---|--:|--:|--:|--:|--:|--:|
| Scan | 0.03 | 0.07-0.11 | 0.68-0.82 | 0.49-0.66 | 1.0-1.9 | 1.4-1.7 |
| GROUP BY | 0.26-0.35 | 0.57-0.74 | 0.96-1.17 | 0.72-0.88 | 2.7-3.2 | 3.1-3.6 |

The first estimate of a task's output was far too low, because a scan counts a segment when a thread begins it. Each task then overflowed at 64 MiB and ran again, which took 2.0 to 2.3 s of
CPU time and 0.16 to 0.25 s to the first row. The estimate now discounts 32 segments.

In one run, `COPY TO STDOUT` of 50 million rows on four workers lost one to SIGKILL after 12 million. The client received each row exactly once, in 9.5 s.

**Bugs that the tests found before the cursor was used.**

- The first simulated seed returned rows twice. While the read-ahead was full, the stage had no task, and the state machine took that for a stage that had not started.
- The combination test, with a window of a few bytes, failed with "did not finish in 12 attempts". A part of a tiny file and a large one overflowed, and was divided into itself.
  A division now also halves the splits.
