# A read makes no store request, and an append makes one round trip

## Problem

With 20 ms reads and 50 ms writes, each query read the next log slot, and each append made three requests in sequence: the check of the previous slot, the conditional PUT,
and a read of slot 0. The dashboard median was 34 ms against 7 ms on a directory, and 50 writers reached 155 commits/s. Each request had been added for a real fault, so each needed a replacement.

## Reads

The reports of [all logged incarnations](incarnations.md) miss no acknowledged commit, so on a remote store they come first, and the probe follows after 5 ms. A directory answers faster than a peer, and keeps the probe first.

The probe also made reads monotonic for commits that nobody has acknowledged. Reports keep that, because a coordinator applies what it shows, with one exception: a coordinator that is not
admitted and reaches no witness shows the last entry in the store, whose writer may still wait for its reply.

| Option | Why not |
|---|---|
| A report names the slot in flight, and such a round does not count | At 5 commits/s a quarter of all reads would probe the store, so the p99 would not improve |
| That coordinator refuses reads | After the loss of all coordinators nothing could be read until the declaration. [Chosen later](bugs/unwitnessed-read.md) |
| It waits until the entry is a second old, and a report does not count once its append is half a second old | Chosen at first. It needs the writer's clock to run, but only for this case. No acknowledged commit depends on it |

## Appends

| Removed request | What it protected | Replacement |
|---|---|---|
| The check of the previous slot, before the PUT | A stale committer filled no slot of a restored log | The name holds the warehouse id |
| | Nothing was acknowledged after a rollback | The check runs beside the PUT, and the reply waits for both |
| | Nothing was written after a gap | One entry can be. A reader that finds an entry in the store checks its predecessor, so no node builds on it |
| The read of slot 0, after the PUT | Nothing was acknowledged into another warehouse's store | It runs beside the PUT too |

Two first guesses were wrong:

- **Slot 0 seemed unnecessary once names held the id.** `StoreLossScenario` refuted that at seed 81. A PUT that is in flight while the store is replaced creates the leader's tail in the new store.
  Every later check of the tail then passes, and the old cluster commits forever beside the new warehouse.
- **The writer should delete its entry after a failed check.** A writer that pauses before that deletion could remove an acknowledged entry after the operator has put the lost ones back. So the entry stays, and the error names it.

A directory keeps the serial checks, which take microseconds. Several appends in flight were not tried, because an absent slot would no longer prove the tail.

## The upgrade

The first entry of a new build records the format version in the next flat slot, so a paused old committer collides with it. A new kind of change would not have stopped every old build: one that starts
from a checkpoint at that entry parses it without decoding its changes. So entries and checkpoints have a new envelope version. The builds of a15acfd6 and c25ce429 were each paused, overtaken and resumed:
both refused reads and writes, wrote no slot, and did not start again. The boundary between the two kinds of name is a part of the snapshot. An object beside the log would have needed rules for its own loss and for a crash before its write.

## Group commit

With one append in flight, clients in a loop form two groups, because each group returns just after the next append has begun. That limits 50 writers to 500 commits/s at 50 ms. After a batch of four or more,
the leader now waits for up to three quarters of an append, until nine tenths of as many submissions have arrived.

The first rule kept waiting whenever 60% of them came. In `BatchCollectorTest`, that raised the mean latency of 200 independent commits a second from 75 ms to 83 ms, since steady arrivals reach that share too.
Now the arrivals must also be twice as frequent as during the append, or ever fewer batches wait. The cost is below 5% from 5 to 1,000 commits a second.

## What each change gains

`pgbench` ran point statements on a table of 50,000 rows, with 2 coordinators, 1 worker and the simulated store (20 ms reads, 50 ms writes). Clusters with one path switched off by `--disabled-fast-paths`
alternated with one that had all. The figures are those of the last three rounds, and the deleted rows matched the acknowledged statements in each.
The machine had four to nine runnable threads for each core, so only the differences in round trips are reliable.

| Path | Measure | Off | On |
|---|---|--:|--:|
| `REPORT_BARRIER` | One client's SELECT, mean in ms | 33, 32, 32 | 3.9, 3.0, 1.7 |
| `CONCURRENT_TAIL_CHECK` | One client's DELETE, mean in ms | 122, 97, 101 | 89, 74, 72 |
| `COMMIT_DELAY` | DELETEs a second from 50 clients | 201, 238, 244 | 166, 230, 259 |
| `COMMIT_DELAY` | The same from 16 clients on two cores | 114, 116, 110 | 102, 120, 126 |

So these runs show no gain from the delay. Under that load the clients probably returned later than the leader waits. Its gain is shown only in simulated time, where the latency of 50 clients in a loop falls from
over 1.7 appends to under 1.3. Under the same load, a quarter to two fifths of the read barriers waited 5 ms for a report, and so probed the store too.

Four more alternating rounds ran `bench writers` with 50 clients for 5 s, on 2 coordinators and 2 workers of 512 MiB, again on a busy machine. Its last phase reached 212, 252, 271 and 276 commits/s with the delay,
and 205, 266, 270 and 275 without. That is no gain either. These runs were far below the rate that two appends for each commit allow, so the delay still needs a measurement on a quiet machine.

## The delay, and the limit of 50 writers

Two clusters with 2 coordinators and 4 workers each ran `pgbench` in turn for 7 s, with customer DELETEs and point UPDATEs on 10 million rows. They shared 8 vCPUs of a busy machine with their stores, and the rows were not checked.

| Commits/s | With `COMMIT_DELAY` | Without |
|---|--:|--:|
| 16 clients | 159, 167, 173 | 153, 158, 160 |
| 50 clients | 275, 376, 417 | 344, 381, 402 |

The delay gains 4 to 8% in each round with 16 clients, and nothing with 50, whose statements probably need most of its time on these cores. It stays for the former. A quiet machine was still not tried.

Without the delay, each commit takes two batches, so 50 writers reach at most 25 divided by a batch's duration. That is 500 a second only if a batch takes no longer than the store's 50 ms.
With it, a cycle is one batch plus the time in which all 50 clients run their next statement. In the last phase of `bench writers`, without a profiler, a batch took 68 ms at 350 commits/s.
A run under the profiler, on newer JVMs, divided a batch of 25 commits and 82 KB as follows:

| Step of the commit thread | ms |
|---|--:|
| Validation against the previous entry | 3.3 |
| Validation inside the entry, and applying its statements to the snapshot | 15.8 |
| Row checks, and encoding | 1.4 |
| The PUT, with the store's sync and the SDK | 60.6 |
| Installing the entry | 1.3 |

Building the next entry during the append would leave the PUT, and so 410 to 480 commits/s. **500 needs either several appends in flight, or the delay and much cheaper statements.** Neither was built.

A small commit took 8.6 to 9.8 ms of CPU time on the four nodes in that last phase, against a target of 2. The coordinators had 5.1 to 6.0 of them, and the workers 3.5 to 3.8. That includes the JIT compiler
in the nodes' first 90 s, compaction, and cores that shared their caches with other work. The profile is flat, so nothing was changed:

| Work | Share of the coordinators' Java samples |
|---|--:|
| Binding, planning and scheduling the statement | 26 to 35% |
| Building an entry on the leader, or applying it on the follower. A DELETE marks about 100 files | 20% |
| GETs, probably most from read barriers that missed their 5 ms | 8% |
