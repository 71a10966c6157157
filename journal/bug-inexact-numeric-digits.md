# Inexact numerics kept as little as one digit

- **Found by:** a model-run review of the project's recorded limits.
- **Symptom:** products, `power`, `exp` and quotients stored in a plain `numeric` column were rounded to fewer than 6 significant digits.
- **Cause:** they were refused only if no digit remained.
- **Fix:** one threshold of 6 digits in `Decimals.checkUnderflow`. That alone refused ordinary sums of squares, so `PowerSums` applies the threshold to their total.
- **Cost:** a term of such a sum is computed twice (not measured). Storing 1 / 30000 in a plain `numeric` raises 22003 unless it is rounded explicitly or computed in `float8`.
- **Test:** `conversions.sql`, "every inexact numeric keeps six significant digits", and the two cases on sums of powers.
