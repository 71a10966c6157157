# Files in queries, location grants and parallel exports

**Problem.** Each load needed a superuser and a table with handwritten columns, and an export passed through one coordinator thread into one file.

**Reading.** `read_parquet` and `read_csv` use COPY's readers as a plan's input, so both accept the same files and give the same errors. Scanning the files as a temporary adopted table would skip row groups,
but has no CSV and needs each footer before planning. CSV types are inferred only where they change no value: a wrong guess is an error with a hint, never a rounded number or a lost leading zero.
Of 69 variants of a CSV file, 46 gave the clean file's rows and none was silently misread. Two ordinary forms are refused with the option to set, and decimal commas and thousands separators become text.

**Grants.** A grant is a prefix, stored like any access list. A prefix alone is not enough, because the store, backups, caches and adopted files hold rows that are erased or hidden by a policy.
Those are excluded by their markers, wherever they are. A review then read the node secret under a grant on the parent of a cluster's directory, so the files from which a process reads secrets are excluded too.

**Exports.** A task can run twice, so its files get hidden names, and the coordinator publishes those of the accepted attempts, by a link or an S3 copy, and then `_SUCCESS`.
Writing final names directly saves that copy, but a lost worker's file would duplicate rows.

**Numbers.** `wharf-bench/scripts/pipelines.sql` with 20 million rows, on a coordinator of 1 GiB and two workers of 2.5 GiB and 8 threads, with a directory store.
The machine was shared, at load averages of 125, 225 and 165, so these single runs show only magnitudes.

| Statement | Export, seconds | Sum of one column, seconds |
|---|--:|--:|
| Parquet | 1.1, 1.4, 0.88 | 0.22, 0.20, 0.16 |
| Parquet in 101 partitions | 1.0, 1.2, 0.89 | 0.33, 0.56, 0.30 |
| CSV of 836 MB | 2.6, 3.9, 3.0 | 5.9, 6.6, 3.8 |

**Open.** `read_csv` converts the columns that a query does not use. Skipping them would be faster, but `count(*)` would then count a repeated header line. On S3, only the store's operations were tested, on MinIO. No test loses a worker during an export.
