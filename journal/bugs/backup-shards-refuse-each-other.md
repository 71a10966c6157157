# Shards of a new backup refused each other

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A shard failed with "the target is not empty".

**Cause.** Another shard wrote the marker between this one's read of it and its listing.

**Fix.** After a listing with objects, the marker is read again. Every run writes it before any other object.

**Cost.** None.

**Test.** `BackupTest.shardAcceptsTargetThatAnotherShardClaimsMeanwhile`.
