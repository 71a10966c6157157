# Random sequences of loads, rebuilds and erasures

## Problem

The file ledger and the erasure rules replaced heuristics whose fixes did not converge, because each fix covered one reported sequence of statements.
The new rules needed a test that finds such sequences itself.

## Options

| Option | Verdict |
|---|---|
| A model of the rules, without Wharf | It tests the design, but most faults were in what the code records and validates |
| Calls of `wharf-table` without SQL | Not built. The rules are spread over the binder, the commit preparation and the committer, so the test would have had to repeat them |
| SQL on two coordinators and a worker in one JVM, with a store in memory | Chosen |

The model reads only the text of the committed statements, and knows no ledger or tombstone. Wharf may refuse a statement, except those that `RequiredStatements`
lists, such as the documented rebuild and a dbt run. Otherwise a Wharf that refuses everything would pass.

A sequence takes about 0.2 s of CPU time, and 4 threads run 20 to 25 a second on a busy machine. The profile is flat and has no sleeps: its largest item, the encoding of
messages between nodes, is about 15%. We did not trade the second coordinator or the sockets for speed.

## Planted bugs

Each of these was planted alone. The seed is the lowest one that failed.

| Bug | Seed |
|---|--:|
| ADD FILES ignores the warehouse's ledger | 1 |
| It ignores fingerprints | 4 |
| It ignores exports | 5 |
| RESTORE does not bring back the adopted files | 22 |
| The commit does not repeat the decision of ADD FILES | 8 |
| A table that takes an erased name does not repeat the erasures | 4 |
| A rename reserves no name | 5 |
| A dropped table stays readable after an ERASE | 116 |
| A swap does not conflict with a table's first ERASE | 5 |

The first generator needed seed 2,206 for the missing decision at commit, so it now has races on one file and on one table. It missed the last bug even then.
To give each transaction a change, the runner created a view just before COMMIT, and that statement moved the transaction past the concurrent ERASE. It now creates the view before the race.

## Findings

| Sequence | Fault |
|---|---|
| Rebuild `a`, erase from it, rebuild `b` | The staging name stayed reserved, so the second rebuild was refused |
| A table without tombstones reserves a name, which another table takes, and then gets a tombstone | Every later CREATE TABLE in the warehouse was refused |
| An erased table is renamed, and then rebuilt | Its reserved name became free, and the key returned under it |
| An ADD FILES that only skips files overlaps a RESTORE | It committed last, but the table lacked the files |
| ERASE and then RESTORE of a dropped table, in one transaction | The restored table had the key |
| A replaced table is moved to one of its own reserved names | That name became free when the table was dropped |

Three kinds of report were the model's fault. `CREATE TABLE ... LIKE` is deliberately serialized before an overlapping ERASE, and the model had assumed the order of the commits. The model also moved all names of a live table to one that took a name which it had lost earlier,
and it expected a replaced member of an erase domain to protect its new name.

## The long run

It ran 102,500 sequences, on five successive builds, because the fixes and the generator changed meanwhile. No single build has run 100,000.

| Sequences | Build | Reports |
|--:|---|---|
| 60,000 | Before the last two fixes | The findings above, and faults of the model. None was a doubled file |
| 30,000 | With all fixes and erase domains | 4, all of the model's fault about a replaced member |
| 12,500 | 5404cf0d, with the corrected model | None |

The 25 shrunk scripts that we kept all pass at 5404cf0d.
