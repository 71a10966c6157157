# The order of a subquery was dropped

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** a sorted WITH query with two references, a correlated aggregate and DISTINCT ON saw rows in storage order.
- **Cause:** sharing and decorrelation removed the sort, as did a join for a subquery in the select list or the WHERE clause.
- **Fix:** `OrderedPlan` exposes the sort keys, and the consumer sorts by them. An unobserved sort is still removed.
- **Cost:** a sort where there was none; not measured.
- **Test:** `evaluation.sql`, "the order of a subquery reaches its consumer".
