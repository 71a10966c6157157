# A restore refuses a model that reads no table

**Found by** an independent model-run test with dbt. It is a regression of [the check of lost rows](../restore-lost-rows.md).

**Symptom.** A model reads no table and loses values in each run, as a rolling calendar with an integer key does. After a run, a load and an erasure, `restore --erasures-from` refuses the earlier backup.
`--allow-unproven-erasures` restores it.

**Cause.** A table counts as a model only if its rebuild has a recorded copy from another table. A query over `generate_series` or literals has none.

**Open.** Taking every rebuild without a copy for a model was rejected by reading: a client's reload has none either, and accepting that [revived customers](restore-revives-untraced-rows.md).
A fix needs a record in the log that a write's values were generated. Even then, a literal may be a client's value.

**Test.** `restore_refuses_model_without_source.py` is expected to fail.
