# A dropped column's values filled a renamed column

**Found by:** an independent model-run test of the fixes to ADD FILES.

**Symptom.** After `RENAME a TO b`, `ADD COLUMN a` and `DROP COLUMN a`, ADD FILES read a file's `a` into `b`.

**Cause.** The fix for renamed columns kept `a` as a former name of `b`.

**Fix.** DROP COLUMN removes the former name that equals the column's. It has no cost.

**Test:** `dropped_column_fills_renamed_column.py`, in `ReproductionsTest`.
