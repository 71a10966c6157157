# A resumed worker left empty objects beside `_SUCCESS`

**Found by.** An independent model-run test of the loaders.

**Symptom.** After a pause of a worker, 6 of 30 exports to MinIO kept 11 empty `_wharf-staging-` objects, and 8 uploads stayed open. No row was doubled.

**Cause.** When one file found the export closed, `Gatherers.mapConcurrent` interrupted the others before [their cleanup](late-upload-beside-success-marker.md).

**Fix.** After a failure, no file starts, and those that have started finish. The same 30 exports then left no object and no upload. A worker that dies can still leave both.

**Test.** `ExportWriterTest`.
