# A former column name changed its meaning

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** After a rebuild with CREATE TABLE AS, a file with the former name read NULL. A directory, or a name that two columns had
in turn, filled the wrong column. An import showed the values of a dropped struct field in its successor.

**Cause.** Only LIKE copied former names, a second rename overwrote the first, directories bypassed the check of reused names, and an
import ignored the nested name mapping.

**Fix.** A table that replaces another inherits its former names, the first meaning stays, directories and columns share one check, and
an import refuses a remapped struct. A reused name is accepted if a directory supplies the renamed column. If nothing does, it stays
refused with 42702, because the file could mean either column.

**Cost.** Renames by earlier releases recorded no former name; renaming the column back and forth records it.

**Test.** `AdoptedColumnsTest.keepsFirstMeaningOfFormerName`, `refusesReusedNameOfDirectoryUnlessRenamedColumnIsSupplied`;
`IcebergTest.refusesMappedStructWhoseFieldWasReplaced`.

**Failed attempts:** a second rename of a reused name was not recorded, so the column read NULL once the first holder was dropped. Inheriting former names logged a new schema version,
which gave open writers 40001; it now keeps the version. An independent model-run test of the fix found both (`AdoptedColumnsTest`).
