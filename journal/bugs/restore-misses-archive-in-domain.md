# A restore revived a customer whose rows had moved to a new member of a domain

**Found by** an independent model-run test of the table lineage.

**Symptom.** A table was copied to a new member and replaced. A later erasure in the domain did not reach the restored table.

**Cause.** A derived table's domain counted only if the replaced table had its own erase key.

**Fix.** It counts for every table that has lost its name.

**Failed or rejected attempts.** None.

**Cost.** A new dbt model in a domain can [still cause](restore-refuses-new-model.md) a refusal of older backups, if its rebuilt source is outside the domain and may hold an erased key.

**Test.** `RestoreLineageTest.refusesTableThatMayKeepErasedRows`.
