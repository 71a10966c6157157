# Dashboards on other schemas

## Problem

`bench-bi` has four workloads for which nothing was tuned. The goal was a dashboard p99 5x lower than DuckDB's in the geometric mean,
2x lower on each, and MERGEs as fast. At first `observability` had 43 ms against 32, and `retail` 197 against 86. Only these two were profiled.
[performance.md](../docs/performance.md#dashboards-on-other-schemas) has the result, which misses the goal.

All runs had 8 vCPUs for two coordinators, three workers and the client. **The hosts were shared with several hundred other virtual
machines**, and DuckDB's `retail` p99 moved between 86 and 142 ms within two hours. Unless noted, a figure is one unchecked run.

## Compilation

On a busy host, the unchanged build had a `retail` p99 of 6,894 ms. That was first taken for a regression, and was not one: a new
cluster saturated the machine, and had not caught up after the 15 s of warm-up. In those seconds the compiler took 38% of the CPU time,
interpreted code 16% and C1 code 19%. The nodes' own warm-up had run 18 to 36 statements.

| `retail`, 25 s, after the operator changes below | p99, ms |
|---|--:|
| A new cluster, six runs | 501 to 3,451 |
| A second run on the same processes | 127 |
| `--warm-up 25`, which delays the start by 20 s | 175 |
| **More kinds of statements, a small table on coordinators, and continuing while the node is idle**, two runs | 160, 170 |
| The same with G1 | 858 |
| The same with `--threads 4` | 126 |
| The same with C2 thresholds three times as high, and almost no on-stack replacement | 213 |
| Later, on a quieter host: only without on-stack replacement, and with it | 111, 115 |

Higher thresholds cut C2's time from 103 to 63 s, and left more code slow. Fewer threads also helped `observability` (43 against 49 ms), since
24 drivers on 8 cores build 24 tables. They were not adopted, because a scan whose files are on one worker would lose half of the machine.
Two earlier comparisons of JVM options showed no difference because `cluster start` does not pass `WHARF_JAVA_OPTIONS` to its nodes.

After 240 s of warm-up instead of 15, p99 was 35 ms against DuckDB's 42 for `observability`, and 68 against 102 for `retail`.
So compilation no longer explains the miss.

## Operators

The slowest queries spent most of their time hashing and comparing strings that already had dictionary codes. These are closed loops on the widest
range, with the result cache off. The later figures include other changes to hashing and division.

| Query | Change | Before, ms | After, ms |
|---|---|--:|--:|
| `team_objectives` | A join table remembers its matches by code | 63 | 22 |
| `request_rate` | Recent values of a wide key get dense codes | 34 | 13 |
| `top_routes` | Expressions of several strings are memoized | 28 | 20 |
| `latency_percentiles` | A partial step, whose state is the array of values | 49 | 34 |
| `top_products` | Larger dictionaries, a cached join table instead of a key filter, and grouping by the leading code | 213, one profiled run | 57 |
| `buyers_by_segment` | Not tuned: a `uuid` has no dictionary | 193, one profiled run | 103 |
| `affected_users` | Not tuned | 41 | 41 |

One growing dictionary for each column of a worker would give all files the same codes. It was rejected unbuilt: it would keep an erased
value for as long as any file of the column is cached. Equal dictionaries are shared instead, and small ones are sorted so that they are equal.

Partial results for sliding windows were not built. Bucket widths and both ends of the range change with each query, and a scan of the
edges is most of the work of a short range. Cached plans were not built either, since literals differ and planning is a tenth of a query's latency.
Scans are not shared, because at 40 queries/s two seldom read the same segment at once.

## Scheduling

- A query that passed 80 ms of CPU time counted as long, and got two threads of a local worker beside short ones. That limit now applies only beside
  bulk work. Its gain was within the noise of the cold runs.
- The heaviest queries were hedged on all workers at once, because earlier tasks of their shape had other constants. Comparing a task with those beside
  it too took `retail`'s p99 from 89, 97 and 93 ms to 78, 68 and 85, in alternating runs of 45 s.
- Not measured by themselves: estimating the groups of time buckets, which saves most time series a stage; calling record constructors
  directly in the message decoder; and encoding a MERGE's few files in parallel.

## What is left

A profile of 960 `observability` queries and their writes gave these CPU milliseconds for each query, without the network threads and the compiler.

| Coordinators | ms | Workers | ms |
|---|--:|---|--:|
| Parsing and binding | 1.7 | Scans and operators | 10.8 |
| Planning | 0.9 | Decoding tasks, encoding replies | 2.2 |
| Scheduling and encoding tasks | 1.5 | Compiling plans and opening scans | 1.0 |
| The last fragment | 1.0 | Parking and waking threads | 1.6 |
| The rollup cache | 0.7 | The rest | 5.2 |
| Parking and waking threads | 1.2 | | |
| The rest | 4.7 | | |

`SELECT 1` takes 2.5 ms on these machines, and a count of a 40-row table 5 ms. A fifth of DuckDB's `observability` p99 is 6 to 8 ms, so
the goal is about the cost of a query that reads nothing. The roofline of the widest query is 5 million rows of 11 bytes, or about 1 ms at
8 GB/s a core. Reaching it takes a plan cache keyed by the statement's shape, tasks that name a cached fragment, and a worker inside the coordinator.

`retail`'s tail is two queries. `top_products` takes 280 CPU-ms, of which about half is for the 216,000 partial groups that 24 drivers produce
for 14,481 products; its floor at 3 ns a row is 18. `buyers_by_segment` takes 525 CPU-ms, and joins its 1.4 million rows twice.

A MERGE of 120,000 rows runs four stages in sequence, each on few morsels: the source (49 ms), the target (98), the join (114) and the writer (136).
The reservation and the warming of the new file take about 100 ms more, and all columns pass through two exchanges.
Its 31 MB would take about 30 ms on 8 cores if the stages were one pipeline.

## Discarded runs

In four of the final runs, one for each workload, the first worker could not bind its port, which lay in the machine's ephemeral range. These ran with two
workers, had no wrong answer, and were repeated with their DuckDB runs. Their p99 was 34, 77, 49 and 53 ms, against DuckDB's 35, 92, 41 and 327.
The likely cause is that the readiness probe, which polls that port first, connected to itself.
