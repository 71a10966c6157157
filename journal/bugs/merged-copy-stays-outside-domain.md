# A MERGE of an equated key stayed outside the domain

**Found by** an independent model-run test of the fixes of erase domains.

**Symptom.** A new table kept an erased customer, without a notice, if a MERGE or an upsert had filled it from a join with a member, or an INSERT with a computed key.
A rebuild with `LIKE ... INCLUDING ALL` lost `erase_domain = ''`, so the next load failed.

**Cause.** A write that can update rows followed no equality, so that its target's own values would not count as copies. Only `CREATE TABLE AS` sent the notice.

**Fix.** Only the equalities that name the target's columns are skipped. A write to an empty table sends the notice too, and `LIKE` copies the option with the keys.

**Cost.** Such a MERGE into an existing table needs an option once, as an INSERT does.

**Test.** `KeyCopyTest.mergeOfEquatedKeyJoins`, `firstWriteWithoutKeySendsNotice` and `rebuildWithAllOptionsStaysOutside`.
