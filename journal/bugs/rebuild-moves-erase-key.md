# A rebuild moved a member's erase key to a copied column

**Found by** an independent model-run test of the fixes of erase domains.

**Symptom.** A model took its key from a raw table, and another column from a member. After a rebuild that column was the erase key, and an erased customer was back. If it came from another domain, the rebuild failed.

**Cause.** The new table joined as a copy before the name passed the key on, and the transfer compared only the tombstones.

**Fix.** At COMMIT the replaced table's key has precedence. A table that `CREATE TABLE AS` has already made join by another column is refused, because an erase key cannot change.

**Cost.** Such a dbt model needs a contract.

**Test.** `KeyCopyTest.rebuildKeepsDeclaredKeyBesideCopiedOne`.
