# RESTORE of a dropped table missed a concurrent ERASE

**Found by** an independent model-run review of the design.

**Symptom.** A transaction dropped a rebuilt table and restored its predecessor. An ERASE that was acknowledged before the COMMIT was undone.

**Cause.** The check for an ERASE on a later table of the name ran only at binding. A write that copied a past version likewise ignored later tombstones.

**Fix.** `CatalogRead.NoErasure` repeats the check at COMMIT, and a write that reads a past version also reads that table's tombstones.

**Failed or rejected attempts.** None.

**Cost.** Such a write and an ERASE of its source now conflict, or the ERASE waits. Not measured.

**Test.** `ReplacedTableHistoryTest`.
