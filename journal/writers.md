# Many small writers

**Problem.** 50 writers of privacy deletes and point updates reached 901 commits/s with a p99 of 163 ms.

All runs here are pgbench with 50 connections on the `standard` table, against one coordinator (2 GiB) and two workers
(7 GiB) on 8 cores, with a directory store. The machine's load average was 60 to 125 on 32 cores, so CPU time is more
reliable than throughput, and neither is comparable with `docs/performance.md`.

## Changes

| change, each on top of the last | effect, one run of 15 s |
|---|---|
| before | 490 commits/s, 14.1 ms of CPU time a commit |
| tasks carry only the deleted positions that their node lacks | 842 commits/s, 8.6 ms |
| the log's history keeps markers in arrays | collection fell from 24% to 7% of the coordinator's time. 749 commits/s and 9.2 ms: the machine's load rose, and hid any gain |
| tiny files are copied column by column | not measured by itself. The copy was 15% of a worker's time |

A delete marks about 100 of the 365 files, so with 50 writers nearly every file had changed since a node's last task, and
each task carried all inline sets whole. Three remedies were considered:

- Folding sooner shrinks the inline sets, but rewrites every vector more often.
- Subtracting the node's last set for each task costs about as much as encoding it.
- Subtracting once for each version, and concatenating those differences, was built. A worker adds the positions to any
  older version that it has. Both are subsets of the expected set, so the count alone proves the result, and a wrong hint
  only causes a fetch.

Wrong guess: that warming the outputs of compactions mattered here. It was not among a worker's top 90 methods, because
outputs of under 10,000 rows are not warmed.

## Inline markers against a vector file for each commit

Commit `19e5a52` stores every commit's markers in a Puffin file. Three alternating runs of 10 s, each after a restart and
15 s of warm-up, on one table whose debris grew from run to run:

| | inline | vector file |
|---|---|---|
| commits/s | 436, 356, 189 | 175, 110, 140 |
| p99, ms | 323, 309, 498 | 625, 866, 837 |
| CPU time a commit, ms | 12.5, 14.2, 21.2 | 35.0, 39.9, 39.7 |

Inline markers stay. A vector file adds a synced write before each commit, and a read on every node that scans the file.
It would only make log entries smaller.

## Order-preserving against clustering compaction

Commit `2326afb` concatenates the inputs of a merge instead of sorting them by `sorted_by`.

| | clustering | order-preserving |
|---|---|---|
| OPTIMIZE of 10 days (5.5 million rows) after the MERGE, three alternating runs: s | 1.9, 1.8, 2.4 | 1.3, 1.0, 1.3 |
| its CPU time, s | 8.5, 8.0, 9.1 | 5.1, 5.1, 5.2 |
| its position maps, MB | 23.0 | 1.0 |
| point lookups afterward, mean ms | 11, 5, 20 | 13, 18, 8 |
| one day after 20 rounds of updating 3% and OPTIMIZE, one run: file size, MB | 17.1 | 17.9 |
| a cold read of 1,001 consecutive ids from it: rows scanned; MB | 8,192; 0.32 | 303,104; 5.36 |

After one merge, keeping the order is 40% cheaper and lookups cannot tell the difference. But each generation adds a run
that every range read must visit, and nothing ever removes it. Clustering stays; a rewrite keeps the order only for a
single input, or when it cannot sort in memory.

## New nodes, and fixed costs

These are single runs of `writers` on 100 million rows, with four nodes and the driver on 8 vCPUs. Equal runs differed by up to 40%.

In the first 14 s, the JIT compiler took 29% of the cluster's CPU time, against 6% after 33 s. No option helped. These runs were unchecked:

| options | commits/s in the first and the third 8 s | first MERGE, s |
|---|--:|--:|
| **default** | 300, 788 | 3.8 |
| no profiles of branches and inlined calls in C1 | 258, 628 | 4.2 |
| no profiles of inlined calls, and earlier C2 | 270, 797 | 4.1 |
| later C2, and tier 2 whenever its queue is long | 264, 491 | 2.9 |

Three costs were removed. Their shares are of the coordinators' samples, and no gain in throughput was measured for any by itself.

| cost | share | change |
|---|--:|---|
| Under load, read barriers exceeded their hedge of 3 ms, so entries were also read from the store and decoded twice | 6.7% | The hedge follows the average round, up to 30 ms |
| `set_config` ran a task for its constants | 1.5% | It reads them from the plan |
| Each check of the warehouse id synced the log's directory | 1.7% | It compares a range read with the known entry |

## What remains

- A delete probes 365 key indexes (9% of a worker's time) and reads each partition's file of updated rows.
- Workers check each file's statistics again after the coordinator has pruned by them (4%).
- A point update decodes one page of each of 17 columns, and syncs a one-row file before its commit.
