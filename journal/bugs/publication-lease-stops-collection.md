# One Iceberg load stopped all garbage collection

**Found by.** An independent model-run test of the operator's tools.

**Symptom.** After a load of a table with a retention of decades, no VACUUM deleted any table's history.

**Cause.** The option had no limit, and a lease limits the warehouse's watermark.

**Fix.** The option is limited to 7 days, and a collector ends a stored lease that has over 28 days left. Ending a lease when the
option is lowered was rejected, since the publisher would keep serving its deleted series.

**Cost.** A larger value is refused. A table's owner can still delay `VACUUM RETAIN '0 seconds'` for that limit.

**Test.** `PublicationsTest.endsLeaseFarBeyondLimit`, `PurgeProofTest.refusesPublicationRetentionThatWouldStopCollection`.
