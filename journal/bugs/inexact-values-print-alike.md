# Inexact numerics that print alike compared as different

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL, and an independent model-run test of dbt and drivers.
- **Symptom:** a stored quotient and its expression were two values for `count(DISTINCT)`, DISTINCT ON, PARTITION BY and ranks, and unequal after COALESCE. In a plain `numeric` column it never equalled its expression. `1 / 3.0 * 3` was less than 1, and `a / b * b` formed several groups.
- **Cause:** only comparisons and the keys of set operations rounded, and only beside an exact number of their own scale.
- **Fix:** every operator that compares [rounds by one rule](../decimal-floating-point.md#comparisons).
- **Failed attempts:** rounding a single mean again for each row made `a > (SELECT avg(b) ...)` over four times slower. The evaluator now reuses the previous row's result.
- **Cost:** one rounding for each compared inexact value, and a window for `sum(DISTINCT)` or `mode` of one. In the workers' CPU-ms for 4 million rows, over three runs on a saturated machine,
  `a / b > 1.5` rose from 390-690 to 930-1,060, and a comparison with a correlated mean from 470-760 to 850-1,010. One with a single mean stayed at 200-260.
- **Test:** `inexact-comparisons.sql`.
