# Former names linked unrelated tables

**Found by** an independent model-run test of the fixes to purges.

**Symptom.** After two tables had been rebuilt under one staging name, an ERASE on one made the other's DROP impossible to undo. ADD FILES skipped
files after a copy of a few rows, or after a rebuild was undone. A restored table's batch was `purged` beside its original, because an unrelated purge
had redacted the path.

**Cause.** The fixes that introduced `FormerNames` took any shared name for succession, any scan for a copy, and any dropped table with a watermark
for a purged one.

**Fix.** Only the name after the batch's last ERASE counts, and a table that lost it by a rename only if the erased table got it by one. A copy, or a
table that regains its name, inherits only with an equal row count. Only a table without a retained version is redacted as a predecessor.

**Failed or rejected attempts.** Comparing erase secrets was rejected, because unrelated tables that were created from one template share theirs.

**Cost.** A partial copy into a table that was created under the old name inherits no adopted locations, so ADD FILES [refuses them](partial-copy-doubles-adopted-rows.md). If the old table was renamed before that, and
then dropped, a purge leaves its files until its history expires.

**Test.** `PurgeDerivedDataTest.purgeKeepsHistoryOfTableThatOnlySharedStagingName`, and `copyOfSomeRowsInheritsNoLocation`,
`undoneRebuildInheritsNoLocation` and `purgeOfOtherTableKeepsLocationsThatRestoreInherits` in `AdoptedLocationsTest`.
