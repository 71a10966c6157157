# One ledger of loaded files

**Problem.** ADD FILES inferred from names, row counts and query plans which table had copied which files. The inference missed ordinary
cases: a Parquet COPY followed by ADD FILES gave 6 rows for 3, and ten open scripts with exports, expired history or moved directories doubled rows.

**Decision.** `FileLedger` records two facts: every Parquet file that the warehouse has loaded, and whether a table has had rows from anywhere but
ADD FILES. `AdoptionRule` adds a file only if these exclude that the table has its rows. Otherwise it refuses, and `copied_files` decides.
Purges follow the same idea: each waits for the originals of all dropped tables, until they are deleted, adopted again or dismissed.

| Option | Why it was rejected |
|---|---|
| More inference from names and copies | Exports and clients bypass it, so each fix left another case |
| Skip a file with a known fingerprint | Different files can share a size and a tail, so rows could be lost silently |
| Let UPDATE leave the flag unset | The log does not distinguish it from a MERGE that deletes one row and inserts another |
| Repeat the decision as a catalog read | Those ignore the transaction's own TRUNCATE, and outlive a rollback to a savepoint. The logged change carries the files instead |
| Check the decision while a change is applied | An old checkpoint knows less than a replay from entry 0, so replay could fail |
| Fingerprint files while they are verified | A file to skip would be read whole, and could fail on its columns. A separate pass costs one range read for each new path |
| Use all directory values in one fingerprint | A copy under `run=2/` would count as new. A second fingerprint has only the values of columns |
| Recover dropped tables' files while loading an old checkpoint | The result would depend on when a node starts. `LedgerUpgrade` logs them instead |
| Leave `unknown_former_names` unset on a table whose rows were inserted | The log does not distinguish `INSERT ... VALUES` from a copy of a table with a renamed column, whose old files would load as NULL. The refusal needs a file that lacks a column and also has an unknown or later one |
| Set `unknown_former_names` at a table's first write | That alters the table, which fails its concurrent writers. The first ADD FILES sets it |

**Wrong guesses.**

- Written rows do not identify every copy of a table. An empty CREATE TABLE AS lost `unknown_former_names` and accepted a file with an old column name, so such a table is now marked.
- A restored warehouse has a new id, so it added an export of its source: `2, 2, 3, 3`. The ledger now keeps former ids.
- Looking up only fingerprints missed a file that a client had sent from `day=7/`, or that moved there: the ledger had it without directory values. The bare content digest is now looked up too.
- An old checkpoint's table without files seemed empty since a TRUNCATE. A copy whose rows were all deleted looks the same, and ADD FILES revived them.
- The first fingerprint reader took a padded buffer's length for that of the tail, and reported every file as corrupt.

**Cost.** A rebuild by CREATE TABLE AS or in several commits needs the option once. A nightly job that inserts rows and then adds the same files
needs it always, because its statements are those of a partial rebuild. Equal files in one partition, and several exports for one table, need it too.
By calculation, 400,000 files take 14 MB in the ledger and as much in their table's set. The time of ADD FILES and of the upgrade at that size is not measured.

**Tests.** `FileLedgerTest`, `FileLedgerUpgradeTest`, `AdoptedLocationsTest`, `AdoptedLinksTest` and `AdoptedColumnsTest`.
[The guarantees](../docs/guarantees.md#loaded-files) list the remaining limits.
