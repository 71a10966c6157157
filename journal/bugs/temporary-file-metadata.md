# Temporary tables' files exhausted the coordinator's heap

**Found by:** a lead of an independent model-run test of access control and stress, confirmed while its finds were fixed.

**Symptom.** A user without a grant ended a 384 MiB coordinator with about 1,400 one-row files of 1,000 columns.

**Cause.** Every coordinator holds each file's statistics, and nothing bounded those of temporary tables.

**Fix.** `TemporaryFileLimit` refuses such a commit with 54000, and uncommitted files are charged to the connection. The files of permanent tables have no limit: the heap must be sized for them.

**Test:** `StatementMemoryTest.limitsTheFileMetadataOfTemporaryTables`.
