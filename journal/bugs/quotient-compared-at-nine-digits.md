# A quotient beside a plain numeric column was compared at 9 digits

- **Found by:** an independent model-run test of the fixes of SQL results and views.
- **Symptom:** `DELETE ... WHERE paid / total >= required` removed a row with 0.9999999998 and 1. After a CASE with such a column, `floor`, sorts and groups were wrong too.
- **Cause:** [an earlier fix](inexact-values-print-alike.md) took every value of such a column for a rounded copy of the quotient.
- **Fix:** a comparison rounds to the column's scale only if the result has more than 6 fractional digits, which is monotonic and can be hashed. For columns that mix both kinds, the earlier fix is undone: it merged quotients that print differently.
- **Still open:** the column does not record whether it rounded. A typed 3.333333333 and a stored `10 / 3.0` are the same bytes, and PostgreSQL equates only the second with the quotient, so no comparison can be right for both. A stored quotient that rounds to 6 digits or fewer differs from its expression, which takes a divisor of about 2,000 or more. Any rounded one differs in set operations and mixed columns. A complete fix needs more digits in the stored type.
- **Cost:** up to three more roundings for each such comparison.
- **Tests:** `inexact-comparisons.sql`. `plain_numeric_rounds_quotient.py` is expected to fail.
