# A PyIceberg table that is partitioned by `fixed` could not be imported

**Found by** an independent model-run test of the connectors and stored formats.

**Symptom.** CREATE TABLE ... FROM ICEBERG failed with XX001, "Malformed data. Length is negative".

**Cause.** Iceberg's Java library 1.12 writes and reads a length before an Avro `fixed` partition value (apache/iceberg issue 17501). PyIceberg follows Avro, and writes none.

**Fix.** `FixedPartitions` encodes a manifest again with those lengths, unless its header shows that the Java library wrote it.

**Cost.** Such a manifest is decoded twice. A Java library that writes no lengths cannot be told from one that does, so its tables stay refused.

**Test.** `IcebergTest.importsFixedPartitionsOfPyIceberg`, and `importsFixedPartitionsOfJavaLibrary` for the other encoding.
