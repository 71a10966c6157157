# A deletion exceeded S3's limit of 1,000 keys

**Found by.** An independent model-run test of the connectors.

**Symptom.** Once more than 1,000 checkpoints had expired, every VACUUM and purge on S3 failed with 58030.

**Cause.** Each caller of `deleteAll` had to divide its list, and `LogStore` did not. The pattern for unfinished uploads also
lacked `views/` and `checkpoint-parts/`, so a purge left those.

**Fix.** `S3Deletions` divides every list, and a refused key does not stop later batches. The simulated store also enforces the
limits on keys and parts.

**Cost.** None.

**Test.** `StoreServerTest.listsInPagesAndDeletesInBatches`, `S3IncompleteResponsesTest`,
`S3ObjectStoreTest.abortsOnlyUploadsOfWarehouseObjects`.
