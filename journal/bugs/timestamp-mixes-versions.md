# Two references to one timestamp read different versions

**Found by** an independent model-run test of write races.

**Symptom.** About 4% of the queries with two `FOR TIMESTAMP AS OF now()` counted a row twice or not at all.

**Cause.** Each reference to a time at or after the newest entry's took a fresh snapshot.

**Fix.** Such a time selects the statement's own committed snapshot, which is the pinned one under REPEATABLE READ.

**Failed or rejected attempts.** Validating such a scan as a read of the current version was rejected: `AS OF` names a version, whose rows only an ERASE
can change, and a copy of a busy table would never commit.

**Cost.** None: it saves a read barrier.

**Test.** `CatalogValidationTest.timestampAfterSnapshotSelectsThatSnapshot`.
