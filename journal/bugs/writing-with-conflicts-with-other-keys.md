# A join with a writing WITH conflicted with every row

- **Found by:** an independent model-run test of the fix that made the main query's reads conflict.
- **Symptom:** `WITH i AS (INSERT ... RETURNING *) SELECT ... FROM i JOIN customers USING (id)` got 40001 after a change of any customer.
- **Cause:** only a key set narrows a joined scan's read set, and the planner made one only if it saved time.
- **Fix:** up to an estimated 100,000 rows, the side with the returned rows builds the join, and always filters the other side's scans.
- **Cost:** such a join no longer uses a kept join table. A scalar subquery or NOT EXISTS still reads its whole table, as in any write.
- **Tests:** `SourceReadTest.joinWithWritingWithConflictsOnlyWithItsKeys` and `writing_with_join_conflicts_with_other_keys.py`.
