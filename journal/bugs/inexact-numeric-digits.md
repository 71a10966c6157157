# Inexact numerics kept as little as one digit

- **Found by:** a model-run review of the project's recorded limits.
- **Symptom:** products, `power`, `exp` and quotients stored in a plain `numeric` column were rounded to fewer than 6 significant digits.
- **Cause:** they were refused only if no digit remained.
- **Fix:** `ResultDigitChecks` requires 6 digits of the products and powers that a statement returns or stores, and of such aggregates of powers. Other terms need one digit, as before. A sum written with `+`, or an aggregate of other products, is not checked, because terms of both signs may leave a tiny remainder.
- **Failed attempts:** 6 digits for every operation refused ordinary sums of squares. Exempting a bare power in `sum` and `avg` still refused `sum(amount * exp(-age))` and `1 / (1 + exp(-age))`, as an independent model-run test of the fix found.
- **Cost:** one more traversal of each plan (not measured). Storing 1 / 30000 in a plain `numeric` raises 22003 unless it is rounded explicitly or computed in `float8`.
- **Test:** `conversions.sql`, "every inexact numeric keeps six significant digits", and the cases on sums of powers and on small products.
