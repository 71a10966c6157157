# A collected manifest failed `backup` and `verify`

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** Beside `VACUUM RETAIN '0 seconds'`, `backup` failed and `verify` reported damage in an intact store.

**Cause:** A reader that had read an entry did not expect its manifest to be deleted.

**Fix:** It loads the checkpoint that the collector wrote first, as it does for a stub.

**Test:** `GarbageCollectorTest.readerLoadsCheckpointIfManifestIsCollectedAfterItsEntryWasRead`.
