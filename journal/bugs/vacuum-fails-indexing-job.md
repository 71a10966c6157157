# A purge's VACUUM failed an indexing job

**Found by** the main job on 100 workers.

**Symptom.** The indexer logged 58P01: a `.span` object "is missing from the store". Indexing of the table then backed off.

**Cause.** A job stores runs and then merges them. No commit names a run, so a collection whose watermark has passed the job's snapshot deletes it, as it should.
The job took that for a failure. In a purge, such a failure drops the indexes instead of replacing them.

**No committed index can be lost so.** Every object of a job has the job's snapshot in its name. The collector commits its watermark before it looks for reachable objects, so a commit before that
makes the index reachable, and the leader refuses a later one with 72000. That also holds for the commit that drops an index which seems to be missing.

**Fix.** A job that fails after the watermark has passed its snapshot counts as superseded, and is planned again.

**Failed attempts.** None. **Cost.** A failed job reads the newest snapshot once.

**Test.** `SpanningIndexTest.vacuumDuringIndexingKeepsCommittedIndexAndFailsNoJob`.
