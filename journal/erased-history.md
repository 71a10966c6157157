# Hiding the history of rows that lost an erased key

Row tombstones cover the rows that an ERASE deletes. A row that got the key and was then deleted, or got another key, kept its earlier
versions in time travel. None of these options was timed.

| Option | Outcome |
|---|---|
| The ERASE searches all retained files | It would replay seven days of log for each request |
| Each update stores (key hash, row id) | A second write for the nightly MERGE, and a third tombstone table to purge |
| Hide the whole row | RESTORE would delete a live row of another customer |
| Log which entries changed a key, and let the reader of a past version scan their files | Chosen: only such readers pay |

Marking every statement that assigns the key column would have marked each upsert, so the plan counts the rows whose key really changes.
