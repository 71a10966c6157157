# Cliffs in general SQL

**Problem.** The known gaps to DuckDB were listed, but a new schema might have larger ones. Strings had no distinct
counts, and one task joined a frequent key.

**Method.** Nineteen new statements (`weblog`) and the `telemetry` suite, on two workers of 4 threads. The 10 cores were shared, at
a load average of 35 to 140, so the figures are CPU milliseconds of all nodes, and only indicative. Each is a median of three
runs, or one run if that took over 5 s. A range spans separate sessions, in which equal builds differed by up to 2x. The two builds
differ in all changes at once, so a gain is attributed by the operator that a statement uses, unless a step was timed by itself.

## Changes

| Change | Statement | Before | After |
|---|---|--:|--:|
| Range index | `range_join` | 15,800-16,500 | 220-360 |
| | `key_and_range_join` | 21,300-27,600 | 800-1,660 |
| Rank filter before the exchange | `top_3_wide_rows` | 10,700-21,000 | 190-430 |
| | `distinct_on` | 5,380-9,510 | 300-450 |
| Bounded backtracking | `regular_expression` | 9,010-13,300 | 1,160-2,300 |
| Grouping sets aggregate first (by itself) | `cube_totals` | 3,090-3,480 | 340-560 |
| Percentiles by radix selection (by itself) | `median_by_metric` | 3,900-4,600 | 2,030-2,800 |
| | `several_percentiles` | error 53200 | 770-1,380 |
| Dictionaries cross exchanges (by itself) | `median_by_metric` | 2,030-2,800 | 1,110-1,450 |
| Float extremes in an array (by itself) | `min` and `max` of 10 million floats | 420 | 180-210 |
| Empty-input guard | an empty probe side, and a build side of 4e13 pairs | over 25 s | 380 |

- **Range index.** Each chain of the join table is sorted by one bound, with running maxima of the other. It compares 64-bit
  prefixes, so it serves every type, and the join's condition still decides each candidate. It is built only after the probes have
  rejected eight pairs for each build row, so the planner need not guess chain lengths. Computing the operands in a projection would have
  been simpler, but would raise errors for rows that have no partner; an operand that fails now only loses its bound.
- **Rank filter.** A heap of prefixes for each partition needs no row copies on random input. On input in ascending time, "the
  latest row" would pass every row, so rows are held and compacted. With a million partitions (`latest_per_device`) it bypasses, and gains nothing.
- **Regular expressions.** RE2/J has no DFA and no backtracker. The JDK's matcher is used for the syntax that both read alike, with a budget
  of 32 reads for each character. Its first match is the longest if the pattern has only greedy repetitions of single
  characters, or if it reaches the end. Otherwise RE2/J decides. 1.5 million random patterns, not all of them valid, gave equal groups.
- **Skewed joins.** The scheduler already divided a writer's large share by its producers, and now does so for a probe side. It needs no
  estimate, but a share has at most as many slices as producers. With 90% of 10 million rows on one key and two workers, the largest task
  joined 6.5 million rows, because one producer had scanned 68% of the table. The time (899 ms before, 516 to 1,033 after) shows no gain
  on shared cores; it was not measured on separate machines.

## Distinct counts

| Option | Result |
|---|---|
| A count for each file | Not built. Counts cannot tell whether files share their values, and an underestimate sends millions of groups to the coordinator. |
| A sketch for each file, kept in the file index | Not built: 64 bytes of heap for each string column of each file. |
| A background `approx_count_distinct` | Not built. It would cover adopted files, but scans beside the dashboards and makes plans depend on timing. |
| A sketch in the log entry, and one union for each table | Chosen. Deletes do not lower it, and one file without a sketch disables it. |

Only strings are sketched, since integers have bounds. The cost to writers was not measured by itself. At scale factor 2, the
plans of TPC-H 4, 8 and 16 differ from those of the earlier build, and no query took more CPU time. Queries 11 and 18 kept their plans.

## What went wrong

- Wrong guess: that sorting dominated `median_by_metric`. Selection removed only a third. Most of the rest was
  copying, hashing and comparing a key of four values as a flat string, on both sides of the exchange.
- Merging two drivers' percentiles did not reserve the groups that only one had. The unit tests passed, and `DifferentialTest` found it with seed 7.
- A file that is encoded in parallel parts kept only the first part's sketch. Sketches are now united like bounds.

## The four timeouts

Their statements had not been kept, and about 10,500 more with seeds 7 and 8, before the guard, had no timeout. So their cause is **not confirmed**.
A handwritten query shows that the suspected one was real. `EmptyInputGuard` covers it only where the estimates show the
multiplication, and not in UPDATE, DELETE or MERGE.

## Twice DuckDB's speed

**Target.** With default options and the result cache off, half of DuckDB's time in the geometric mean of each of five suites, and no read
over twice DuckDB's time. [docs/performance-sql.md](../docs/performance-sql.md) has the final table.

