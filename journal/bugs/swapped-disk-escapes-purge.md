# A purge missed a disk that was swapped under the same path

**Found by** the project's list of known limits.

**Symptom.** A batch was `purged`, although a node's earlier disk could hold the rows in its cache.

**Cause.** A local directory was identified by its path and its node's address.

**Fix.** `DiskRegistration` gives each directory a random id, and stores it in the registration with a digest of the volume. If a node finds another id or none, the earlier disk gets a registration of its own,
for which no node answers, so every purge lists it. The exception needs evidence of a wipe: the volume is the same, and no sibling directory has the id. A disk that returns deletes its cache files, and then that registration.

| Option | Result |
|---|---|
| [An id alone](coordinator-old-disk-keeps-purged-rows.md) | Not built. Every wiped directory would keep all purges from completing |
| The device number as the volume's identity | Not built. A replacement gets the same number. The root's creation time differs, and `/etc/machine-id` separates machines from one image |
| Encrypt the cache under a key that a new disk replaces | Not built. It needs no operator, but adds decryption to every read, and no test could search a disk for erased values |

**Repairs.** An independent model-run test found that two nodes which exchanged their disks left one listed for good. A disk that arrives now empties its former registration.
A rereading found that a node which was absent during a purge, and returned on another disk, completed it. Its path now stays listed while its address has an unconfirmed disk.

**Cost.** A disk that is formatted at each start looks replaced, so its operator must run `forget-node --keep-directory`. Each start lists the registrations.

**Later fix.** A directory that had left its parent counted as wiped. The node now searches its volume, nearest directories first, up to 20,000 entries, which delays only a start on an empty directory.
A hard link to the marker beside the directory would prove its deletion by the link count. It was not built, because the example service may not write there.

**Left.** A directory that is archived, or moved to another volume or beyond the search, counts as wiped. The first two leave the same volume as a wipe, which must need no step.
A registration from an earlier release or a restore has no id, so a swap before the next start is missed. `purge_misses_copied_node_directory.py` is expected to fail.

**Test.** `PurgeProofTest.replacedDiskStaysResidualUntilItReturns`, the four tests after it, `purge_misses_swapped_disk.py` and `purge_misses_moved_node_directory.py`.
