# A follower held many copies of a large log entry

**Found by:** an independent model-run test of limits.

**Symptom.** FORGET FILES of 180,000 originals, or a purge of 400,000, ended the follower with OutOfMemoryError.

**Cause.** Each heartbeat fetched and parsed the entry again while it was being applied, and one entry removed all residual copies.

**Fix.** A message holds at most 4 MiB of entries. One thread reads a larger entry from the store, and it is parsed under the replay lock. An entry takes no further statement beyond 3 MiB, and `CopyRemovals` removes 50,000 copies in a commit. Cost: a follower needs the store to pass such an entry.

**Test:** `LargeEntryTest` and `CopyRemovalsTest`.
