# Losing a zone during a MERGE

**Problem.** On 100 workers at 40 queries/s, a zone lost power during the MERGE and returned with empty disks after 78 s. Dashboard p99 rose to 17 s, 271 reads were shed,
the MERGE took 190 s instead of 48, and its scan grew from 113 to 1,266 tasks. [correlated-loss](correlated-loss.md) had already kept such a loss from failing statements.

## The number of tasks

Each lost task was divided among the second replicas of its files, which are deliberately spread over all other workers. So 34 lost tasks of 40 files became about 1,000 tasks of one or two.
Every survivor then ran 15 tasks of the MERGE at once, each with buffers for 100 buckets, and every consumer fetched from all of them. The simulation shows it with 48 workers:

| Option | Scan tasks after an exit; after silence |
|---|--:|
| Move each task by itself | 473; 472 |
| Combine the tasks whose workers are suspected, after a wait for further losses | 369; 113 |
| Also those whose exit a relay has reported, in groups with equal counts of attempts and failures | 201; 113 |
| The same, with all first failures in one group (`LostScanCombiner`). Chosen | 124; 113 |

The least possible is 80. The rest are stolen splits, and tasks that lost their relay.

- **A wrong first version** also combined the tasks of young statements, without a wait. All files then inherited the failures of the worst task, and went to workers that were still dying,
  so `killedThirdOfWorkersFailsNoQuery` failed with 58030. Now only statements older than 2 s combine, and no file inherits more failed nodes than its own task had.
- **Cost.** Such a statement repeats a lost scan 500 ms later.
- **Not covered.** Scans by bucket, scans that send rows to the client, and scans whose consumers already read slices of them still move task by task.

## Exchanges without the zone

The grid of a two-level exchange was the roster, so a third of its positions fell to substitutes, the same ones in every query. Returned workers got exchange tasks at once, while they were
loading their shards and had compiled little, and every wide query waited for the slowest of them.

A worker now counts as **joining** until most of its shards have been handed over. Direct exchanges and retries avoid it, and the grid leaves out a zone in which most workers are down or joining.
A grid of the individual live workers was rejected without a trial: each change gives every worker new peers, and a returning zone would change it once for each worker.

**Cost.** Long statements do not use joining workers either.

**Tests.** `DegradedClusterTest.lostZoneAddsFewTasksToLongScan` and `returnedZoneRunsNoTaskUntilItHasItsShards`.

## A run on 100 workers

With the changes above, a zone and its coordinator lost power 87 s before the MERGE, by an error of timing, and their workers were back from 11 to 33 s into it. So the run tested the outage and the return,
but not the combined tasks. **It failed:** 1,113 reads were shed, single stages took up to 83 s, and the MERGE took 134 s instead of 29. The traces showed these causes:

| Observation | Cause | Change |
|---|---|---|
| Stages of bucket slices took 26 to 83 s, nearly all of it queued on a few workers | A task on a worker without the slices had every holder scan whole files for one bucket | Hedges go only to a copy, and a stage without copies runs again as a shuffle |
| The MERGE's join started three times, and slice loads failed 12 times, with connection resets a minute after the return | A machine without power closes no connection, so each old one failed at its first use. The resets are logged, and that they also restarted the join is inferred | A node discards its connections to a peer that has a new incarnation (`Transport.discardConnections`) |
| Returned workers got a third of the MERGE's scan tasks, hedges, and an urgent slice load of 39 s | They looked idle | Joining workers take no stolen splits, are the last substitutes, and delay slice loads |
| Many short stages ended just after 3 s, with a last task of 0.1 to 1.5 s | A file whose only live holder stalled was hedged after the delay for cold tasks | A read of up to 4 million rows is hedged after 1 s. In the simulation, the slowest query fell from 2.9 s to under 2 |

TCP keepalive was rejected for the old connections, because it does not probe one with unacknowledged data, such as pushed pages.

**Not changed.** A hedge of a file whose shard a joining worker will get still goes to that worker, which may have loaded it. Hedges of the long scans of A1 and A2 made up to 750 discarded attempts, which read up to a quarter more rows.

