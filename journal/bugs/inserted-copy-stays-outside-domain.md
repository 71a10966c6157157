# A table that was filled from a member stayed outside its domain

**Found by** the project's own list of limits, and an independent model-run test of a week with dbt.

**Symptom.** A dbt model with a contract kept erased customers while every request was `purged`. So did a copy through a temporary table. A post-hook could not resolve an ambiguous key, because `CREATE TABLE AS` failed first.

**Cause.** Only the statement that creates a table decided its membership, and dbt creates such a model empty.

**Fix.** Each write records the columns that get a member's keys in the target's definition (`CopiedKeys`), so savepoints and temporary tables need no other state. The commit makes the table join, or fails unless an option has decided.
A table with committed rows never joins by itself: that is final, and would delete rows that its owner may have to keep.

**Cost.** Jobs that fill an existing table from a member need one `ALTER TABLE`. An ambiguous copy fails only after its query has run. Computed keys, files and clients' rows are still not followed.

**Test.** `KeyCopyTest`, and `SequenceTest`, whose model now requires such a table to be a member.
