# Spark reads NULL from a file with partial field ids

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** An adopted file had field ids only on nested fields, or only on top-level columns. Spark read NULL for the others, or failed on lists and maps.

**Cause.** Wharf matches each field without an id by name. Iceberg ignores the name mapping once any field of the file has an id.

**Fix.** Such a file fails `FooterChecker.verifyForIceberg`, so the catalog refuses its table until `OPTIMIZE`. SQL reads it correctly, so ADD FILES still accepts it.

**Cost.** Those tables need `OPTIMIZE` before they are published.

**Test.** `PublishedMetadataTest.publishesFileWithPartialFieldIdsOnlyAfterRewrite`.
