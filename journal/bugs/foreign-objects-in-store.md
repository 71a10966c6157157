# Other programs' objects blocked purges, and their uploads were aborted

**Found by** an independent model-run test of the operator's tools (purges), and a model-run review (uploads).

**Symptom.** With `cluster start --directory X --store X`, each purge failed with XX000. With a store at a bucket's root, a purge aborted every
multipart upload in the bucket.

**Cause.** Both listings took every name under their prefix for Wharf's own.

**Fix.** They skip names that Wharf cannot have written.

**Cost.** None.

**Test.** `foreign_object_blocks_purges.py` and `S3ObjectStoreTest.abortsOnlyUploadsOfWarehouseObjects`.
