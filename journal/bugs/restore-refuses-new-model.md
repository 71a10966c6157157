# A restore refused a week of dbt runs that added a model

**Found by** a model-run simulation of nightly rebuilds on a cluster, in the review of [the fix for archives](restore-misses-archive-in-domain.md).

**Symptom.** A new model joined a domain, and a rebuilt staging table without any customer was somewhere upstream of it. After the next ERASE, every older backup was refused for that staging table.

**Cause.** Every new member that was derived from a rebuilt table counted as its archive.

**Fix.** A new member no longer counts if another member of the backup is among its sources, and the rebuilt table has no column with its key's name.

**Failed attempt.** Ignoring every member that had joined by itself. That includes an archive created with `LIKE`, and one that only equates its key with a member's, so both would have revived a customer.

**Cost.** A rebuilt table outside the domain that has the key's column still causes the refusal. One that holds the keys under another name, and is joined with a member into a new one, is now accepted, as it was for an existing member.

**Test.** `RestoreLineageTest.acceptsRebuiltSourceOfNewModelThatCopiesMemberKeys`.