**Tests.** `RpcNodeTest.callsRestartedPeerOnNewConnection` and `DegradedClusterTest.stalledOnlyHolderDelaysQueriesByLessThanTwoSeconds`. No test covers stealing or slice loads beside joining workers.

**The target was not met in that run.**

## Questions for many machines

One machine cannot give 100 workers a core, a disk and a network each. So these need a cluster:

1. When a zone loses power during the MERGE, and later returns with empty disks, does any statement on the other coordinators fail, and how slow do the dashboards and the MERGE become?
2. How long does adopting 2 billion rows take under a unique key, beside the time without one?
3. Does the history checker pass there with those rows loaded, including its VACUUM and its check for orphans?

The first is answered below. The adoption took [1.3 times as long](bugs/keyed-adoption-reads-grow-quadratically.md), and the checker [failed](bugs/open-purges-saturate-listings.md).

## The second run on 100 workers

At f04ba6bd, the zone lost power 6 s into the MERGE, and returned with empty disks 78 s later. The MERGE took 41.6 s, and no statement failed on the other coordinators. The 66 failed writes had all been sent to the lost one.
**Two windows of 10 s missed the p99 of 2 s,** with 3.8 and 2.0 s, and it stayed at 0.4 to 1 s until the run ended, 110 s after the return.

| Seconds | D7's median, ms | What it read |
|---|--:|---|
| 40 to 50, before the loss | 84 | Bucket slices |
| 60 to 80, during the MERGE | 160 to 170 | Their second copies, in about four queries of five |
| 90 to 110, after it | 310 to 620 | It shuffled on 67 workers |
| 110 to 130 | 1,600 to 1,750 | The same, while the driver repeated the reads that had timed out on the lost coordinator. The mean worker was 67% busy, and the slowest 90% |
| 130 to 240 | 270 to 570 | It still shuffled |

**Cause.** No load of slices ran while any owner was down or joining, so the MERGE made all of them stale for good.

| Option | Outcome |
|---|---|
| New slices for the 67 workers | Not built. They take 45 s to load. Coordinators that disagree on the lost workers would also evict each other's slices |
| Remove the zone from the roster early | Not built. It needs the same load, and new replicas, just when a third of the cores is missing |
| **Keep the buckets, and let loads skip the lost owners** | Chosen. The others need only the MERGE's deleted rows and new files, which took 5 s in a run without faults |

An owner is skipped after 5 s of silence, if its bucket's second owner is usable. The second owners are now chosen in other zones, which had depended on the order of the addresses.
The layout stays in use while the returned workers load their shards, and is replaced once all can load.

**Cost.** A worker that returns after 5 s with its caches makes queries shuffle until the loads have been repeated, if one ran meanwhile.

**Not changed.** The returned workers needed 75 s for their shards, because each loads one file at a time. A coordinator that starts during that time does not know that they are cold.

**Tests.** `BucketSliceTest.followsLargeChangesWhileOwnersAreLost` and `SliceLayoutTest`.

## The third run

The same fault ran on the same machines with that change, for 300 s. The latencies are those of the query history on the two other coordinators, because the driver's own include its 60 s timeouts on the lost one.

| One run each | No fault (a3b69ef3) | Second run | Third run | Target |
|---|--:|--:|--:|--:|
| MERGE, s | 29.2 | 41.6 | 44.9 | 58 |
| Worst p99 of 10 s, ms | 567, by the driver | 3,774 | 1,962 | 2,000 |
| Failed or shed on the other coordinators, apart from retried conflicts | 0 | 0 | 0 | 0 |
| Answers checked; wrong | Not checked | 13,060; 0 | 15,711; 0 | |

**The third run met the targets, but that of p99 by only 2%.** Its next worst windows had 1.3, 1.2 and 1.1 s. The p99 was 150 ms before the MERGE, and still about 550 ms at the end, 170 s after the return.
The second run's windows include the analysts' queries, and the third's do not. Its two bad windows came from D7.
