# Remote reads and the disk cache

On 300 workers, `SELECT *` by id took 150 ms, and the MERGE read 94 GB from the store. Uncached columns of adopted files were
fetched one after another and bypassed the disk cache, which served only the exact ranges that it had seen.

## Point lookups

| Option | Result |
|---|---|
| Read only pages | Built, but a wrong guess for these files: all 18 chunks of a DuckDB row group that was inspected had one page of 122,880 rows |
| Store page locations at adoption | Not built. It needs an object for each file, and gains nothing on such files. A node keeps them in memory after its first read |
| Cache on demand | Too weak alone: 360 s have about 2,200 uniform lookups over 60,000 row groups, so about 2% would hit |
| Fetch a segment's columns in parallel | Chosen. Up to 16 MiB are in flight for a segment, and decoding starts with the first column. The next segment is not read ahead |
| Copy the rest of each touched file in the background | Chosen. It transfers columns that may never be read, so it has one request, a duty cycle of 50% and half of the cache |

The gain of these changes was not measured by itself. Extents were chosen over aligned blocks, since they enlarge no request.
The key of an adopted file includes its file id: a location can be overwritten and adopted again, and the cache survives restarts.

## Columns that exceed memory

One thread's CPU milliseconds for a filter and three output columns over 4 of 32 local files of 131,072 rows; half of the scans read the
same 4. Three alternating rounds of 600 scans, after one of warm-up. **The load average was 140 to 195 on 32 cores.**

| Cache | p50 | p99 | p99 over that of the first row |
|---|--:|--:|--:|
| Everything in memory | 1.6, 1.4, 0.8 | 3.1, 2.5, 1.3 | |
| A quarter in memory; a miss decodes Parquet | 2.5, 2.8, 2.0 | 12.7, 12.7, 11.3 | 4.2, 5.2, 8.5 |
| A quarter in memory; a miss loads the packed column | 2.3, 1.7, 2.0 | 8.7, 6.0, 7.4 | 2.8, 2.4, 5.6 |

The target was 3x. Two earlier runs showed no gain at all, with the Parquet files in the heap, where the decoder pays for no read. Replacing
`RandomAccessFile` by a channel between those two changed nothing beyond the noise. A miss reads 10 bytes a row, and touches them five
times: two copies to the heap, the checksum, zeroing the array and copying into it. `pread` and that allocation lead the profile. The roofline
is one pass, by kernels on mapped files. That was not built, and would also remove the garbage.

`mixed` without writes ran on 30 million rows, with a store at 20 ms and a cache of 7% or 45% of 4 GiB. At load averages of 80 to 190 it
decided nothing. p99 was 520 ms with the small cache before packed columns. With them it was 299 ms with the large cache, and 1,288 ms with the
small one and no result cache. Two more runs with them fell behind their arrivals, one with each size.

## On an idle machine

[performance.md](../docs/performance.md#tables-that-exceed-memory) has the checked runs, which meet the target with no further change to the
disk cache. The first attempt had a heap of 10 GiB: its large cache of 4.8 GB filled up, because lookups read every column, and had a p99 of 58 ms against 86 with 0.6 GB.
With 16 GiB the large cache was still 96% full, and its lookups had a p99 of 76 ms, so a run with a store without latency is the stricter reference.
The small cache costs the MERGE more than the dashboards: it takes 1.8x as long.
