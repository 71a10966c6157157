# A restore refused a model that reads no table

**Found by** an independent model-run test with dbt. It was a regression of [the check of lost rows](../restore-lost-rows.md).

**Symptom.** A model reads no table and loses values in each run, as a rolling calendar with an integer key does. After a run, a load and an erasure, `restore --erasures-from` refused the earlier backup.
`--allow-unproven-erasures` restored it.

**Cause.** A table counted as a model only if its rebuild had a recorded copy from another table. A query over `generate_series` or literals has none.

**Fix.** A table that was renamed from its own name with the suffix `__dbt_tmp` needs no copy, since dbt fills that from the model's query. It is still no model if it got its own rows.

**Rejected attempt.** Taking every rebuild without a copy for a model. The log of a client's reload is the same, and accepting that [revived customers](restore-revives-untraced-rows.md).

**Cost.** The rule trusts a name. A client that reloads a table under that name gets only the tests and the warning for models.

**Left.** A generated table that another tool rebuilds is still refused. It has no expected-failure script, because its log equals that of the client's reload that `RestoreLostRowsTest` requires to be refused.

**Test.** `RestoreLostRowsTest.acceptsAndReportsDbtModelThatReadsNoTable` and `restore_refuses_model_without_source.py`.
