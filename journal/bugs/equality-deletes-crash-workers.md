# Millions of equality deletes killed the workers

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** An import with 6 million deleted keys ended both workers of 512 MiB with OutOfMemoryError.

**Cause.** `DeleteResolver` kept the keys in hash sets, with no reservation and no cancellation check.

**Fix.** It reserves each set from the delete file's row count before reading it, and checks for cancellation in each batch.

**Cost.** An import whose keys do not fit fails with 53200; they do not spill.

**Test.** `IcebergTest.refusesEqualityDeletesThatExceedMemory`.
