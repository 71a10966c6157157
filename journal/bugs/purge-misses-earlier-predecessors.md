# A purge missed the predecessor of a predecessor

**Found by** an independent model-run test of the fixes to purges.

**Symptom.** After a rebuild, a rename and another rebuild, time travel returned a customer whose batch was `purged`. So it did after a rebuild, a rename and `OWNER TO`.

**Cause.** Only the erased table's own names were searched, and only its owner at the ERASE was compared.

**Fix.** The search continues with the names that a predecessor had until it handed one over, if the owners match and that name was no staging name.
Each owner that the erased table had at a rename counts.

**Regression of the first version**, found by an independent model-run test of random rebuilds: after a rebuild that was undone, an ERASE ended the history of an unrelated table that had been dropped under the staging name.
The search followed all earlier names of a predecessor. It now skips a predecessor's first name if its second had been another table's, and does not continue through a name that a table left to get back an earlier one.
Skipping every first name was rejected, because it misses `DROP t; CREATE t; RENAME t TO u; DROP u; CREATE u`.

**Rejected, not built.** Following all names of a predecessor: rebuilds of unrelated tables drop theirs under one name, such as `old`, and would end each other's history.

**Still open.** Two histories of names each have a related and an unrelated reading, so no rule on names can decide them:

| Statements, before an ERASE on `u` | Read as | Wrong if |
|---|---|---|
| `RENAME t TO old; CREATE t; DROP old; RENAME t TO u` | `t` is a staging name | `u` has the rows of `old`, whose history then still shows them |
| `DROP t; CREATE t; RENAME t TO u` | `u` replaced `t` | `t` is a staging name; the dropped table cannot be restored |

Both other readings [were tried](former-names-link-too-much.md), and [each had the opposite fault](purge-misses-renamed-predecessors.md). A record of copies would decide some cases, but not a reload from files.
A rebuild that exchanges two names and drops the old table under the staging name resembles an undone one, so it ends the chain.
A chain also ends at a table whose history has expired, which matters only if its predecessor was dropped after it.
Predecessors are chosen at the ERASE and collected by its purge, so the files of a table that is replaced after the ERASE, or dropped after the purge, remain until its history expires.
A table that shares no name with the erased one, such as a restored copy of its source, shows the row by time travel until then.

**Cost.** More dropped tables lose their history at an ERASE, including one that the second row above links to a predecessor by mistake. Each distinct name of the chain takes one scan of the former names (not measured).

**Test.** `PredecessorTablesTest`. `predecessor_names_are_ambiguous.py` showed each of these cases but the expired chain, and passes since [a later fix](dropped-copy-outlives-purge.md).
