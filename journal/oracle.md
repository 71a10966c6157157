# The oracle's cost

## Problem

The first oracle answered each read from memoized daily partials of the unchanged rows, and replayed the changed rows of
its window. D7 and A1 rescanned their rows for every read, since their weights rarely repeat, and each D6 partial held a
map of customers. It took 27 GiB for `mixed` at `standard` scale, and the machine ran out of memory in `capacity` and
`debris`, so those had no checked run. A D7 over billions of rows for each of thousands of reads was out of reach.

## Design

One pass over the days summarizes the rows that no small write selects, before and after the MERGE. Changed rows are kept
as ids. The reads of one scope then share a view, which is updated row by row as writes become visible.

| queries | summary |
|---|---|
| D1, D2, D3, A1, A2, checksums | A daily cube by argument and group. A1's arguments are the ranges between the recorded weights |
| D6 | For each window and hub, the customers that can reach the top 20 if all their changed rows count in full |
| D7 | For each window, a histogram of the largest weight of each customer and service level |
| D4, D5 | The ids |

Considered and not built:

- **A digest instead of each answer.** D2's average has a tolerance, so it has no canonical form, and a digest cannot
  describe a mismatch. Answers are instead split where the day changes, and equal parts are shared.
- **Shards on several machines.** The pass takes a few hundred nanoseconds for each row, so `--record` and one machine do.

## What failed

The first version kept the old search for a read's snapshot: prefixes of the acknowledgement order, then up to 4,096
subsets. On a run with ten times the writes, an overloaded cluster and a killed coordinator, it had not finished after
7 minutes. Reads had up to 62 concurrent writes, and 25 writes had unknown outcomes; every attempt to move one of those
repeated the enumeration, at about a millisecond for each D2.

Counts and sums are almost additive in the writes, so the search now hashes an answer linearly and solves a subset sum
over 36 writes at a time, meeting in the middle. A candidate is still compared in full. The same record then checked in
41 s on a loaded machine, with no wrong answer among 11,868.

## Result

At `standard` scale on 16 idle cores, with a 12 GiB heap:

| history | answers | seconds |
|---|--:|--:|
| `mixed`, 90 s | 4,852 | 10 |
| `debris` | 5,762 | 5 to 9 |
| `writers` | 23,233 | 4 |
| `capacity` | 78,347 | 22 |

## Verifying the reported order

The search failed on the runs that matter. On 300 workers it rejected 236 of 18,591 answers, all of which a separately solved
order explained: four DELETEs were acknowledged 19 to 48 s after they became visible. It also checked each read by itself, so
it accepted two reads that saw two concurrent writes in opposite orders.

| Option | Outcome |
|---|---|
| Widen the search to each prefix plus four late writes | It covered that run, but is still bounded, and still checks reads separately |
| Have the engine report positions, and verify them | Chosen. An order that respects real time and explains every result proves strict serializability, whoever proposed it |
| Resolve an unknown write as soon as its connection fails | Not built: resolving fences the write, so the fault tests would lose the commits that outlive their connections |

Each statement's times are replaced by its rank in the reported order. No two then overlap, so the views that serve the peers'
search check one snapshot for each read. Real time takes one pass over the order. The cost is a `SET` before each write, and
a log entry for a write that changes no row.

At `standard` scale, on 10 cores of a heavily loaded machine, 6,638 answers took 28 s, and none was wrong. The pass over the rows
is unchanged and still dominates. Its profile is spread over the cubes (29%), generating rows (17%), checksums and hash probes.

A saved record sorts its blocks so that versions of the same rows are adjacent, and uses Zstandard instead of gzip.

The first overloaded run never reached its check. It offered 160 writes/s to a cluster that committed 10 to 25, and the driver
kept sending its backlog after the run. Writes that are unsent 10 s after the end now count as failed.

The second, at 60 writes/s, had 400 writes in flight, a dashboard p99 of 78 s and 952 refusals. Its 11,211 answers took 2.5 MiB,
and 34 s to check; none was wrong.

A synthetic history of 100,000 answers and 1,500 writes on 200 million rows took 257 CPU seconds for the pass and 37 for the
reads, in a 4 GiB heap on the loaded machine. Its record has 23.9 MiB, and took 26 s to save. Neither was measured at 6 billion rows.

## A second reading

A model that wrote none of this code read it against the search that it replaced.

- **It is stricter.** Answers and row counts are compared by the same, unchanged code. The search could choose any order and any snapshot for
  each read; now one order must explain all of them, and respect real time.
- **It trusts no report.** A position only proposes an order. A write that `RESOLVE` denies is left out of the model, so any effect of it is a wrong
  answer; a write that it confirms must explain its row count. A success without a notice is a failed statement.
- **Nothing stays undecided.** Ranks never overlap, so no search runs, and a write that cannot be resolved is a violation. A run with `--record`
  is unchecked until `bench check` reads it.
- **Limits that it inherits.** An average is accepted if it is right to three decimals, for Wharf too. A resolved write counts as acknowledged at the
  end of the run, so real time hardly constrains it.

Five defects were planted in a copy of the engine, each for one `mixed` run of 12 s on 2 million rows:

| Defect | Faults reported | Answers |
|---|--:|--:|
| None | 0 | 1,234 |
| 5% of reads take the previous snapshot, and report it truthfully | 288 | 2,334 |
| 5% of statements report a snapshot three entries too new | 44 | 1,023 |
| 3% of writes are acknowledged without their changes | 87 | 1,023 |
| 3% of writes commit, and then report 40001 | 40 | 1,035 |
| The rollup cache skips 5% of changes | 118 | 1,022 |

The stale read passed at first, because its planted condition was never true. The second attempt logged each use.
