# Parquet reader and writer, deletion vectors and key indexes

## Problem

Every uncached scan, MERGE and compaction passes through the Parquet code. Earlier prototypes
decoded 1.3 to 3 times as fast as the best library and wrote 5 times as fast, but checked nothing.
The goal was to keep that speed with checksums, statistics, page indexes and sparse reads.

## Measurements

One file of 548,000 generated rows with the 17 shipments columns (32.7 bytes a row), read from the
page cache through the directory store. Times are one thread's CPU time. Each range spans the
medians of several runs. **The machine was loaded (load average 5 to 19), and the same code varied
twofold between runs.** The prototype ran on other data at another time, so compare loosely.

| operation | this code | prototype |
|---|--:|--:|
| decode the columns of D1, million rows/s | 230-420 | 176 |
| D2 | 150-230 | 111 |
| D3 | 85-130 | 49 |
| D4 | 140-250 | 119 |
| D7 | 240-340 | 160 |
| all 17 columns | 12-19 | 11 |
| write all 17 from flat strings | 2.9-3.3 | 3.0 |

| operation | cost |
|---|--:|
| read 0.2% of the rows, 17 columns | 50-69 ns for each row of the file |
| read one row, 17 columns | 600 us |
| write a one-row file (2,064 bytes) | 23 us |
| one-row file: range read, footer, 17 columns | 5 + 19 + 18 us |
| probe an absent log entry in a directory | 7 us |
| build a key index (4.5 bytes a row) | 31-34 ns a row |
| probe a key index: loaded, in a directory | 0.3 us, 10 us |

## Decisions

**Decode whole pages.** Streaming decoders that can skip were considered and not built. A sparse
read costs nearly as much as a full one, but about two thirds of that is zstd on the two columns of
distinct strings, which no decoder avoids. Only dictionary codes have a sparse path: 0.1-0.3 ns a
row on uncompressed pages, against 0.6-1.9 for all rows. Smaller string pages should shorten point
lookups; they were not tried.

**Two deltas from each loaded word.** The best run of a 20-bit column went from 2.2 to 1.1 ns a
row, and the worst did not change, so the gain is within the noise.

**Intern short strings by two words.** The first writer used the general hash and `Arrays.equals`,
and reached 2.3-2.5 million rows/s. Two-word keys, one copy for adjacent strings, and comparing
prefixes for bounds brought 2.9-3.3 together; they were not timed separately. The guess that
hashing dominated was wrong: a low-cardinality column only went from 31-35 to 21-31 ns a row.

**Checksums between the structures.** A tool that rewrites a file could keep a marker in
`created_by` or the key-value metadata, and the result would look corrupt. Unaddressed bytes are
dropped instead. Page headers still have no checksum. Their counts and lengths must consume the page
exactly, and their encoding must be listed in the footer; a test flips every bit of three files.

**Write the Puffin footer directly.** iceberg-core's writer works without Hadoop, but its first call
took 509 ms against 52 ms (on a shorter class path), which each worker's first MERGE would pay. Later
calls for 365 vectors took 2.8 against 1.7 ms. It remains the test oracle.

**No cached file channels.** Opening a file for each read costs under 5 us in all. A cached channel
keeps purged data on disk, and an interrupted reader closes it for every other thread.

**A key index without a header to read.** Its layout follows from the row count, and each bucket
has its own checksum, so a remote probe is two small reads and cannot silently miss a row. Entries
are whole bytes: bit packing would save under a byte a row.

**Bounds from other writers are not attached to vectors,** because kernels omit overflow checks on
their strength.
