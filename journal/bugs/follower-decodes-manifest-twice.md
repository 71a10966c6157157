# A follower decoded a large manifest twice, and ran out of heap

**Found by** a run of the earlier bugs' scripts on a busy machine. After `ADD FILES` of 180,000 files and `FORGET FILES`, a follower with 768 MiB exited.
That happened in 1 of 4 runs at f04ba6bd, and in 1 of 2 on later code.

**Cause.** The leader waits only briefly for its followers to prefetch a manifest. A follower that was still decoding it when the entry arrived decoded it again, and then kept the prefetched copy.
Heap histograms showed two copies of each file's record, and a peak of 615 MB. The [markers of contained files](compaction-with-new-rows-doubles-rows.md) had raised that to 669 MB.

**Fix.** A prefetch holds the lock of large replays, so the entry waits for it and takes its result.

**Open.** The follower still exited in 1 of 4 runs with this fix, at a load average above 100. So the second copy is not the only cause, and the fix shows no gain in that script yet. No heap dump of a failing run was taken.

**Failed attempt.** Storing each file's digests in an array (`PackedDigests`) was not enough: 2 of 6 runs still failed. It stays, because it halves their size. That gain was not measured by itself.

**Cost.** A slow prefetch also delays other large entries. A prefetch that starts only after its entry still decodes a copy that nothing uses.

**Test.** `ManifestPrefetchTest` covers the second copy. The exit depends on timing, and has no test in CI.
