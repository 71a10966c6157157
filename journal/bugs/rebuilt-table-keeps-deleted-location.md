# A rebuilt table kept the path of a deleted original

**Found by** an independent model-run test of the fixes to purges.

**Symptom.** A batch was `purged`, but the log and every new checkpoint held its deleted original's path, such as `customer=42/`.

**Cause.** A rebuilt table inherits the residual copies of the table that it replaces. The deletion was recorded and redacted only for the purged table.

**Fix.** A deleted original leaves the lists of all tables, and is redacted in all of them, also in those of dropped tables.

**Failed or rejected attempts.** None.

**Cost.** A deletion reads every retained entry that adopts a file or lists a copy, not only the purged table's (not measured). Another table that has adopted the file
itself still names it for as long as its history does, as it still has the rows.

**Test.** `PurgeTest.purgeRedactsLocationThatRebuiltTablesList`.
