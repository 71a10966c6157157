# Lookups of index names, roles and default privileges were not validated

**Found by:** an independent model-run test of concurrent statements.

**Symptom.** A CREATE TABLE that overlapped `DROP OWNED BY r` committed the default grant to `r`. Two concurrent `CREATE INDEX j` both committed. Under SERIALIZABLE,
`DROP INDEX IF EXISTS`, `DROP ROLE IF EXISTS`, `DROP OWNED` and `ALL TABLES IN SCHEMA` allowed write skew.

**Cause.** None of them recorded a `CatalogRead`.

**Fix.** Each records only what it depends on: the tables that have the index name, each default grant that was copied, the role's existence, or the role's objects and grants.
`ALL TABLES IN SCHEMA` records the schema's relations only if the snapshot is pinned, because jobs run it beside each other's CREATE TABLE.

**Cost.** A validation of an explicit index name visits the schema's tables. The first version parsed the indexes of each, so an independent model-run test saw a COMMIT of 500 indexes beside 3,000 tables take 69 s.
It now takes 0.9 s, but the whole transaction still takes 87 s against 10 s without the validation (one run each, on a busy machine). These statements can now get 40001.

**Generated names** were at first not validated, for fear that creations of different tables would conflict, so one could equal a concurrent name. They are now recorded like explicit ones.
Names are never truncated, so a conflict needs a real collision, such as `t (a_b)` and `t_a (b)`. In 20 such races one statement committed and the other got 40001.
Choosing the name at commit was rejected without a trial, because the transaction may already have read or used it. A generated name now costs the validation above, which was not timed again.

**Test:** `CatalogReadValidationTest`.
