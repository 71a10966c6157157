# A division, a logarithm or a large factor magnified a term with one digit

- **Found by:** an independent model-run test of clients.
- **Symptom:** `round(exp(-age) / sum(exp(-age)) OVER (), 4)` gave 0.7391 for 0.7311, and `SET share = power(p, n) * 1e15` stored 1.8000 for 1.7764.
- **Cause:** `ResultDigitChecks` required 6 digits only on paths from an output, and stopped at a rounding, a sum or a filter, whatever lay beneath.
- **Fix:** it visits every expression. A divisor, the argument of a logarithm or a root, a cast to a float and a comparison with a tiny constant need the digits. So does a term in the rows in which it is multiplied by over a million, or by over 1 if it is a product or a quotient itself, and the terms of a needed sum in the rows in which that sum is tiny.
- **Failed attempts:** rejected, not built: a check of the operand's magnitude would refuse the exact `power(10.0, -12)`, and 6 digits for every factor would refuse `sum(amount * exp(-age))` again.
- **Cost:** such a factor or sum is evaluated twice; not measured. A smaller factor may still magnify an error to 5e-11.
- **Test:** `conversions.sql`, "a small product or power is refused if its rounding error is magnified" and the case after it.
