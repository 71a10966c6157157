# A renamed column was NULL in added files

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** After RENAME COLUMN, ADD FILES read NULL from directories with the old name, and from files too if none had been
adopted before.

**Cause.** Only the name mapping knew old names, it learned them from adopted files, and directories ignored it.

**Fix.** RENAME COLUMN stores the former name, and `FieldNames` resolves the names of columns and directories. Putting it in the
name mapping was rejected: that never changes, so a table whose column had been replaced could never adopt a file.

**Cost.** One table property for each former name. Earlier releases did not store theirs.

**Test.** `AdoptedColumnsTest.matchesFormerNamesOfColumnsAndDirectories`, `refusesReusedNameUnlessFileHasBothColumns`.
