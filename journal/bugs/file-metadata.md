# The files of permanent tables exhausted the coordinator's heap

**Found by:** reading, and confirmed by an independent model-run test of access control and stress.

**Symptom.** Repeated INSERTs of one-row files with 1,000 columns ended a 256 MiB coordinator. Whatever had been committed was loaded again at each restart, and a checkpoint over 2 GiB could not be written.

**Cause.** Every coordinator holds each file's statistics, and only temporary tables had a limit. Writers also returned decoded statistics without a bound, a compaction
could split one file into millions, and the log's history kept 128 MiB whatever the heap, and four entries whatever their size.

**Fix.** `FileMetadataLimit` refuses with 54000 a commit that adds rows and enlarges the metadata beyond an eighth of the heap, or 1.25 GiB. `FileIndex` keeps the sum, so the check visits no file.
The rest of the heap is for the copies that a checkpoint, a collection and time travel need.

- Replay, DELETE, ERASE, DROP and commits that shrink the metadata are never refused.
- A compaction is not refused either, because a purge needs it. It writes larger files than `target_file_rows` if the smaller ones would not fit.
- Tasks return files in their stored form, and stop at their share of the limit. Uncommitted files are charged to the connection.
- The history scales with the heap, and a checkpoint is written and parsed with one copy fewer.

**Cost.** A warehouse that is already above the limit takes no INSERT or UPDATE until it is compacted or the heap is enlarged. No heap holds more than about 1.7 million files of 20 columns.
The list of files that ADD FILES matches, and the tombstones' files, are still not limited.

**Tests:** `FileMetadataLimitTest`, `file_metadata_crashes_coordinator.py`.
