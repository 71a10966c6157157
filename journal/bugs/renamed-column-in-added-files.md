# A renamed column was NULL in added files

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** After RENAME COLUMN, ADD FILES read NULL from directories with the old name, and from files too if none had been
adopted before.

**Cause.** Only the name mapping knew old names, it learned them from adopted files, and directories ignored it.

**Fix.** RENAME COLUMN stores the former name, and `FieldNames` resolves the names of columns and directories. Putting it in the
name mapping was rejected: that never changes, so a table whose column had been replaced could never adopt a file.

**Repair.** An independent model-run test of the upgrade fixes found that a reused name was checked only until one file with both columns had been adopted. An old file then loaded into the new column. Every file without field ids is now checked.

**Cost.** While the renamed column exists, a file with the reused name must have both columns, or be loaded with COPY. One table property for each former name. Earlier releases did not store theirs.

**Test.** `AdoptedColumnsTest.matchesFormerNamesOfColumnsAndDirectories`, `refusesReusedNameUnlessFileHasBothColumns`.
