# `min` of small products returned a rounding error

- **Found by:** an independent model-run test of everyday use, as a suspicion.
- **Symptom:** after 69 recursive multiplications by 0.5, `min(x)` was 1e-16 instead of 1.7e-21.
- **Cause:** an aggregated product needs only one digit, and half of the last digit rounds up to it again. Only aggregates of powers were checked themselves.
- **Fix:** `ResultDigitChecks` also checks a returned `min` or `max` of products, in which no terms cancel.
- **Failed attempts:** none.
- **Cost:** such a result with fewer than 6 significant digits raises 22003 unless it is rounded.
- **Test:** `conversions.sql`, "the min and max of products keep six significant digits".
