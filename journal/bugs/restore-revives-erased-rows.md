# A restore revived erased customers

**Found by:** an independent model-run test of the operator's tools. A model-run design review added the case of two rebuilds.

**Symptom:** `restore --erasures-from` exited with 0, and erased rows were back: after `ERASE ... LIKE`, after a rebuild with a rename or a
drop, and for rows that got their key after the backup.

**Cause:** `LaterErasures` hashed with the backup's secret, sought a successor only by name and by its batches, and compared only the keys
that rows had in the backup.

**Fix:** It takes the newer secret, and reads the keys that later statements assigned, as time travel does. `TableSuccessors` finds a
superset of the tables that may have replaced one. A successor with other tombstones, or assignments in expired history, give 0A000, and
`--allow-unproven-erasures` then applies what is known. Row tombstones were rejected as evidence: a purge deletes them, and a row that was
deleted before the ERASE has none.

**Cost:** More refusals, some of them for unrelated tables, since nothing records the origin of a rebuilt table. The additional reads were
not measured.

**Test:** `LaterErasuresTest`.
