# After a LIKE rebuild, a replaced column hides a file's rewrite (open)

**Found by** an independent model-run test of the fixes of row digests. The last release has it too.

**Symptom.** A rebuilt table replaces a column by ADD COLUMN, UPDATE, DROP COLUMN and RENAME COLUMN, and deletes an adopted file's rows. ADD FILES then accepts a rewrite of that file, and the rows return.
Without the rebuild, it fails with 42702.

**Cause,** by reading. Only ADD COLUMN gives a field the inherited digest id of its name. RENAME COLUMN keeps the field's own id.

**Open.** No fix was tried. Two earlier changes of those ids [caused regressions](open-rewrite-omits-dropped-column.md), and taking the id at a rename would change the digests of the files that were adopted before it.

**Test.** `replaced_column_in_like_copy_revives_rows.py` is expected to fail.
