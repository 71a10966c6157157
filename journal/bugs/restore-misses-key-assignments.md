# A restore misread or missed key assignments

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `restore --erasures-from` revived rows that had got an erased key after the backup, and deleted rows whose assignment had been undone.

**Cause.** It read the files of one transaction in the order of their random ids. It also took the absence of `reassign_erase_key` as proof, although
the first release logged none and a restored warehouse had lost them, and it ignored a replaced key column.

**Fix.** It reads changes in log order, and reads every later entry for a backup of format 1. A restored warehouse records that it lacks assignments.
That, a replaced key column, and assignments in a warehouse that branched off before the backup, whose row ids differ, make the erasures unproven.

**Cost.** A backup of the first release with later erasures needs the source's history since, or `--allow-unproven-erasures`.

**Test.** `LaterErasuresTest.appliesAssignmentsOfOneTransactionInOrder`, `refusesRestoredSourceThatLacksKeyAssignments` and
`refusesReplacedKeyColumn`.
