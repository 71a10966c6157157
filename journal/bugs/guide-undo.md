# The guide's undo of a MERGE reverted other writers' earlier commits

**Found by** an independent model-run test of the operator's tools.

**Symptom.** RESTORE to the version before the MERGE revived rows that were deleted before it, and the review listed those deletes as the MERGE's.

**Cause.** Group commit puts concurrent statements into one log entry, which is one version.

**Fix.** A transaction with a MERGE and an idempotency key shares its entry with no other change of its tables. A commit that was left out goes first in the next entry.

**Failed or rejected attempts.** A version for every commit with a key was rejected, because it would end group commit for clients that send a key with each write.

**Cost.** Such MERGEs of one table commit one for each log write, and each delays that table's other commits by one log write. Not measured.

**Test.** `GuidesTest`, which offers other writes to the entry of the guide's MERGE and ERASE.
