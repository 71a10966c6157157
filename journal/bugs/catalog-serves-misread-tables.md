# Spark and PyIceberg read other rows than SQL

**Found by.** An independent model-run test of the connectors and stored formats. A comparison of both readers with SQL, over 18 types
of default and partition, found more cases.

**Symptom.** Spark's filters missed rows with millisecond timestamps or an added column's default. PyIceberg read a table with
`interval` partitions as empty, pruned `uuid` partitions wrongly, and missed rows by a directory's value or a date's default. Spark
showed -0 for 0 in a float partition. Imported row ids collided with new ones, and 24:00 was read as 00:00.

**Cause.** The catalog published whatever the specification allows, but Iceberg 1.10.1's row group filter takes a missing column for
NULL and ignores units, and PyIceberg 0.11.1 evaluates a missing column by its default unless the scan selects it.

**Fix.** A file that lacks a defaulted column gets a derived spec with an identity field for it, so readers evaluate the filter on the
partition. Partition fields that readers misread are omitted. `ReaderLimits` refuses the rest, and names the remedy. Refusing directory
values for every reader was tried first, but Spark reads them correctly, so only PyIceberg is refused.

**Cost.** Some tables need `OPTIMIZE` or an UPDATE before they are published, and other engines do not prune `uuid`, float and
`interval` partitions. Files that earlier releases adopted needed [another fix](catalog-serves-unchecked-files.md).

**Test.** `PublishedValuesTest`; `IcebergTest.filtersFindDefaultsOfColumnsThatFilesLack`, `omitsPartitionFieldsThatReadersMisread`,
`refusesOnlyPyIcebergUntilFilesHaveTheirColumns`, `publishesImportedRowIdsOnlyAfterRewrite`.