**Method.** An idle machine of 8 vCPUs, scale factor 10, three runs that alternate with DuckDB, and async-profiler on all nodes. Sessions differ by 20 to
30%, for DuckDB too. The builds below did not alternate with each other, so a gain is attributed by the operator that a statement uses.
At the start, the ratios were 0.77 (`tpch`), 1.73 (`telemetry`), 0.96 (`social`), 0.44 (`weblog`) and 0.94 (`analyst`), and 11 reads were over 2.

| Change | Statement: milliseconds before, after |
|---|---|
| A distribution sort instead of merged runs | `sort_all`: 2,544, 422. `sort_strings`: 579, 193 |
| That, runs in narrow columns so that they do not spill, and parallel global windows | `ntile`: 2,844, 203 (about 1,000 after the sort alone). `running_total`: 1,634, 224 |
| Sliding sums of floats | `moving_average`: 818, 270 |
| Rows are shuffled if partial sets would not reduce them | `count_distinct` of `analyst`: 578, 48. `approx_by_lane`: 746, 145 |
| Earlier bypass of the partial step, 256 partitions, reused tables, keys compared by column | `group_three_keys`: 838, 477. `funnel`: 387, 211 |
| `mode` counts first | `mode`: 230, 40 (after: one worker) |
| Aggregation below joins | `in_transit_by_day`: 221, 24. Query 10: 868, 384. Query 13: 454, 434 |
| A vectorized prefilter for `LIKE` | Query 13: 434, 212. `ilike`: 119, 28. `text_search`: 96, 34 |
| A speculative filter from `HAVING` | Query 18: 998, 530, and 352 after the other changes |
| Bitmap probes split from compaction, composite filters narrowed to one key, cached build sides | Query 9: 550, 254. Query 14: 76, 32. Query 21: 591, 303 |
| Division by multiplication | `grafana_time_group`: 104, 29 |

### Aggregation below a lookup

It does not help when the other table is replicated. The statements were rewritten in their SQL text, not by the optimizer. Each range covers five alternating rounds
on 10 million rows and three workers, and a round's figure is the second fastest of six runs, in milliseconds.

| Dimension | Join first | Aggregate first |
|---|--:|--:|
| 1 million rows (`join_segment`) | 14-18 | 86-104 |
| 200 rows | 14-16 | 15-17 |

### What did not help

- A gather from the Vector API took 0.64 ns for each key in a microbenchmark. In the engine it was not intrinsified, and query 17 went from 119 to 165-218 ms. Reverted.
- Wrong guess: that the mitigation of speculative store bypass slowed the scatter loops.
- The JVM's default inlining limits gained up to 20% on a few statements and slowed others. Lower compilation thresholds, and runs of 1 MB instead of 384 KB, changed nothing.
- Flushing clustered groups early (query 18) and sending key sets as bitmaps show no gain beyond the noise with three workers.
- Dividing 128-bit numbers by floating-point estimates barely changed `charge_per_kg`.
- Aggregation below joins first displaced the plan with a packed dimension, and was restricted. Narrow sums first slowed `numeric_divide`.

### Failures that the final runs found

- `share_of_total` raised 22003 after underflow became an error: a cent of 2.5 billion keeps 5 digits at scale 16. A quotient by a 38-digit divisor now has scale 20.
  It is not applied if the divisor's scale is the larger one, because the scaled dividend would then exceed 128 bits. A share below 1e-15 is still refused.
- `telemetry` failed with 53200 on the coordinator. Its heap held the runs of 13 finished sorts, because each idle pool thread kept its last job in a local variable.
  After commit d38bed3a, 20 such sorts leave none.

### Rooflines

Nanoseconds for each element in Java microbenchmarks, with one process and with eight.

| Loop | 1 | 8 |
|---|--:|--:|
| Bitmap probe and compaction in one loop | 2.1 | 2.3 |
| Bitmap probe alone | 1.07 | 0.78 |
| Compaction with AVX-512 | 0.06 | 0.11 |
| Gather within the L1 cache | 0.30 | 0.63 |
| Counting scatter | 0.65 | 1.33 |
| Scattered sum | 0.36 | 0.39 |
| Allocation of 8 bytes | 0.37 | 0.68 |

Two partitioning passes over three columns therefore take 2 * (1.33 + 3 * (0.63 + 0.68)) = 11 ns for each row, without hashing or probing.

### Final profiles

Each statement was repeated by itself on the default cluster.

