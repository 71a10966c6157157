# PyIceberg rounded the default of an added double column

**Found by.** An independent model-run test of the connectors.

**Symptom.** 0.1 was read as 0.10000000149011612, and filters missed the rows.

**Cause.** The default is published as a partition value, which PyIceberg 0.11's Avro decoder narrows to a float.

**Fix.** The catalog refuses PyIceberg while a file lacks such a column, unless a float holds the default exactly. The partition value
cannot be omitted, since Spark's filters need it and both readers get the same manifests.

**Cost.** Those tables need `UPDATE t SET c = c` for PyIceberg.

**Test.** `ReaderDefectsTest`.
