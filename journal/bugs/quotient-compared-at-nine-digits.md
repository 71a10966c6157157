# A quotient beside a plain numeric column was compared at 9 digits

- **Found by:** an independent model-run test of the fixes of SQL results and views.
- **Symptom:** `DELETE ... WHERE paid / total >= required` removed a row with 0.9999999998 and 1. After a CASE with such a column, `floor`, sorts and groups were wrong too.
- **Cause:** [an earlier fix](inexact-values-print-alike.md) took every value of such a column for a rounded copy of the quotient.
- **Fix:** a comparison rounds to the column's scale only if the result has more than 6 fractional digits, which is monotonic and can be hashed. For columns that mix both kinds, the earlier fix is undone: it merged quotients that print differently.
- **Still open:** the column does not record whether it rounded. A typed 3.333333333 and a stored `10 / 3.0` are the same bytes, and PostgreSQL equates only the second with the quotient, so no comparison can be right for both. A stored quotient that rounds to 6 digits or fewer differs from its expression, which takes a divisor of about 2,000 or more. Any rounded one differs in set operations and mixed columns. A complete fix needs more digits in the stored type.
- **No comparison rule exists.** In the reproduction, rows 1 and 3 differ only in `id`: both store 3.333333333, 10.00 and 3. Every predicate on those values gives both one answer, and PostgreSQL selects only row 1. So the stored value must differ.
  A flag in a spare digit would not do, since a dump and its reload must keep the value, and a user can then type it.
- **Failed attempt:** 16 fractional digits for new columns, the quotient's own scale. Both queries of the reproduction were then right, but ordinary statements broke, so it was undone. The column refused `1e24`, and the product of two such columns
  became inexact: `10 * 3` printed as `30.00000000000000000000`, and `5e9 * 5e9` failed with 22003. Existing columns would also have kept the bug. Only a scale for each value avoids both, and Parquet and Iceberg have none.
- **No scale of 38 digits works.** A column is one Parquet DECIMAL(38, s). To tell PostgreSQL's `10.00 / 3`, which has 16 fractional digits, from each shorter literal, it needs s >= 16. To keep accepting today's integers of 29 digits, it needs s <= 9.
  A larger s would only move the bug: PostgreSQL gives `1 / 30000.0` 24 digits. The spare values of 128 bits cannot hold the remainder, because other engines read the column as a decimal. Refusing to round would refuse every stored quotient, which is ordinary use.
- **No narrower refusal works,** so none was built. A comparison is in doubt exactly if the column equals the rounded quotient, which is also the ordinary `WHERE rate = charge / weight` after the UPDATE that stored it.
  Refusing to store only a quotient that rounds to 6 digits or fewer would hit 0.09% of 200,000 random quotients of cents, and so nearly every bulk write. It would also leave the typed 3.333333333.
- **Cost:** up to three more roundings for each such comparison.
- **Tests:** `inexact-comparisons.sql`. `plain_numeric_rounds_quotient.py` is expected to fail.
