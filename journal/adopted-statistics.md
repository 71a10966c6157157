# Wrong statistics in adopted files

Scans skip files, row groups and pages by their statistics, and adoption proves partitions and NOT NULL from them. A
writer's wrong bound therefore hid rows from queries and deletes. A file with an infinite date was adopted, and then
failed every scan of that column.

| Option | Result |
|---|---|
| Trust known writers | Not extended: it covers only known defects, and no unreadable value |
| Ignore the statistics of adopted files | Not built: every query would read every adopted file |
| Check while scanning | Not built: a file that is wrongly skipped is never scanned |
| Read the table's columns once, at adoption | Chosen |

Adopting 40 files with 40 million rows (772 MB, links to one cached file) took 4.0, 2.8 and 2.7 s on one worker with 4
threads, and 0.27, 0.11 and 0.09 s from the footers alone. The machine was loaded and the runs did not alternate. The
work is divided among the workers by file. No sample file of apache/parquet-testing that the tests read fails the check.

## Files that were adopted without the check

Their descriptors lack the `verification` field, so they can be told apart. Decoding such a descriptor drops its bounds, which
covers pruning, commit validation and Iceberg publication in one place. Until maintenance has read the files, every query scans them.

| Option | Result |
|---|---|
| Tell users to run `OPTIMIZE` | Rejected: answers stay wrong until they do, and it rewrites the table |
| Commit the verified file as a rewrite with a new id | Rejected: its row ids would change |
| A change that replaces the descriptor | Chosen. The outcome is part of a file's version tag, so workers fetch the new descriptor |
