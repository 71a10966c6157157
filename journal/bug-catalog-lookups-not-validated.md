# Lookups of index names, roles and default privileges were not validated

**Found by:** an independent model-run test of concurrent statements.

**Symptom.** A CREATE TABLE that overlapped `DROP OWNED BY r` committed the default grant to `r`. Two concurrent `CREATE INDEX j` both committed. Under SERIALIZABLE,
`DROP INDEX IF EXISTS`, `DROP ROLE IF EXISTS`, `DROP OWNED` and `ALL TABLES IN SCHEMA` allowed write skew.

**Cause.** None of them recorded a `CatalogRead`.

**Fix.** Each records only what it depends on: the tables that have the index name, each default grant that was copied, the role's existence, or the role's objects and grants.
`ALL TABLES IN SCHEMA` records the schema's relations only if the snapshot is pinned, because jobs run it beside each other's CREATE TABLE.

**Cost.** A validation of an explicit index name visits the schema's tables. The first version parsed the indexes of each, so an independent model-run test saw a COMMIT of 500 indexes beside 3,000 tables take 69 s.
It now takes 0.9 s, but the whole transaction still takes 87 s against 10 s without the validation (one run each, on a busy machine). These statements can now get 40001.

**Open.** A generated index name is not validated, so it can equal a concurrent one (`generated_index_name_duplicated.py`). Recording those lookups was rejected without a trial: creations of different
tables would conflict whenever their generated names coincide. A fix would choose the name at commit.

**Test:** `CatalogReadValidationTest`.
