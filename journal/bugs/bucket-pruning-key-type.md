# Bucket pruning hashed join keys by the wrong type

- **Found by:** an independent model-run test of distributed execution.
- **Symptom:** with an `integer` key joined to a `numeric(p, 0)` key of a table partitioned by `bucket`, MERGE inserted duplicates, and UPDATE and DELETE skipped rows.
- **Cause:** the two types have one representation, so the optimizer removes the cast, and the key set keeps the build side's type. Iceberg hashes decimals and integers differently.
- **Fix:** `FileFinder.extractDomains`, which serves scans and read sets, gives the domain the column's type, as `DomainExtractor` already did. Statistics, indexes and row filters depend only on the representation.
- **Cost:** none.
- **Test:** `KeySetPruningTest.findsBucketsOfKeysOfAnotherType`.
