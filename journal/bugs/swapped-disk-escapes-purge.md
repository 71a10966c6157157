# A purge misses a disk that was swapped under the same path (open)

**Found by** the project's list of known limits.

**Symptom.** A batch is `purged`, although a node's earlier disk may hold the rows in its cache.

**Cause.** A local directory is identified by its path and its node's address.

**Not fixed, and no fix was built.** A node that starts on an empty directory observes the same whether the earlier disk was wiped or set aside, so no id can tell those apart.
A [random id for each disk](coordinator-old-disk-keeps-purged-rows.md) would treat both as a residual copy. Every restart on an ephemeral disk would then keep all purges from completing until an administrator acts.
If the earlier disk returns to the cluster, its rows are evicted.

The identity of the file system does not help either: a cloud machine's ephemeral disk is formatted anew at each start, just like a replacement.

**Left to try.** Encrypt the disk cache under a key in the directory's registration, which a start on an empty directory replaces. The earlier disk is then unreadable, whether it was wiped or not.
That adds decryption to every read of the cache, and has not been built.

**Test.** `purge_misses_swapped_disk.py`, which is expected to fail.
