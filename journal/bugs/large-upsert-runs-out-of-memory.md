# A large upsert ran out of memory

**Found by** the tests of limits, with `large_upsert_out_of_memory.py`.

**Symptom.** An upsert of 4 million rows failed with 53200 on a worker of 256 MiB.

**Cause.** There were two. A spilled window uses a new `KeySetBuilder` sink for each range, and finished sinks kept their keys until the task ended.
With that fixed, the script still failed, and a heap histogram showed 80 MB of keys: the coordinator sends up to eight merges of a million keys to one worker, which ran them all at once.

**Fix.** Finished sinks become a stored run once they hold an eighth of the task's memory. A worker's merges share an eighth of its heap, which is 16 merges at 4 GiB.

**Test.** `KeySetTest`, `StoredKeySetsTest`, and the script.
