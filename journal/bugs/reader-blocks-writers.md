# A read-only user's temporary table blocked all writers

**Found by:** an independent model-run test of access control and stress.

**Symptom.** After `BEGIN; CREATE TEMP TABLE ... AS SELECT` of a large table, other users' INSERT, UPDATE and ERASE waited for as long as the reader ran short statements.

**Cause.** Every long modification reserved its reads, also if its target was temporary.

**Fix.** A login that can write no permanent table takes no reservation. Without one it would always conflict beside a steady writer, so its reads are not validated while it has changed only temporary tables: nobody else sees those, and the transaction is serialized at its snapshots. A later durable write in that transaction gets 40001 if a commit was passed meanwhile. Roles that can write are unchanged, because their staging tables need the reservation.

**Test:** `BlockingClientsTest`.

**Failed attempt:** counting DDL without a target table as a durable write. A reader's `DROP TABLE IF EXISTS` then gave 40001 in every retry (`reader_script_always_conflicts.py`).
