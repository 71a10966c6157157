# The position maps of finished rewrites filled the committer's heap

- **Found by:** [the soak](../soak.md), and a heap dump after 27 minutes.
- **Symptom:** a committer with 1.5 GiB failed its own tasks for lack of memory, while commit p99 rose from 0.1 s to over 20 s.
- **Cause:** `PositionLoader` kept up to 256 MiB of maps and as much of vectors on any heap, long after any transaction could need them. The 20,848 maps were the largest
  part of the live heap that still grew: 114 of 665 MiB. The machine was also overloaded, so they may not explain all of the latency.
- **Fix:** each cache has at most a sixteenth of the heap, and drops what was not used for 5 minutes.
- **Cost:** an older transaction reads its maps from the store again.
- **Test:** `PositionLoaderTest.releasesUnusedMap`.
