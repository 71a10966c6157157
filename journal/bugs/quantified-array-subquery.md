# ALL over the cast array of a subquery with LIMIT failed in a filter

- **Found by:** an independent model-run test of clients.
- **Symptom:** `WHERE id < ALL ((SELECT numbers FROM t ORDER BY id LIMIT 1)::bigint[])` raised XX000. The same test worked in a select list.
- **Cause:** one shared operand was defined twice: in the subquery over the elements, and outside it for the test for a NULL array. `ProjectionPullup` took the variable for the subquery's own, and removed the outer definition.
- **Fix:** the test for NULL binds such an array again, so it has its own variables.
- **Failed attempts:** none.
- **Cost:** none at run time: the array was already evaluated in both positions.
- **Test:** `conversions.sql`, "a filter compares with ANY or ALL elements of a subquery's cast array", and `quantified_array_subquery_fails.py`.
