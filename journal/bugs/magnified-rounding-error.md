# A division, a logarithm or a large factor magnified a term with one digit

- **Found by:** an independent model-run test of clients. A second one, of the first fix, found its false refusals and its gaps.
- **Symptom:** `round(exp(-age) / sum(exp(-age)) OVER (), 4)` gave 0.7391 for 0.7311, and `SET share = power(p, n) * 1e15` stored 1.8000 for 1.7764.
- **Cause:** `ResultDigitChecks` required 6 digits only on paths from an output, and stopped at a rounding, a sum or a filter, whatever lay beneath.
- **Fix:** it visits every expression. A divisor, the argument of a logarithm and a term beside a constant above 1e10 need the digits, as a result does. A sum of powers in such a position is checked instead of its terms. A root is not, since it raises the error to 1e-8 at most.
- **Still open:** a huge factor from a column or from several constants, a sum that reaches such a position through a subquery's column or an aggregate, a cast to a float, and a comparison with an equally tiny value. The digits are lost when the term is rounded to its fixed scale, so a complete fix needs a scale for each value.
- **Failed attempts:** d77b7ecd also compared each factor with a limit at run time, and was strict for casts to floats, tiny constants and small sums. It refused 42 of 87 ordinary queries whose error was below 1e-9, such as `sum(price * exp(-days / 10.0) * quantity)` with one row 254 days old, and still missed sums behind a subquery. It was undone down to the present rule, which refuses none of the 87. Rejected, not built: a check of every operand's magnitude would refuse the exact `power(10.0, -12)`.
- **Cost:** a checked sum is evaluated up to three times; not measured.
- **Test:** `conversions.sql`, "a small product or power is refused if its rounding error is magnified" and the two cases after it. `magnified_term_loses_digits.py` is expected to fail.
