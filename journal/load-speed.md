# COPY on S3, and long VALUES lists

The figures are from a machine with a load average of 50 to 130, so only large differences count.

## COPY

One worker with 8 threads and 6 GiB loaded 9.6 million rows of 16 columns from 26 Parquet files, on the simulated store with 20 ms reads and 50 ms writes.
It kept 1.1 to 1.5 cores busy. A wall-clock profile showed two causes.

| Cause | Share of the threads' time | Change |
|---|--:|---|
| A source on S3 was read one column at a time, in windows that start at one page | 75% | All chunks of a row group are fetched at once, up to 64 MiB |
| The writer reserved three times a file's rows, and held that during the PUT, so it wrote one file at a time | 55%, with a local source | Rows that are in order reserve half of their size, and release it once they are encoded |

With a source on S3, the load fell from 16.6 and 17.2 s to between 6.3 and 9.2. **With a local source there was no gain beyond the noise:** 7.2 and 9.6 s before, and 7.0 and 8.4 after.
Threads still wait for memory, because eight half-filled files of 150 bytes a row fill the buffer, and one of them is then written at a time. Encoding ordered rows as they
arrive would need 30 bytes a row, and was not built. Dividing each file into more row groups would use the idle cores, but multiplies the requests of every later cold scan.

## INSERT with 1,000 rows

The optimizer took 28% of the coordinator's time, because each pass and its validation visited all 17,000 cells. `ConstantRows` marks such rows once, and the passes then look
at the first row. A regular expression for ambiguous dates took another 3%, and now skips dates that start with the year. The session's thread fell from 24 and 26 CPU-ms
for each statement to 16 and 18, and the latency from 41 and 45 ms to 32 and 34. Most of the rest is parsing and binding each cell.
