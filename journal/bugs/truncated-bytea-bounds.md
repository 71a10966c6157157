# Spark returns a truncated bound as the minimum of a bytea

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** `min` and `max` of values over 32 bytes were values that no row has.

**Cause.** Spark computes these aggregates from the bounds in the manifests, which Wharf truncates.

**Fix.** The catalog publishes no bounds of `bytea` columns. Length does not tell an exact bound from a truncated one: a maximum loses its trailing 0xFF bytes, and other writers have other limits.

**Cost.** Other engines do not skip files by a `bytea` column, except by its partitions.

**Test.** `PublishedMetadataTest.omitsBoundsOfByteStrings`.
