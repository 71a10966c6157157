# Two correlated relations in one subquery formed a cross product

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** two aggregate subqueries inside a LEFT JOIN LATERAL took over 60 s for 200,000 keys. So did any two relations that are each equated with the outer key.
- **Cause:** both equalities were pulled up to the outer join, and none remained for the inner one.
- **Fix:** `DependentJoin` equates the inner values that equal one outer value.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `CorrelatedJoinPlanTest`; `binding.sql`, "relations that a subquery equates with one outer value are joined with each other".
