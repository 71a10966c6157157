# A key index that spans files

**Problem.** A privacy delete probed or scanned every file: 7 CPU s at best on 400,000 small files, and 800,000 range
reads at 2 trillion rows, where the per-file indexes (10 TB) fit in no memory. Adopted files had no index at all.

## Design

The index maps a 40-bit hash to files, not to positions, and the coordinator probes it before it lists files. Only the
per-file index and this design were built; the other options were rejected on paper.

| option | why not |
|---|---|
| Positions in the entries | 3 more bytes an entry, and the per-file index already finds them in the few files that remain |
| A Bloom filter for each file, transposed | At 10 bits a key, 1% of 400,000 files are false candidates: 20 times the true ones |
| One index, updated by each commit | Index writes on the commit path, and a compaction would have to edit it |
| Probes on workers | Their answers must return to the coordinator, which routes files to owners: one more round trip for the same two reads |
| A table of (key, file) rows | It would need its own point-lookup path, and two tables changed in one commit by every rewrite |

- **An index describes immutable files, and deleted sets only grow.** So it is never updated and never wrong. A rewrite's
  outputs are just uncovered, a snapshot names only the indexes that are valid for it, and validation, which evaluates
  predicates on the added rows themselves, does not know that indexes exist.
- **Coverage is a mask in each chunk of the file index,** so a lookup reads 6,250 masks and no descriptor of an excluded file.
- **The hash width is fixed,** so a merge needs no data file. Sorted differences then cost the same at any index size.
- **A purge drops indexes instead of filtering them.** The rule is part of applying the `REWRITTEN` step, so no crash can skip
  it, and an index build that began earlier is refused. Before that step, the purge merges each affected index down to its live files and covers its
  own outputs, so the step normally finds nothing to drop. The price is a copy of the index, even after a purge of one key. Indexes that
  were read after the last ERASE survive, so a long purge does not lose those of its own outputs.

## Measurements

Two workers and a coordinator on 10 cores of a shared machine, at a load average of 25 to 60, with a directory store. Times
are indicative.

100 million rows in 20,000 files of 5,000 rows with per-file indexes, all cached. A key is in 200 files. Lookups alternated
between the versions before and after the build, 30 and 200 in a round, after one round of warm-up.

| | per-file indexes only | with the spanning index |
|---|--:|--:|
| median latency, ms | 64.5, 63.7, 53.2 | 22.4, 19.6, 14.6 |
| worker CPU, ms a lookup | 90, 93, 81 | 20, 24, 13 |
| coordinator CPU, ms a lookup | 18, 13, 11 | 12, 9, 8 |
| stored bytes a row | 4.4 | 1.3 more |
| build | with the file | 9 s, 230 ns of worker CPU a row |

The left column grows with the table, by 4.4 µs a file, and the right with the files that hold the key. On `wide`, the
build took 70 s and 162 CPU s on the workers (0.4 ms a file, mostly to open it), and gave 7 indexes of 379 million entries
in 681 MB, 1.8 bytes an entry.

**The trade-off** is two sequential reads of the store in each lookup, which the per-file indexes avoid while they are cached:
40 ms on a store with 20 ms reads, by calculation. So both remain, and a table gets spanning indexes only from
`spanning_index_min_files`. A very large value turns them off.

`IndexingPolicyTest` runs the policy on the descriptors of 400,000 files of 5 million rows. It ends with 50 to 100
indexes, and writes each entry at most three times besides its run. No index of that size was built. By calculation an
entry then takes 3 bytes, 6 TB in all, and a delete at most 200 range reads before it reaches its files.

## What was wrong at first

- **A probe timed out after 2 s.** On a starved coordinator some did, and their deletes scanned 400,000 files for 150 s,
  which deepened the overload. The timeout now grows with the cost of that scan.
- **The indexer ran every 9 s on a large table,** like compaction. After a MERGE, the deletes that had waited for it all scanned its
  4,000 new files. It now runs every second; the gain was not measured by itself.

## Not done

- Indexes that do not fit on [the coordinator's disk](deadline-order.md#on-100-workers) cost each lookup a store read.
- A `SELECT` gets a join's keys only if the planner makes a key set, which it does from a million scanned rows.
- A file of more than 33 million index entries is never covered.
