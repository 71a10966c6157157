# PyIceberg fails on two partition fields of one numeric type

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** After two `numeric(12,2)` columns were added with defaults, every scan of PyIceberg raised a `TypeError`. Two partition columns of one such type did the same.

**Cause.** Each default is published as an [identity field](catalog-serves-misread-tables.md). A decimal is a named type in Avro, so the schema of a manifest refers to the second by name. PyIceberg 0.11.1 resolves no references.

**Fix.** `PartitionTypeNames` encodes such a manifest again, with a name for each repeated type. The second field could not be omitted, since the filters of Spark need it.

**Cost.** The header of each new manifest is parsed once more.

**Test.** `PublishedMetadataTest.servesPartitionFieldsOfOneNumericTypeToPyIceberg`.
