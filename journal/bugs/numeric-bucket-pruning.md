# PyIceberg prunes the bucket of a numeric value

**Found by.** An independent model-run test of the clients and connectors.

**Symptom.** The filter `charge = -1.28` missed its row in a table with `bucket(charge, 3)`.

**Cause.** PyIceberg 0.11.1 hashes the unscaled values -128, -32768 and so on with one byte more than the specification.

**Fix.** The catalog omits bucket fields on `numeric` columns.

**Cost.** Other engines do not prune by them.

**Test.** `PublishedMetadataTest.omitsBucketsOfNumericColumns`. `computesIcebergsBucketOfNumericValue` compares the hash with that of the library, which `IcebergEvolutionTest` did through the published field.
