# A restore guessed which tables had replaced another

**Found by** two independent model-run tests of the fixes of restores.

**Symptom.** Each exception for dbt's rebuilds let an erased customer return, and each exception to it refused a harmless source: one with an empty new member, or with a renamed table beside a dropped one.

**Cause.** The log did not record where rows went, so successors were inferred from names, columns, secrets and row counts.

**Fix.** The log records copies, and the restore follows [the lineage](../table-lineage.md). The inferences are deleted.

**Cost.** See that entry. A dropped table that had filled a table with later erasures is now refused.

**Test.** `RestoreLineageTest` and `RestoreSequenceTest`.
