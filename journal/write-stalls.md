# Slow writes beside a MERGE, and the MERGE's own tail

All runs had the simulated cloud store (20 ms reads, 50 ms writes) and 60 million rows, unless they say otherwise. The nodes, the store and the driver shared 8 vCPUs
of a busy machine. **Each figure is one run.** No answer was wrong.

## Problem

In `mixed` at `standard` scale, the p99 of the writes that share no row with the MERGE was 600, 584 and 4,964 ms, against 266 to 469 ms on an earlier build.
`mixed --erase-domain 20` had twice shown slow commits for 12 s. On 30 machines, 29 s of a MERGE's 64 s were outside its stages. Nothing recorded where a write waits,
so the first change was the log's `write_phases_ms`, and the leader's line for a slow submission.

**Neither the 4,964 ms nor the 12 s was reproduced, and their causes remain unknown.** At the default write rate, with a MERGE of 600,000 rows, the slowest such write took 162 ms.
Five times that rate, and temporary timers in the commit thread, showed the four causes below.

## Causes

| Observation | Cause | Change |
|---|---|---|
| INSERTs took 1.0 to 1.5 s just after the MERGE. On 30 machines they took up to 6 s, while 120 DELETEs resumed | A writer that has waited 0.3 s for any reservation joined one queue with all of the MERGE's waiters. That is from reading; on 30 machines it is not confirmed | Each reservation paces its own waiters |
| The commit thread waited 172 ms for the MERGE's own check, and then 126 ms for an UPDATE's check of 43 new files | It deferred a slow check only if most of the entry was ready, which a statement alone in its entry never is | A first attempt is deferred without a scan if a check has a stored key set, or more than 4 stored files |
| Entries with several RESERVEs waited up to 122 ms | Each writer was checked against the reservations of its own entry, whose owners take their snapshots after that entry | Those checks are gone |
| A retried `ERASE FROM DOMAIN` took 2.4 to 2.9 s, of which reservations took 1.8 to 2.2 s | Each of the 20 members logged its own | One commit reserves all, and an extension that adds nothing is not logged |

The last change took a retried erasure from 2.4 to 2.9 s to 0.6 s, and its reservations to 0.07 to 0.15 s.
The first three were measured only together, and with other changes, at five times the write rate and with a MERGE of 2 million rows. The builds ran in turn:

| | Before | After |
|---|--:|--:|
| p99 of the writes that share no row with the MERGE, ms | 666, 1,235, 7,746 | 504, 879, 1,450 |
| MERGE, s | 6.0, 8.4, 15.4 | 5.1, 6.0, 7.7 |

**These runs prove no gain.** The MERGE's own time shows that the machine was busier during each earlier build's run, and the p99 follows it. The third of those did not keep its write rate.
In simulated time, a writer that waits 0.4 s for one reservation, just after 50 others have waited 20 s for another, now commits within 0.3 s of its release. The others need 5 s.

In the run with 7,746 ms, the slowest INSERTs spent 3.7 s outside all timed phases, so before their execution or between it and their commit. No submission took over 2.2 s on the leader.
That run had 200 writes in flight, and a coordinator admits 32, so they probably queued. `write_phases_ms` omits that wait, which the query history has.

**Wrong guess:** the committer's timeout of 1 s. It applies from a submission's fourth round, and none had more than three in eight runs.

The commit thread still waits for checks of inline files, of up to 4 stored files, and of second attempts. These options were rejected on paper:

| Option | Why not |
|---|---|
| Defer every check that reads the store | Writers of stored files that check each other would commit one for each append, or need a third append each |
| Check against the entry in flight, during its append | It hides the checks against the previous entry, but not those inside an entry |

## After the stages

`mixed --clustered --corrections 2000000` on 7 workers with one thread each gave every worker about 420 changed files, as on the 30 machines.
The views' deltas of removed rows took 9 s, and those of added rows 3 s. Each file's new deletion vector was one GET, and a bulk job has three requests in flight beside dashboards.
Warming and the scans of deleted rows now read the vectors of one object together, as the committer already did.

| Phase, s | One GET for each vector | By object |
|---|--:|--:|
| Stages | 13.4 | 11.0 |
| Warming, which times out at 2.5 s | 2.7 | 3.0 |
| Remaining wait for the deltas | 6.6 | 1.4 |
| Commit | 0.4 | 0.6 |
| Whole MERGE | 24.3 | 17.2 |

The change does not touch the stages, so their difference is noise. With 600,000 corrections most vectors were inline, and the deltas took only 2 s, which hid the cause in a first run.

With this change, the MERGE of 8 million rows on 30 machines took 89 s: 2.8 for the prediction, 70 for the stages, 4.1 for warming, 10.7 for the deltas and 1.3 for the commit.
Its buckets were unevenly placed. The deltas there waited for the added rows, in 4,600 new files that their holders had to fetch. That remains.

## On 100 workers

With the plain layout, the writes that share no row with the MERGE had a p99 of 0.3 to 0.9 s during it, in four runs without faults. With a zone lost during the MERGE it was 0.95 s, and the slowest took 1.0 s.
So the 5 s did not recur, except in [the first run with a lost zone](zone-loss-under-load.md#a-run-on-100-workers), where nearly everything stalled. The bucketed layout, which had shown them, was not run again.

A DELETE of rows that the MERGE has reserved still waits until the MERGE ends, and holds its connection meanwhile. That is what lets the MERGE commit. A client with a small pool can bound the wait with `lock_timeout`.
