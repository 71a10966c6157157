# The purge of a temporary table failed other users' transactions

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A login without privileges purged an empty temporary table. Another user's idle transaction with a large MERGE failed with 72000, and
`system.queries` lost its rows. Dropping the table after an ERASE had the same effect within seconds.

**Cause.** A purge's completion deletes all key sets from before its rewrite, and empties the caches. Every login owns its temporary tables.

**Fix.** A temporary table's batch completes an hour after its rewrite or drop, as other automatic purges do, or in a superuser's VACUUM of all tables.

**Failed or rejected attempts.** Refusing `OPTIMIZE ... PURGE` misses the drop at the end of a session. Skipping those steps would report `purged` while a key set or a cache holds the rows.
Limiting them to the table's session is not possible as stored: a key set's name has only a table and a start sequence, and a purge's eviction names no session. Waiting a day, after which
a transaction without a reservation is refused anyway, was not built: the login chooses the table's deadline, and the caches would still be emptied.

**Cost.** `VACUUM x` leaves the batch of a temporary table `rewritten`. The later completion still empties the caches and `system.queries`, and can fail a
transaction that is over an hour old.

**Test.** `PurgeDerivedDataTest.purgeOfTemporaryTableWaitsForStatementsOfOtherUsers`.

**Later.** Statements and cached results now record their tables, so a purge redacts or drops only those of its own table. A statement without a live table is redacted too, because its literals may belong to any.
