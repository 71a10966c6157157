# An Iceberg import revived rows with equality deletes

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** A deleted row returned if its key included a partition column that the file lacked, and that was later dropped or widened
past 18 digits.

**Cause.** The importer has no partition value for a dropped column, so the key was NULL. A widened value had 128 bits, and the deleted
key 64.

**Fix.** Keys compare decimals in 128 bits, and a key that needs a dropped partition value is refused with 0A000. A file's own
partition values also take precedence over its mapped columns after the source's partitioning has changed.

**Cost.** A source with such a dropped column must be compacted first.

**Test.** `IcebergTest.refusesEqualityDeletesOnDroppedPartitionColumnThatFileLacks`, `appliesEqualityDeletesToWidenedPartitionValue`,
`prefersValuesOfFormerPartitionFieldToMappedColumns`.
