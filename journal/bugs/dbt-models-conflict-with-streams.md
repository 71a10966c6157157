# dbt models got 40001 beside a stream

- **Found by:** an independent model-run test of ordinary use.
- **Symptom:** 4 of 4 dbt runs failed while a sink wrote the models' source.
- **Cause:** the commit validated the reads of CREATE TABLE AS.
- **Fix, rejected options and cost:** [source-reads](../source-reads.md).
- **Tests:** `SourceReadTest` and `dbt_models_conflict_with_cdc.py`.
