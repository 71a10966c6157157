# The catalog kept naming metadata that a purge had deleted

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A table was loaded while the VACUUM of its purge ran. That load's metadata was deleted, and every later load named it too.

**Cause.** The lease arrived after the collector's first listing, so the watermark passed it, and the purge revoked it. The publisher never learned of that.

**Fix.** A publisher starts a new series once the table's watermark has passed its lease.

**Rejected.** Sparing leases from after the rewrite. A live lease below the watermark keeps all of the table's objects, so the purge would have to wait for it.

**Cost.** The one load that overlaps the VACUUM can still lose its snapshot, as any from before a purge does.

**Test.** `RevokedPublicationTest`.
