# Exact rules for erased tables that are dropped or replaced

## Problem

An erased customer came back after a rebuild by CREATE TABLE AS, a dbt run, the undo of a rebuild, or DROP and CREATE. A purge looked for a table's
predecessors by their former names. That missed staging tables and ended the history of unrelated ones.

## Decision

`ErasureTransfer` checks each transaction at its commit, and repeats the erasures on a successor or refuses. Every dropped table that is older than an ERASE counts as holding its rows.
Domains inherited by column provenance were rejected, because exports and client round trips bypass provenance.

The rules were not tried in a random model before they were built, so there are no figures. Reasoning found these counterexamples to the first wording:

| First wording | Counterexample | Correction |
|---|---|---|
| A table with erasure batches is guarded | After a LIKE rebuild the new table has tombstones but no batch, so a second rebuild discards them | A table with tombstones is guarded, unless it is marked as a copy |
| `ERASE ... LIKE` releases its source | An analyst repeats the erasures on a copy, and the next dbt run revives the customer | Only a transfer of the name in one transaction releases the source |
| A transfer of any reserved name releases | `t` is renamed to `u` and stays in use, and `CREATE TABLE t (LIKE u)` releases it | As above |
| Every name of an erased table is reserved | The documented rebuild would reserve its staging name | A table that replaces its source in that transaction reserves none |
| Repetitions run in any order | In a rotation of names, a third table gets the first one's erasures | A table passes its erasures on before it receives any |

A creation sequence for each table was not needed. The set of tables created since the last ERASE answers the same question, and an ERASE only clears it.

## What failed

The first version scanned the tombstones of a successor without an erase key, so the plain dbt swap failed with XX000. It had reached main before its tests.

A second reading, and a random sequence test, found more:

| Sequence | Fault | Correction |
|---|---|---|
| `ERASE FROM s LIKE t; DROP TABLE t`, then `CREATE TABLE t AS ...` | The customer returned under the name `t`. So it did under a name that a replaced table had reserved | The successor inherits the free names, also in another schema. The cost is a refusal when an unrelated table later takes such a name, for example `old` |
| A `LIKE` copy takes the name under `wharf.ignore_erasures`, or a guarded table is restored | The table stayed a copy, so the next dbt run discarded its tombstones | Taking the name ends that state, and RESTORE keeps the state of its version |
| A rebuild of a table without tombstones | It reserved its staging name. If that name was then taken, the first ERASE made every later CREATE TABLE fail | A table without tombstones reserves nothing, and a name that is taken is no obligation |
| An ERASE, and the RESTORE of a dropped table, in one transaction | The RESTORE saw only committed erasures | The transaction's own count too |

Two suspicions were wrong. A repeated ERASE does guard a `LIKE` copy. The session's check does not race with an ERASE, because the committer validates the reads of the tombstones and guards that it records.

A purge still empties all users' result caches and statement history: `temporary_purge_clears_queries.py` remains open.
