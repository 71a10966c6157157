# Expressions were evaluated too often or too rarely

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** `corr(random(), random())` was 1, and MERGE raised 21000 for a row subquery of a clause that did not apply.
- **Cause:** equal arguments of one call shared a column. A row subquery was joined to all rows.
- **Fix:** each volatile argument gets its own column, and the subquery is filtered by the row's clause. A first attempt looped forever, because variant 0 of an expression is the expression itself. A second one repeated an uncorrelated volatile subquery for each row, so such a subquery is not filtered.
- **Cost:** not measured.
- **Test:** `evaluation.sql`, "volatile arguments of aggregates are independent" and "MERGE evaluates a row subquery only for the rows of its clause".
