# What the fixes of log format 5 cost the main job

**Question.** Do the fixes slow dashboards or writes? No cost was found.

**Method.** `compare.py --cloud --scale standard wharf:mixed wharf:keys` on 32 cores, for f031c429 and 2cc81032 alternately, three times each. `keys` ran on the cluster that `mixed` had warmed,
so only the commits are comparable, not the cases. The later fixes of loads, quotients, views and restores were not measured.

Each cell has the three runs in order. No run had a wrong answer or a failed statement.

| Case | Commit | Dashboard p50, ms | Dashboard p99, ms | MERGE, s | UPDATE p50, ms | DELETE or ERASE p50, ms |
|---|---|---|---|---|---|---|
| `mixed` | f031c429 | 9.2, 5.5, 5.3 | 56.6, 22.9, 19.9 | 7.87, 10.34, 7.96 | 88, 75, 75 | 87, 84, 81 |
| `mixed` | 2cc81032 | 4.8, 5.9, 5.4 | 18.4, 21.0, 19.7 | 4.19, 4.41, 4.35 | 70, 72, 69 | 71, 77, 76 |
| `keys` | f031c429 | 5.8, 5.3, 5.4 | 20.6, 19.1, 20.1 | 4.25, 4.43, 4.44 | 68, 68, 68 | 148, 148, 144 |
| `keys` | 2cc81032 | 7.8, 5.1, 5.1 | 26.7, 19.2, 18.4 | 5.16, 4.33, 4.24 | 74, 68, 67 | 163, 147, 149 |

The host delayed the cores of the first run of f031c429 by 1,242 s in all, so its p99 shows no gain. Neither the slow first `keys` run of 2cc81032 nor the faster MERGE of `mixed` has been explained.
