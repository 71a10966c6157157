# Backup, restore and verification

**Problem.** Copying a store with a file tool races with the collector, omits adopted files, and leaves a partial copy that a
node opens as an older warehouse.

## Beside the collector

A publication lease could pin the snapshot. It needs write access and renewal, and a purge revokes it anyway, so the backup
would still need a way to continue. Instead the backup pins nothing, and on a missing object moves to the newest snapshot.
Objects are immutable and never return, so that one loop also gives resumption and `--update`.

Deleting obsolete objects needs no lock if the target is listed before the snapshot is read: a listed object that the snapshot
lacks is then dead in all later snapshots, and the newest snapshot in a backup is the one that counts.

## Never mistaken for complete

A completion object alone is not enough. A node that is pointed at a store without `log/0` creates an empty warehouse there,
whose collector would later delete the backup. So slot 0 holds a marker, from the first write on.

## Sequences

Object names, row lineage and erasure batches hold sequences, so the restored log must continue at the backup's. Filling
slots 1 to that sequence with stubs would cost one write for each commit ever made. Entry 0 has `base_sequence` instead.

## Later erasures

Restoring Monday's backup undoes Tuesday's ERASE. Listing the keys to repeat is impossible by design: only keyed hashes
exist. But the backup has the hash key, so a restore can take the newer tombstones and hash the key of every row. It does so
before the first log entry exists, so no query ever sees those rows. A warning in the manual would have left the default
unsafe, so `restore` refuses a table with an erase key until one of the two options is given.

## Wrong guesses

- The collector's enumeration was not usable as it was: it named an index for every data file, whether or not one existed.
  That is harmless for keeping objects, and a false report for verifying them.
- Every `.keys` object was assumed to have the log's envelope. Chunked key sets have none, and would all have been reported.
- Reading to the first absent slot was taken for the newest snapshot. After the loss of an entry it silently omits later
  commits and erasures, so these commands also list `log/`.

## Figures

On the demo's store, in a directory on a shared machine, one run each, including JVM start-up: `verify` of 2,745 objects and
164 MB took 3.4 s; `backup` of 735 objects and 73 MB 3.2 s; `restore` 2.9 s. The same data went to MinIO and back, and gave the
same count and sum. Nothing larger was measured. One process does all the work, which will not do for a table of 400,000 large files.

`backup --update` and `verify` then ran 8 times each during the demo's writes, MERGE and compaction, beside
`VACUUM RETAIN '3 seconds'` about once a second, which deleted up to 440 objects a run. Every backup completed, no verification
reported damage, and the last backup verified.

## Updates that cost what has changed

An update verified every object that it kept, after [a truncated one had passed](bugs/backup-update-keeps-damage.md). So an unchanged update cost about as much as a new backup, and it also listed every slot of the log.

| Option | Verdict |
|---|---|
| Trust every listed name | It brings that bug back |
| Compare sizes | It finds truncation with two listings, but no other damage |
| Compare the store's checksums | A directory has none, and S3's differ for multipart uploads |
| Sizes, and a random sample of 1 GiB | Chosen. A small backup is verified whole, as before, and damage to many objects of a large one is found. `--verify-all` reads everything |

The listing of the log was redundant: opening it already refuses a later slot after a gap.

Copying on the workers would need their credentials for the target, a running cluster, and CPU time beside its queries. Since runs need no lock, `--shard-count` divides the objects among
any machines by the hash of their names, and a last run completes the backup.

On 40,000 adopted files of 4 KB in directory stores, two shards copied 19,955 and 20,045 objects, and the completing run copied none. Three unchanged updates took 15 to 16 CPU-s each, alternating with
three of 23 to 25 CPU-s under `--verify-all`, which reads what every update used to. The rest is the JVM's start, the listings and the snapshot, which still grow with the number of files.
Neither large files nor several machines were measured.
