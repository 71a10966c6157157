# Validation by row

**Problem.** `DELETE WHERE customer_id = x` must commit beside inserts whose bounds cover x. Only an
evaluator call, about 1 ms, can tell that they do not conflict, and more inserts commit during each
call. A loop that retries until nothing is new never ends, and refusing is a false conflict.

## Options

Only the last was built; the others were rejected on paper.

1. Evaluate inside the committer, one statement after another: at most 1,000 commits/s.
2. Fix each statement's position in the order on arrival, and evaluate on its own thread. It ends, but
   one slow evaluation holds back every later statement.
3. Build a tentative entry, evaluate the checks of all its statements in parallel, and drop those that
   match. Dropping statements only removes checks, so one round is enough.

The last step has bounds: 500,000 rows a statement, 200 ms, no reads of vectors or maps. A statement
that exceeds them, or that matches, goes back to its own thread, where bisection finds the winner.
After three overruns the bounds are lifted, so that it ends. Small statements go first in an entry, so
they never examine a MERGE in the last step. Cheap checks are not evaluated early, because the last
step needs a call anyway: 50 intervening inserts cost one call.

## Measurements

Two coordinators in one process, a directory store, 365 files, no statement execution, an evaluator
that sleeps 1 ms, runs of 3 s. The machine's load average was 20 to 35 on 32 cores, and it fell
between the two columns, as did the store's write time (3.7 ms, then 1.5 ms). So the difference
overstates the gain.

| commits/s, three runs, the first of them cold | bitmaps per file | marker digests |
|---|---|---|
| 50 deleters, 100 files each | 309, 830, 894 | 1,457, 1,926, 1,913 |
| 24 such deleters, 26 inserters whose bounds cover the keys | 1,116, 1,219, 1,240 | 2,576, 2,183, 2,262 |
| 5 writers of one row | 99, 240, 281 | 284, 332, 320 |
| 200 writers of one row | 148, 248, 176 | 275, 325, 307 |

No statement was refused in the first two rows. A profile of the first version put 44% of the
committer's time in intersecting the bitmaps of each pair of statements. Now a statement with up to
2,048 inline markers has a sorted array of their hashes, and bitmaps are compared only if two arrays
share one.

## Reservations

If retries only reserved, each of 200 writers of one row would execute, wait for an older one, and
lose again. So a retry also waits, before it takes its snapshot, for older reservations that constrain
the same columns to overlapping values. That makes a queue: above, no statement was refused twice. The
rule is narrow on purpose, since a privacy delete's bounds overlap nearly every MERGE. Each waiter
watches one predecessor, so a commit wakes one thread.

A writer that waited for a reservation is validated again, rather than refused because the owner
committed. It gets 40001 whenever the owner changed a row that it read, and commits otherwise.

## Slow writes beside a MERGE

On 300 workers, writes that shared no row with the MERGE had a p99 of 6.2 s. **Wrong guess:** their checks against its 80 million keys. The client's
record showed that point updates had a p99 of 0.76 s. Every INSERT that took over 0.8 s overlapped a range UPDATE, and ended with its commit or its first attempt: 1,000 new rows of the newest day
nearly always include its hub. They are true phantoms, so no finer check helps.

| Option | Outcome |
|---|---|
| Order the UPDATE before the inserts | Rejected. A query may have seen the inserts without the UPDATE |
| Scan the inserted files themselves at the end | Not built. Compaction may have removed them, and validation would need a list of exempt files |
| **Move to a newer snapshot, and scan the files that are new in it** | Chosen. The first pass's rows are already deleted there, and validation is unchanged. It costs a long statement one more log entry |

The other slow writes came just after the MERGE, when four coordinators together resumed 200 waiters a second. The rate now falls with the wait, to 10 a second in all.

On 100 workers, about 13 s passed between the MERGE's last stage and its commit. By the source, the committer read each of 4,000 deletion vectors with its own request,
and waited for some of them at each commit that it passed. It now reads each object once, in advance. This cause was not confirmed by a profile.

## Conservative cases

ALTER TABLE and DROP TABLE conflict with every concurrent statement on the table, and TRUNCATE with
every one that read it, even if the table was empty. A row that a transaction inserted and deleted
again still counts as added.
