# Renaming a table made its predecessor's erased rows readable

- **Found by:** an independent model-run test of the fixes to [former table names](former-names-link-too-much.md).
- **Symptom:** after a swap, a DROP of the old table and an ERASE, time travel on the old table gives 72000. After a rename and a second ERASE, it returns the erased row.
- **Cause:** `FormerNames.listDroppedPredecessors` uses only the name that the table had at its batch's last ERASE.
- **Fix:** a name that the table had got by a rename before the batch's first ERASE counts too.
- **Left:** other renames, which [a later fix](purge-misses-renamed-predecessors.md) covers.
- **Cost:** none measured.
- **Test:** `renamed_successor_revives_erased_history.py`.
