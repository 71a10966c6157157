# A VACUUM with purges expired the same log entries again and again

**Found by** the history checker on 100 workers, whose VACUUMs took 35 s or more beside its purges and rebuilds. Its clients give up after 30 s.

**Cause.** In 33 thread samples, every VACUUM waited for the store, mostly in chains of single requests. A third were in `LogSlots.expireEntries`. Each step of a purge calls it,
and each call searched the whole log with two reads for each probe, and then wrote its last 64 stubs again.

**Fix.** A node remembers up to which entry it has completed that, and starts there. Its gain was not measured by itself, and [the next run](open-purges-saturate-listings.md) still failed.

**Test.** `IncrementalMaintenanceTest.repeatedExpiryReadsNoSlot`.
