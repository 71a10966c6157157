# Renaming a table made its predecessor's erased rows readable

- **Found by:** an independent model-run test of the fixes to [former table names](bug-former-names-link-too-much.md).
- **Symptom:** after a swap, a DROP of the old table and an ERASE, time travel on the old table gives 72000. After a rename and a second ERASE, it returns the erased row.
- **Likely cause:** `FormerNames.listDroppedPredecessors` uses only the name that the table had at its batch's last ERASE.
- **Fix:** none tried yet; the bug is open.
- **Test:** `renamed_successor_revives_erased_history.py` is expected to fail.
