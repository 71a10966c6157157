# A restore refuses a table that shared a temporary name with an erased one

**Found by** an independent model-run test of [the check of lost rows](../restore-lost-rows.md). It is a regression of that check, which follows renames from before the backup.

**Symptom.** `customers` and `events` were each once rebuilt under the name `rebuilt`, and both have a column `id`. After the backup, a DELETE removes event 2, and customer 2 is erased.
`restore --erasures-from` refuses `events`, although none of its rows reached `customers`. `--allow-unproven-erasures` restores it, and different temporary names avoid the refusal.

**Cause.** The lineage joins events by name, so the copy from `events` to `rebuilt` and the rename of `rebuilt` to `customers` form a path.

**Open.** Two fixes were rejected by reading, and neither was built:

- Requiring that a path never goes back in time. The lineage keeps one sequence for each event, and a copy is logged again once its target's name was unused.
  So the recorded copy may follow the rename, although an earlier copy of the same columns preceded it. Ignoring that path would revive customers. It would also not help if `events` was rebuilt first.
- Ignoring renames before the backup. That [revived customers](restore-revives-untraced-rows.md), which is worse.

A fix needs a record of which table had the name at each copy, which changes the checkpoint.

**Test.** `restore_refuses_tables_with_shared_rebuild_name.py` is expected to fail.
