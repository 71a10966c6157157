# LIMIT returned row numbers that did not start at 1

**Found by** an independent model-run test of SQL.

**Symptom.** `SELECT id, row_number() OVER () FROM a LIMIT 3` sometimes returned 2049, 2050 and 2051, for a table and for a UNION ALL.
An `INSERT` or `CREATE TABLE AS` from such a query could store them. They are distinct, but `min` of the column shows the gap.

**Cause.** Each thread takes a block of numbers for its batch, and the Limit kept the batch that arrived first.

**Fix.** `OrderEnforcer` sorts the Limit's input by the row number. `LimitPushdown` then copies LIMIT plus OFFSET below the window, so the scan still ends early.
An explicit `ORDER BY` of that number gets the same bound.

**Failed attempts.** On paper, only the bound below the window: the numbers would be the right set, but OFFSET would skip any of them.

**Cost.** A top-N over LIMIT plus OFFSET rows, or a sort of all rows for an OFFSET without LIMIT. Such a query no longer streams its first rows. Not measured.
A filter between the window and the Limit is not covered: it returns any rows that pass.

**Tests:** `PlannerTest.limitsRowsBeforeNumberingThem`, and "LIMIT keeps the first row numbers" in `implicit-order.sql`.