| Statement | Elapsed ms | CPU ms | Largest shares, in percent |
|---|--:|--:|---|
| Query 3 | 154 | 778 | Gather 11, JIT 9, bitmap filter 5, GC 5, Netty 4 |
| Query 10 | 606 | 3,975 | String access and copies 31, GC 17 |
| Query 11 | 47 | 221 | JIT 7, gather 7, GC 7, bitmap filter 6, Netty 5 |
| `group_three_keys` | 475 | 3,320 | GC 8, probe 7, gather 5, Netty 5, string copies 5 |
| `group_sparse_key` | 237 | 1,554 | GC 14, reading narrow columns 8, Netty 7, gather 7, probe 5 |
| `latest_per_device` | 343 | 2,294 | GC 13, sort 13, gather 12, Netty 7 |
| `distinct_pairs` | 553 | 3,847 | String copies 23, hashing 15, GC 10, Netty 6, probe 6 |
| `sort_all` | 579 | 2,761 | Spill writes 19, range search 12, GC 8, gather 6 |
| `point_lookup` | 5 | 7 | Netty 13, JIT 12, GC 11, message codec 8 |
| `charge_per_kg` | 132 | 845 | Division 56, rescaling 13 |
| `numeric_divide` | 23 | 124 | Division 59 |

The last two ran on only two of the three workers. A lookup takes two to three times as long between other statements as by itself.
The published table is from commit ee7a71b4. Half an hour earlier, commit 305656f2 gave 0.59, 1.18, 0.69, 0.36 and 0.57, and the one-worker column.
`analyst` gained ten reads between the two, four of which take over twice DuckDB's time. They were profiled only just after a restart, when the JIT compiler took up to half of the CPU time.
In `max_by`, GC has 10%, gathers 10%, string copies 7% and row comparisons 5%. In `try_cast`, creating exceptions has 18%. In `distinct_pairs`, comparing and building text leads.
Dividing without widening the dividend shows no gain in `numeric_divide` (46 ms before, 54 after); the reciprocal for scale 20 took `share_of_total` from 116 to 67.

The page's earlier figures, from a loaded machine of 16 vCPUs, included Trino 483 (TPC-H: 1,025 ms against Wharf's 108) and the suites' writes
(`update_all` of `telemetry`: 828 ms against DuckDB's 128). Neither was measured again.

### Analysts' functions and regex groups

Commit 043a9026 and the fixes alternated three times on the default cluster, with a restart before each session. Times are `bench-sql` medians in
milliseconds. "Repeated" is psql's median later in the first session, under the profiler.

| Statement | Before | After | Repeated, before and after | Cause and change |
|---|---|---|---|---|
| `max_by` | 1,810, 1,560, 2,031 | 674, 940, 1,003 | 2,299, 817 | Each state was a one-row batch with its own codec (GC 12%, gathers 9%). It is now a key and a value |
| `try_cast` | 744, 676, 768 | 171, 274, 254 | 876, 187 | Creating exceptions took 48%, the separator pattern 9% and `String.format` 5%. Syntax errors now avoid the stack trace and the other two |
| `regular_expression` | 1,314, 1,330, 1,303 | 743, 618, 604 | 611, 316 | PostgreSQL's group rules had raised it from 261: automata took 60%. A tail is no longer scanned if the library's match proves the head's preferred end |

`regular_expression` takes twice the time and CPU time as the first statement after a restart, despite five warm-up runs, in both builds. The cause is unknown.
Waiting 15 s after the restart did not help: three consecutive commands then gave 1,077, 365 and 380 with the fix.
Just after a load, `bench-sql` gave 601 before the fix. `json_by_regex` (18) and `regexp_match` (20) have no choice between groups, and did not regress.
Range errors still have a stack trace, so a `TRY_CAST` of many overflowing numbers should remain slow; it was not timed.

Each lower bound below is a simpler statement over the same rows, repeated in the same session.

| Statement | Elapsed ms | CPU ms | Largest shares, in percent | Lower bound | Not built |
|---|--:|--:|---|---|---|
| `max_by` | 817 | 5,424 | Key comparisons 14, replacing rows 9, encoding states 6, GC 4 | `max(id)`: 92 | Bypassing the partial step; integer keys in an array by group |
| `try_cast` | 187 | 1,254 | Plain digits 8, the integer pattern 8, the row loop 12 | No invalid value: 131 | Parsing without exceptions |
| `distinct_pairs` | 248 | 1,672 | Building text 31, comparing it 17, hashing and probing 14 | `SELECT DISTINCT`: 38 | Grouping by the row's columns |
| `count_if` | 16 | 74 | JIT 15, selecting rows and groups 20, counting 10 | `count(*)`: 9 | Summing the condition without a selection |

## Open

- A remote page is copied about five times, and RPC buffers are a third of all allocation in a shuffle. They are not pooled.
- TPC-H keeps 3.5 to 7 of 8 cores busy. Each small stage costs 5 to 7 ms, and equal subplans (queries 11 and 15) run twice.
- Not built: a radix-partitioned join, and encoding a cursor's next rows while the client parses the last ones.
- A table of few files leaves workers idle, and a sort without LIMIT runs on the coordinator.
- A frequent key on the build side, or in a RIGHT or FULL join, still goes to one task.
- Not measured: TPC-DS times, these plans on several machines, and a CPU without AVX-512.
