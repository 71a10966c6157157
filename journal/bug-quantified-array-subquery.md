# ALL over the cast array of a subquery with LIMIT fails in a filter

- **Found by:** an independent model-run test of clients.
- **Symptom:** `WHERE id < ALL ((SELECT numbers FROM t ORDER BY id LIMIT 1)::bigint[])` raises XX000. The same test works in a select list.
- **Cause:** not traced. The subquery becomes a shared operand, which no input provides after `SubqueryRemover`.
- **Fix:** still open.
- **Failed attempts:** none; only the code was read.
- **Cost:** none.
- **Test:** `quantified_array_subquery_fails.py`, which is expected to fail.
