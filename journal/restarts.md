# Reads after restarts and healed partitions

## Problem

`LongHistoryTest` with 3 coordinators and a store of 20 ms reads and 50 ms writes [broke P7's limit of 5 s in three runs](history-checker.md#upserts-buckets-domains-and-views), and their records were lost.

All runs below have 3 coordinators, 4 workers, heaps of 1 GiB, the checker and the store on 10 vCPUs, which that workload nearly saturates. The machine's other vCPUs were busy. Each figure is from one run.
The short runs use a copy of the test that repeats one kind of fault. The first run, of 7 minutes at 261a5f32, had one violation and showed the first two causes.

## A start that never reached the log's tail

Two coordinators that restarted beside a third one accepted clients after 140 s, when the third one's commits stalled. A coordinator that is not yet listed reads the log's floor after each slot, so a
single entry costs it two requests, and it read no faster than the committer wrote. Groups brought it within 8 entries of the tail, but it returned only if the very next slot was absent.

The probes for groups already found absent slots. Every entry that was durable before the call precedes such a slot, so the read now ends there (`CommitLogTest`). Such restarts then took 15 to 25 s, on saturated cores.

## The warm-up

A worker joined after its warm-up, which took 11 s or more beside other starting nodes. The coordinators ran all tasks until then, beside their own warm-up.

| Start of all nodes on an existing store, without clients | Workers joined, s | Coordinators accepted clients, s |
|---|--:|--:|
| Before | Over 14 | Over 14 |
| `--warm-up 0` | 4.5 | 7 to 8 |

Now no warm-up statement starts while a node has work, and a restarted worker joins at once unless half of the workers serve (`CompilerWarmUpTest`). A worker that is new to the warehouse still warms up first,
so a new cluster and a rolling restart keep their first latencies.

| Under the checker's load | Restarts of all nodes | Slowest probe after each, s | Violations of P7 |
|---|--:|--:|--:|
| Before | 1 | 8.9 | 1 |
| **No warm-up beside work** | 3, and 3 | 3.6, 5.3, 5.1; and 5.0, 6.5, 4.7 | 0 |
| The same, but coordinators warm up during their own start | 3 | 6.6, 5.7, 4.9 | 6 |

A probe can take over 5 s without a violation, because the limit counts from the first proof that its coordinator reaches all workers.

**Wrong guess:** that a warm-up beside the start would load the classes of the first statements for free. On saturated cores it gained nothing, and it was not kept. It was not tried on idle ones.

## The full heap

**Wrong guess:** that a view's delta had filled the heap. It was only among the tasks that failed.

After a partition of 40 s, the committer's heap stayed full for over 30 s, tasks failed with 53200, and the process exited. In a repetition, a thread dump had 20,287 threads. Each coordinator without the store had started another release of every expired
reservation every 2.5 s. The end of the partition delivered 330 submissions. A purge had dropped their entries from memory, so each validation read the log from the store, with 64 requests in flight.

A node now has one release of a reservation in flight, and three submissions at a time begin a validation from the store (`CatchUpTest`). In the same short run, the coordinators' allocation stalls fell from 683 to none, and the
fullest heap after a major collection from 978 to 462 MiB. The two limits were not measured separately. Sharing one replay among the submissions was not built, because it would retain rows that a purge has redacted.

At first the three permits also covered a submission's predicates, so three slow ones delayed all other late submissions. They now cover only the reads of the log (`CommitServiceTest.slowPredicatesDelayNoOtherLateSubmission`). `HeapGuard` still counts any task of over 0.5 s as large.

## Result

A run of 17 minutes with all of these fixes and 28 faults **failed**, with 5 violations of P7 of 5.1 to 6.2 s and no other. All followed the last of four restarts of all nodes, during which a full test suite also used these vCPUs.
Before that restart, no coordinator that could answer failed to for 3 s. None of 22,929 `mixed` answers was wrong, no node exited, and no recorded call got 53200. Eight of the run's processes still had allocation stalls, some just after a partition.

## Still slow

The first answer came 12 to 18 s after a restart of all nodes under the checker's load, against a target of 10 s. In `faults.py restart_all --scale small --workers 3 --rate 60`, with the nodes on 8 vCPUs, it came after 16.8 s.
No statement failed there, but the backlog took about 40 s more, and the run reported that writes did not keep their rate. A coordinator's start is mostly class loading and compilation, and takes 10 to 13 CPU-seconds. Alone, it took 5 to 6 s.

| Phase of one start, beside six others | Seconds |
|---|--:|
| The JVM and the command line | 1.8 |
| Creating the S3 client | 2.7 |
| Checks of the store and the peers, and the node's services | 2.6 |
| The checkpoint, the log and the admission | 3.3 |
| The coordinator's services | 0.8 |
| The wait for stored views, up to its timeout | 2.0 |

C2's time is spread thinly, with a quarter in the JDK's code for lambdas, so no compiler option was changed. An AOT cache would address most of the first three phases, but [needs a training run for each build](jvm.md#compilation).
`CarrierWatchdog` often adds carriers in the first second with clients. The [hang that it guards against](bugs/pinned-carriers.md) did not recur, and its cause stays unconfirmed.

## A profile of the restart

`faults.py restart_all --scale small --workers 3 --rate 100` ran four times at f04ba6bd, with the nodes on 8 vCPUs of a machine whose load average was 20 to 110. The first answer came after 17 to 25 s.
Three runs had no failed statement, and one had 794, of which 641 were reads that load shedding refused once its 30 s had passed. So the failures follow from a backlog that drains too slowly.

**The backlog's cause is cold code, and the profile has no hot spot.** Most clients reconnect to the first coordinator that is up. In its first 30 s, half of its samples were in the interpreter.
The compilers took about half of all nodes' CPU time for a minute.

Wall times meant nothing on that machine, so these are the CPU-seconds of one coordinator with an S3 store, of one run each:

| Option | Until it accepts clients | Of which the compilers | And one query |
|---|--:|--:|--:|
| None | 12.3 | 7.4 | 16.1 |
| A class archive (`-XX:SharedArchiveFile`) | 8.6 | 5.9 | 11.6 |
| An AOT cache | 10.2 | 7.0 | 13.6 |
| Two compiler threads | 10.3 | 5.5 | 12.9 |
| C2's default threshold | 9.2 | 4.2 | 12.2 |
| No C2 | 6.5 | 2.1 | 8.2 |

These are the totals for a start and 1,800 queries of 300 waiting clients, on one core:

| Option | CPU-seconds |
|---|--:|
| None | 54, 55, 61 |
| Without `CarrierWatchdog` | 52, 52, 58 |
| C2's default threshold | 59, 64 |

**Wrong guess:** that the watchdog's additional carriers starve the compilers. One coordinator's compilers did get only 0.3 s in 4 s beside them, but removing it gained less than the noise.
The default threshold loses after the start what it gains before. **Nothing was changed, and the target of 10 s is still missed.** The class archive is the best remaining option. It needs a training run on each
installation, because it is valid for one JDK and one set of jars. The hang did not recur in these runs, nor in 15 further starts under such clients.

## A paused zone resumes

In `faults.py pause_zone` at `small` scale, with 3 workers at 100 queries/s and with 6 at 250, the p99 of the second after the resumption was 0.2 s and 0.9 s. It was normal again after 2 and 4 s.
The paused coordinator's waiting clients all start at once then, which probably explains the peak and its growth with the rate. The 4.4 s at 500 queries/s were not measured again.
