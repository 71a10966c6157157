# What the fixes of log format 5 cost the main job

**Question.** Do the fixes slow dashboards or writes? In the two undisturbed pairs of runs, dashboard p50 was 4 to 26% higher, p99 was up to 20% higher, and the MERGE was 5 to 13% faster. Three runs cannot separate that from noise.

**Method.** `compare.py --cloud --scale standard wharf:mixed wharf:keys` on 32 cores, for f031c429 and 72a028e5 alternately, three times each. `keys` ran on the cluster that `mixed` had warmed,
so only the commits are comparable, not the cases.

Each cell has the three runs in order. No run had a wrong answer or a failed statement.

| Case | Commit | Dashboard p50, ms | Dashboard p99, ms | MERGE, s | UPDATE p50, ms | DELETE or ERASE p50, ms |
|---|---|---|---|---|---|---|
| `mixed` | f031c429 | 5.2, 5.2, 11.1 | 21.4, 18.4, 84.7 | 4.45, 4.17, 18.28 | 67, 69, 111 | 74, 73, 137 |
| `mixed` | 72a028e5 | 5.4, 6.6, 7.1 | 21.3, 22.1, 25.0 | 3.85, 3.96, 4.81 | 70, 73, 76 | 77, 78, 81 |
| `keys` | f031c429 | 5.1, 5.2, 7.0 | 19.6, 19.0, 24.9 | 4.28, 4.38, 4.81 | 66, 67, 73 | 150, 140, 159 |
| `keys` | 72a028e5 | 5.4, 5.4, 6.9 | 20.6, 20.4, 23.1 | 4.02, 4.09, 4.59 | 70, 68, 73 | 150, 148, 163 |

The host delayed the cores of the third runs by 427 s for f031c429 and by 42 s for 72a028e5, so they show no gain. An earlier comparison with 2cc81032, after the first fixes, found no cost.
