# A stored view took the name of a table with erasures

**Found by** an independent model-run test of erasures and undo.

**Symptom.** A swap gave the view the erase key. ERASE then failed with 42809, and DROP with 55000.

**Cause.** `ErasureTransfer` took every stored relation for a table.

**Fix.** It refuses a stored view like any other view, at no cost.

**Test.** `ErasureSuccessorTest.storedViewCannotTakeNameOfErasedTable`.
