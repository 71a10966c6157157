# A long write combined a replaced view with a newer snapshot

**Found by** an independent model-run test of write races, and one of the commit path.

**Symptom.** One transaction pointed a view at another table and emptied the first. A MERGE that waited for it read the old view in the new
snapshot, and deleted all 1,000,000 rows of its target. Write skew through a view also committed under SERIALIZABLE.

**Cause.** After a reservation, the plan moved to a newer snapshot, and only the schema versions of its scanned tables were compared. No commit validated a name.

**Fix.** `CatalogLookups` collects each name that the binder looks up, found or not. They become `CatalogRead`s: facts about the committed state,
checked at every move of the snapshot and in the committer. They compare committed states only, so a transaction's own DDL needs no exception.

**Failed or rejected attempts.** None.

**Cost.** A write now gets 40001 if a view or name that it used changes before it commits. The commit request has a new field. Time: not measured.

**Test.** `CatalogValidationTest`.
