# The speed of MERGE, UPDATE and COPY

**Problem.** The MERGE of 2 million rows took 4.2 s on 16 cores, against a target of 1.5 s. A full-table UPDATE was 6.5
times slower than DuckDB's, and a load 3 times.

All runs are on 8 cores with two workers of 4 threads and a directory store, on a machine with a load average of 25 to
100. They are single runs unless a cell lists several. A MERGE is rolled back, so that it can be repeated, and "warm" is
the third one after a start. The host also withheld CPU time: with 20 to 40% of steal time, a later build's warm MERGE
took 4.2 to 5.5 s and 22 to 24 CPU s, with a similar profile. Differences between rows below include such noise.

## MERGE

| change, each on top of the last | warm: s; CPU s |
|---|---|
| before (heaps not touched at start-up) | 6.1; 44 |
| [stored key sets](large-key-sets.md), reused by the execution; the prediction reads only the key. Heaps touched | 5.0; 38 |
| no caching or warming of copied columns; overwritten columns are not read | 3.2; 23 |
| no change to the MERGE, but the table reloaded with `unique_key` and `erase_key`, as in the next row | 2.9; 20 |
| the join skips source columns that only INSERT uses; denser bitmaps for sparse keys; less inlining by the JIT compiler | 2.2; 15 |

The scattered form went from 6.5 s to 2.4 s (the second run of each).

- **The largest cost was not on the list of leads.** A MERGE reads every column, which marked them all as hot. Warming then
  decoded all 17 columns of all 365 files that it had marked: 22% of its CPU time, a wait of up to 2 s, and the eviction
  of the dashboards' columns. A file that is in the table already now gets only its vector warmed.
- **The join fetched 18 source columns for each match,** at a cache miss each, although 14 of them are only inserted. The
  optimizer proves which columns no matched row reads. The join stage fell from 775 to 314 ms.

### What failed

- **JIT options.** A node's first MERGE takes 8.8 s and 56 CPU s without any warm-up, and 5.6 s with the default one.
  Compile time is spread over 1,500 methods, none above 2%. Less unrolling (8.5 s), earlier tier 2 (8.8 s), more compiler
  threads (10.3 s) and less type profiling (9.2 s) gained nothing.
- **A larger MERGE in the start-up warm-up,** with inserts and two workers: 5.4 and 5.8 s against 6.1 and 5.0 s. Removed.
- **Cheaper zstd.** A fifth of the source rows are spread at 0.2%, so every page of 8,192 rows has a match, and both
  columns of distinct strings are decompressed whole. Pages of 256 rows would still be hit 40% of the time.

| one page, best of 200: bytes a row; ns to compress; ns to decompress | tracking numbers | names | words |
|---|---|---|---|
| level 1 | 8.2; 44; 9.7 | 4.7; 27; 7.8 | 11.5; 125; 24 |
| **matches of at least 7 bytes** | 8.2; 14; 7.3 | 4.8; 27; 7.5 | 11.5; 120; 23 |
| and a hash table of 64 entries | 8.2; 14; 7.3 | 8.1; 11; 5.7 | 17.1; 74; 20 |
| stored as they are | 18.0; 1; 0.3 | 13.9; 1; 0.2 | 36.3; 2; 0.5 |

Not compressing the two columns would save about 3 CPU s of a MERGE, and make the table 58% larger. It was not built.

## Load and UPDATE

`telemetry` with 10 million rows; DuckDB had the same 8 cores.

| | load, s | `update_all`, median ms |
|---|--:|--:|
| DuckDB | 0.9 | 281 |
| before | 3.5 | 1,388 |
| few input files are divided among threads, and the row groups of one file are encoded in parallel | 1.9 | 1,369, 1,286 |
| exchanges keep dictionaries, and consecutive markers are added as ranges | | 1,239, 1,045, 1,207 |

The UPDATE hardly gained, so the guess that one thread for each file limited it was wrong. Two thirds of the writers'
thread time is spent waiting for exchange pages, half of which cross one loopback connection. The marker stage fell from
405 to 102 ms, but runs beside the writers. Writing an unpartitioned table's rows in the scanning task would remove the
exchange, and needs a fragment with two destinations.

## Without the exchange, and a node's first MERGE

That fragment is `ToUpdates`. On 8 idle vCPUs, `update_all` of `analyst` (5 million rows) took 545 and 643 ms against DuckDB's 117 and 151.
The earlier plan was not timed there. Encoding is 43% of the workers' samples, and decoding 14%. Matching DuckDB would need files that replace single columns.

In a first MERGE of a million rows, two loops that C2 had not yet compiled took 11% (copying strings) and 5% (sorting keys) of the workers' 25 CPU s.
Copying contiguous strings at once, and a MERGE from an unsorted table in the warm-up, left 21 CPU s, of which the compiler has 31% and zstd 15%.
That run took longer all the same, because the coordinators' own warm-up used 12 CPU s beside it. It now pauses while a reservation exists.
