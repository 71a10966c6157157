# A coordinator held a large commit three times, and ran out of heap

**Found by** a run of the earlier bugs' scripts on a busy machine. After `ADD FILES` of 180,000 files and `FORGET FILES`, a coordinator with 768 MiB exited in about 1 of 4 runs.

**Cause.** The node that exited looked like a follower, but was the former leader. A session on the other coordinator had sent it the commit, had taken its 2 s of validation for a stall, and had committed it itself.
So the former leader held the request, its own unwritten entry, and the entry that had won. A heap dump at the failure had 703 MiB of objects, among them:

| Objects | MiB |
|---|---|
| 34 copies of the 3.4 MiB entries of `FORGET FILES`. Heartbeats had fetched 24 of them, and each waited to apply its own | 115 |
| The bytes of the request, which was already decoded | 80 |
| A `UUID` object for each of 2.2 million digests | 65 |

While a commit was applied, the ledger also built a list and a hash set of its 1.4 million digests. A follower kept the prefetched manifest of the entry that was never written.

**Fix.**

- A heartbeat drops its reply if another thread already waits to apply an entry.
- A request's bytes are unreachable while its handler runs.
- The request and the ledger keep digests in arrays, and the size of a logged adoption counts its markers.
- A manifest above a 128th of the heap is not prefetched. A smaller one holds the lock of large replays, so its entry waits for it instead of decoding it again.

**Result.** These runs had their session on the coordinator that was not the leader, and load averages of 50 to 160. The peaks are those of class histograms, which were about two seconds apart. The changes were not measured singly.

| Build | Runs in which a node exited | Peak live heap of the former leader |
|---|---|---|
| Before | 1 of 4 | 648 MiB in one run |
| Without the change to heartbeats | 0 of 7 | 315, 460 and 475 MiB |
| With all changes | 0 of 8 | 474 and 475 MiB |

The script that found the bug passed in 3 of 3 runs. So few runs prove little against a rate of one in four, and the peaks are the better evidence.

**Failed attempts.** Both came before any dump. The lock for prefetches removed one copy, and 1 of 4 runs still failed. With each file's digests in an array, 2 of 6 did.

**Cost.** Followers apply an entry with a large manifest later, by the time of its decoding. A slow prefetch delays other large entries.
A large commit from another coordinator is still validated on both, and the former leader still holds it three times.

**Test.** `HeartbeatBacklogTest`, `InboundConnectionTest`, `DigestMemoryTest` and `ManifestPrefetchTest` each cover one of the copies.
