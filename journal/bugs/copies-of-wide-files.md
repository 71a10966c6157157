# Copies of wide files' descriptors exhausted the coordinator's heap

**Found by:** a model-run stress test of the [limit on file metadata](file-metadata.md), just below that limit.

**Symptom.** After one commit of 200 files with 1,000 columns, a 256 MiB coordinator ended while it applied the entry. So did the committer, under 16 concurrent scans of the table, or 8 concurrent such loads.

**Cause.** Up to four probes of the log and a push each loaded the entry's manifest. Each scan of at most 1,024 files sent or fetched its own copy of their descriptors. A load's files were copied before they were charged,
and all loads were submitted at once.

**Fix.** One thread at a time replays an entry that has a manifest or needs a large checkpoint. A list carries at most 1 MiB of committed descriptors, and a worker shares any fetch of more than 16.
A statement is charged before its files are parsed, each coordinator submits one large commit at a time, and prefetched manifests are bounded in bytes.

**Failed attempt:** the bound on a list alone. The workers then fetched a copy for each task.

**Cost.** Cold fetches of a worker wait for each other. A stalled read of a manifest is no longer hedged by the next probe.

A task's reply was still charged late, which is [a separate bug](task-replies-fill-heap.md).

**Tests:** `large_commit_crashes_follower.py`, `CommitRouterTest` and `FileMetadataLimitTest.chargesAStatementsFilesBeforeItParsesThem`.
