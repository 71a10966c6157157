# REVERT revived a deleted customer whose unique key was NULL

**Found by** an independent model-run test of erasures and undo.

**Symptom.** A commit replaced a row, and a later one deleted the replacement. `deleted_rows = 'reinsert'` brought the old row back if its unique key was NULL, or was added later.

**Cause.** A NULL matches no deleted key, and the refusal asked only whether the table has a unique key.

**Fix.** Each row is classified by whether a key identifies it. A deleted and an inserted row need `reinsert_all` if either lacks one.

**Cost.** None measured.

**Test.** `ReplacedColumnTest.revertTakesNoNullKeyAsProof`.
