# Another table's ERASE blocked the RESTORE of a renamed table

**Found by** an independent model-run test of access control.

**Symptom.** A user created a table under a renamed table's old name, and erased from it. The owner's RESTORE and REVERT to before the rename failed with 72000.

**Cause.** They applied the rule for time travel, where the former name may now mean an erased successor.

**Fix.** RESTORE and REVERT of a live table name it by its present name, so only its own erasures apply, as for a table that was never renamed.

**Cost.** None. Time travel under the former name is still refused.

**Test.** `ReplacedColumnTest.restoresRenamedTableAfterEraseUnderItsFormerName`.
