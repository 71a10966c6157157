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

## Open

- Grouping into millions of groups takes about three times DuckDB's CPU time. Its profile is flat: no method has more than 9%.
- A table of few files leaves workers idle, and a sort without LIMIT runs on the coordinator.
- `date_functions` took four times DuckDB's CPU time, mostly in per-row calls and `LocalDate`. [analyst-statements.md](analyst-statements.md) has the fix.
- A frequent key on the build side, or in a RIGHT or FULL join, still goes to one task.
