# `table_changes` across a rebuild listed every row as an insert

**Found by** an independent model-run test of write races.

**Symptom.** A consumer of the changes counted each row twice, and kept deleted ones.

**Cause.** The name was resolved only in the later version, and that table counted as empty in the earlier one.

**Fix.** The call fails with 42P01, as RESTORE does, if the name referred to another relation in the earlier version. Row ids of two tables cannot be paired.

**Failed or rejected attempts.** None.

**Cost.** A consumer must reload after a rebuild.

**Test.** `ReplacedTableHistoryTest.refusesChangesBetweenTwoTablesOfOneName`.
