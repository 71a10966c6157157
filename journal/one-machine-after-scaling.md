# One machine after the work on many workers

**Question.** Did the changes for 100 and 300 workers slow the main job on one machine? The last release, f031c429, and a later commit ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores.
Each run loaded a new cluster on the simulated cloud store. The tables list the runs in their order.

## The `standard` scale

The later commit is 48931541. Every run had 3,503 checked answers, none of them wrong, and 4 refusals.

```sh
wharf-bench/scripts/compare.py --cloud --scale standard --timeout 400 wharf:mixed
```

| | f031c429 | 48931541 |
|---|--:|--:|
| Dashboard p99, ms | 21.0, 21.6, 20.8 | 20.2, 21.0, 22.3 |
| Dashboard p50, ms | 5.4, 6.2, 5.6 | 5.5, 5.9, 6.7 |
| Dashboard p99 during the MERGE, ms | 32, 34, 25 | 35, 34, 40 |
| MERGE, s | 4.4, 4.5, 4.6 | 3.8, 3.8, 4.5 |
| W1 p50, ms | 72, 77, 75 | 73, 73, 77 |
| W2 p50, ms | 68, 73, 69 | 71, 70, 75 |
| A2, ms | 252, 247, 227 | 225, 242, 333 |
| Load, s | 20.7, 17.5, 17.7 | 18.7, 18.8, 20.8 |

The medians of the dashboards and of the small writes lie within the release's range. The MERGE is about 0.6 s faster, and the p99 during it may be a few milliseconds worse, which rests on about 160 queries in each run.
The later commit's third run was its worst in nearly every row. The machine's processors waited 12 s for the host in it, against about 1 s in the four runs before.

## The `dense` scale

The later commit is cf8501d4. The command was [that of the manual](../docs/performance.md#production-density), but the store and the nodes' directories were in `/dev/shm`, and the generated files on disk.
**The first run of each commit has no figures:** its driver was killed after the workload, before it had checked the answers. The cause was not examined, and may be that the machine ran out of memory.
The other four runs had 3,501 to 3,503 checked answers, none of them wrong.

| | f031c429 | cf8501d4 |
|---|--:|--:|
| Dashboard p99, ms | 232, 219 | 213, 227 |
| Dashboard p50, ms | 5.9, 6.2 | 6.5, 6.3 |
| Dashboard p99 during the MERGE, ms | 80, 83 | 574, 604 |
| D6 p50, ms | 22.0, 22.1 | 23.8, 23.4 |
| D7 p50, ms | 119, 118 | 125, 129 |
| D7 p99, ms | 524, 571 | 633, 604 |
| MERGE, s | 3.3, 3.2 | 3.5, 3.5 |
| W1 p50, ms | 81, 81 | 82, 79 |
| W2 p50, ms | 69, 68 | 73, 70 |
| A2, s | 6.4, 8.5 | 3.8, 5.3 |
| Load, s | 87, 67 | 71, 67 |

The whole run's p99 is unchanged, and A2 is faster. **D6, D7 and the MERGE were 5 to 12% slower in both runs, and the p99 during the MERGE was seven times as high.** No cause was found, and no run isolated a change.
That last figure rests on about 130 queries, and is near D7's p99 in all four runs. So the slightly longer MERGE may only have included the slowest D7s, but the timelines were not kept to check that.
