# After a second rebuild, a batch was purged while an adopted original existed

**Found by** an independent model-run test of the fixes to purges.

**Symptom.** A table with adopted files was rebuilt twice through the name `t_old`, with a purge in between. `system.residual_copies` became empty and every batch `purged`, although the originals held the erased rows.

**Cause.** The table that took the name `t_old` inherited the locations of the first `t_old`, which the purge had replaced by aliases. An alias is the path of no file, so it counted as deleted, and its removal also removed the real location from all tables.

**Fix.** No table inherits an alias. One that is listed already is checked under its real location, if any table lists that.

**Failed attempts.** None.

**Cost.** While a table lists an alias, a check of its originals scans all tables' lists. A location that was already removed this way does not return.

**Test.** `RedactedLocationsTest`.
