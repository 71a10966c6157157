# Inexact numerics that print alike compared as different

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL, and an independent model-run test of dbt and drivers.
- **Symptom:** a stored quotient and its expression were two values for `count(DISTINCT)`, DISTINCT ON, PARTITION BY and ranks, and unequal after COALESCE. In a plain `numeric` column it never equalled its expression. `1 / 3.0 * 3` was less than 1, and `a / b * b` formed several groups.
- **Cause:** only comparisons and the keys of set operations rounded, and only beside an exact number of their own scale.
- **Fix:** every operator that compares [rounds by one rule](../decimal-floating-point.md#comparisons).
- **Failed attempts:** none.
- **Cost:** one rounding for each compared inexact value, and a window for `sum(DISTINCT)` or `mode` of one.
- **Test:** `inexact-comparisons.sql`.
