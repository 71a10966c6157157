# Skipping rows without table options

A lookup by an unindexed column, a top-N, a maximum and a filter on `date_trunc` each read the whole table.

## Measurements

CPU milliseconds a statement on 10 million rows of 9 columns, the median of three rounds, with 4 threads and no result cache. Wharf's include its
coordinator and garbage collection, but not its compiler. **The load average was 95 to 185 on 32 cores, the engines ran one after
another, and each statement had only about 25 warm-up runs,** so only large ratios count. The last two rows did not change, and show the fixed cost.

| Statement | Before | After | DuckDB |
|---|--:|--:|--:|
| `*` by text key | 390 | 117 (396, 117, 67) | 298 |
| `*` by `uuid` | 272 | 52 | 60 |
| Sum by a scattered integer | 66 | 48 | 39 |
| `* ORDER BY id DESC LIMIT 50` | 1,151 | 37 | 16 |
| The same by a scattered double | 374 | 285 | 96 |
| The same by text | 607 | 360 | 270 |
| `min`, `max` and `count(*)` | 78 | 48 | 5 |
| `max` of a scattered double | 97 | 25 | 4 |
| `date_trunc('day', timestamp) =` | 359 | 22 | 6 |
| `timestamptz::date =` | 260 | 25 | 30 |
| The plain range of that day | 19 | 22 | 5 |
| `count(*)` | 30 | 16 | 2 |

The scan alone, in one warm thread on 4.2 million rows, looks a text key up in 0.13 to 0.29 ms with block filters. The first 20 lookups, which load the
column and build them, have a median of 21 ms. The first 50 rows by a scattered integer take 1.4 to 2.4 ms, and unpacking all rows 21 to 27 ms.

## Decisions

- **A bit-sliced Bloom filter for each segment.** A plain one would leave a scan of 131,072 rows for each match, and a column of
  16-bit fingerprints would have two false rows in every segment. At the same 2 bytes a row, eight loads name the blocks. Neither alternative was built.
- **The scan tracks the threshold, not the sort.** With feedback from the sort, a segment of ascending values would be materialized whole before a descending
  threshold exists. The price is that an inner join below the sort disables it.
- **`min` and `max` are a top-1.** Reading them from statistics needs a file without deleted rows and with attained bounds. Privacy deletes touch every
  file, and other writers' bounds need not be attained.
- **Bisection instead of inverse functions.** It takes up to 63 evaluations for a bound, and cannot disagree with the evaluator.

Applying the known threshold before ranking the rows took the scan of a top-N by text from 38 to 51 ms down to 29 to 34 ms. That is still more than unpacking all rows.

## Remaining

With a scattered key, early segments each contribute a few rows that later ones displace. Decoding pages for them is the suspected cost of the 285 ms; a second
pass for the final rows would avoid it. `count(*)` reads no column, but still reads footers and deletion vectors.
