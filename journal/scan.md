# Scans, caches and writers

Dashboard queries read 4 to 50 million rows each while deletes touch every file, so the scan decides
their latency. The roofline is memory bandwidth, about 10 GB/s for one core.

## Measurements

One thread's CPU time over 30 files of 548,000 rows with 12 shipments-like columns, 1% deleted, from
an in-memory store into a sink that only counts. AMD Zen 5, JDK 25. **The machine was loaded (load
average 7 to 38 on 32 cores)**: these are single runs, and repeats differed by about 25%, the string
keys by 50%. Rates are million rows per second. The ranges span three runs, between which the
changes under "Tried" were made; the AVX2 run precedes them.

| scan | AVX-512 | `-XX:UseAVX=2` (one run) |
|---|--:|--:|
| D2, D3, D6: filter only | 2,570 to 5,320 | 2,980 to 5,910 |
| D2, D3, D6 with their output columns | 610 to 1,510 | 770 to 1,290 |
| D1 (two columns, all live rows) | 710 to 830 | 835 |
| D7 | 580 to 700 | 640 |
| 2M integer keys against a sorted column | 280 to 300 | 290 |
| 2M string keys against 18-byte strings | 26 to 40 | 35 |
| D1 and D2 with an empty cache | 140 to 185 | 110 to 115 |
| MERGE shape, empty cache: 1% of the rows, all columns | 23 to 28 | 22 |
| key index lookup with half a match per file | 2.8 to 3.0 µs a file | 2.6 µs |
| one-row file, five columns | 1.7 to 1.9 µs a file | 1.7 µs |

`SELECT *` by id takes 50 µs cached and 0.55 ms with an empty cache. The 12 columns and the key index
take 54 bytes a row. Buffering a row for a data file takes 23 to 39 ns, and encoding it 260 to 280 ns.

At a few percent selectivity a gather touches most cache lines of a column, so D3 reads up to 13
bytes a row, about 9 GB/s: the remaining gain is in narrower columns, not in the kernels.

## Decisions

- **No merged deletion masks.** The plan was to cache one mask for each (file, deleted cardinality).
  But a privacy delete makes a new version of 100 files, and a point lookup never needs a mask. Stored
  vectors are cached as they are, and a scan clears each of them and the inline bitmap from its mask.
  A new version costs nothing, and uncommitted versions need no special case. The filter rates above
  include this step with one bitmap. Its cost grows with the number of vectors, which folding bounds.
- **Segments of 128K rows** are the unit of both caching and morsels, so a cold file decodes in
  parallel and no thread waits for another's row group. The price is a dictionary for each segment.
- **Offsets are signed and doubles are stored as ordered integers**, so one range kernel for each
  width serves integers, doubles and dictionary codes, on AVX2 too.
- **Admission by accumulated cost.** A column is cached at once if a scan needs a quarter of its rows.
  Otherwise only its pages are read until such reads recur: after 4 page reads while the cache is half
  empty, else after 32. These thresholds are reasoned, not tuned.
- **A predicate that fails on a dictionary entry is evaluated again by row**, since the entry may
  belong only to deleted rows.
- **The writer shares one buffer for each partition among its threads**, in the exchange encoding.
  Buffers for each thread would multiply the staging memory of scattered input by the thread count.
  The first version reserved sorting memory for all buffered rows, which would have split the files of a
  clustered load in a small pool; now only files that are being written reserve it.

## Tried

| change | before | after | kept |
|---|--:|--:|---|
| NULL flags by `Long.compress` and a vector store, instead of a test for each row | 248 | 900 to 1,195 | yes |
| key probes that accumulate a word of bits, instead of storing row indexes | 1.91 ns | 1.94 ns | no |
| Bloom filter loads in a loop of their own, 4 MB filter (microbenchmark, one run) | 33 ns | 4.3 ns | yes |
| the same with a 2 MB filter | 4.8 ns | 4.1 ns | |

The second was a wrong guess that stores in the probe loop were stalling its loads. The gain of the
third could not be separated from noise in the whole scan, where hashing an 18-byte string takes 10 ns
of 25 to 30.

Not measured: off-heap columns, garbage collection with a cache of many gigabytes, and a remote store.

## On a cluster

`standard` scale, 2 workers, result cache off, 2 connections. **The machine was overloaded (load average 34
to 70 on 32 cores)**, and other processes shared the memory bus. Worker CPU milliseconds a query, the median
of three runs; about 2 are fixed costs. The roofline is the bytes of the packed columns at 10 GB/s.

||D1|D2|D3|D4|D5|D6|D7|A1|A2|
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
|roofline|1.2|10|21|||3|5|100|69|
|AVX-512|14|35|48|8.5|3.4|25|79|508|1,092|
|`-XX:UseAVX=2`|19|38|58|9.4|4.1|23|87|483|1,192|
|fresh table, in a warmer process|12|30|41|4.0|2.2|23|74|378|1,024|
|the same process after 5,000 commits, without compaction (3,003 files)|13|31|43|4.0|2.6|23|66|400|1,258|

The last two rows alternate between `FOR VERSION AS OF` and the current version. The geometric mean of
their ratios is 1.05, and 1.01 for latency. After compaction to 732 files, on AVX2, they were 1.05 and 1.08: the noise
exceeds the difference.

Gathers and range kernels are about 40% of D2's and D3's samples. Half of A2's are its two random reads a row, of the
join index and the build column. Decompressing pages is 40% of D5's.

With empty caches but compiled code, D1 takes 50 to 99 ms, D3 57 to 77 and D7 61 to 111. DuckDB on Parquet took 30, 121
and 107 in its better layout, on another day. The first D1 of a process takes 380 ms with the start-up warm-up, and 1,500 without.

|change|before|after|kept|
|---|--:|--:|---|
|virtual threads share scan buffers, instead of allocating 100 KB a task: D4, D5|3.8, 2.4|2.9, 2.2|yes|
|NULL flags are skipped if no selected row is NULL, and stored by a blend: share of D3's allocation|69%|not among the largest|yes|
|row indexes of dense masks by a table lookup for each byte: A1|458 to 519|388 to 438|no|

The lookup used 256-bit integer vectors beside the 512-bit ones of the other kernels. In one of four cluster starts, both workers
boxed those vectors: A1 allocated gigabytes a second and took 800 ms. The second species is the suspected cause.
Storing a `VectorMask` into a boolean array had allocated in the same way. So check a new kernel in an allocation profile
of a whole node, and in several processes.
