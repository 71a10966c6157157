# Past versions found the erase key's earlier column by its name

**Found by** an independent model-run test of erasures and undo.

**Symptom.** (1) After a renumbering, RESTORE deleted the live rows of a customer whose old number was another's erased new one. (2) Renaming a replaced key
column brought an erased row back. (3) So did an earlier column that printed the key differently, such as `42.00`.

**Cause.** `PastRows` hashed the text of whatever column had the key's present name, for every row.

**Fix.** A row whose key column is filled is tested by that field id alone. `ReplacedFields` records which column took which one's name. For an unfilled row,
`UnkeyedRows` converts that predecessor, and returns the row only if a later write gave it that same key. It hides a deleted row whose converted key is erased, and otherwise fails with 72000.

**Rejected.** Trusting the conversion for every row: nothing records that the column was filled by a cast, and `'C' || id` would reveal the row. Former names as the link: they miss a rename of the old column.

**First attempt.** It read only the latest predecessor. Seeds 10 and 49 of `SequenceTest` found versions within the first of two replacements, where that one is still empty.

**Later find.** An independent model-run test renamed both columns under the fourth release, which recorded nothing, and saw an erased row. In a table of an earlier release, any column
that has lost its name now counts as a possible former key (`ReleasedRestoreTest`).

**Cost.** After an ERASE, a version from before the key's column was filled is refused if it has a row that was deleted or renumbered by then. Such a read also scans the table's present row ids.

**Test.** `ReplacedColumnTest`.
