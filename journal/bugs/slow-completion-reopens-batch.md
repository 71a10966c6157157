# A slow completion reopens a purged batch

**Found by** CI, where `InlineInterleavingTest.requestsShowThePurgeOfEachTable` once read `residual` right after `VACUUM t` and `VACUUM DROPPED`. The test was right.

**Cause.** A completion plans which retained dropped tables to list as residual copies, works for a while, and then commits that list. If `VACUUM DROPPED` collected those tables meanwhile,
the commit listed them again, and every later batch went from `purged` back to `residual` until the same pass removed them. The background completion of an earlier test's dropped table runs every 10 s, so it can overlap any VACUUM.
No row was kept, and no batch was `purged` too early. CI kept no log of the run, so this cause is inferred from a reproduction with the same symptom.

**Fix.** A commit lists a dropped table as a residual copy only while that table is retained. The validator refuses it otherwise, and the completion plans again, which then collects the table itself.
Only leaving the table out would be unsafe, because the other collection may not have ended.

**Cost.** A completion that overlaps such an expiry runs twice.

**Test.** `DroppedCopyTest.slowCompletionDoesNotListCollectedTableAgain` pauses one VACUUM after its plan. It saw `residual` before the fix.
