# The float 19.99 was refused as a `numeric` parameter

- **Found by:** an independent model-run test of dbt and drivers.
- **Symptom:** asyncpg sends its 50 exact digits, which failed with 22003, also in binary COPY.
- **Cause:** a parameter got the type of its own digits before the column could round it.
- **Fix:** `NumericParameters` shortens the fraction, and never to a last digit of 0 or 5 if it drops any. So comparisons with shorter numbers, and roundings, are those of the full value.
- **Failed attempts:** keeping 38 digits for a float was tried with literals. That leaves two integer digits, so that sums and comparisons with ordinary amounts overflow.
- **Cost:** a query that returns such a parameter, or stores it at a scale of 20 or more, sees the shortened value.
- **Test:** `BinaryValueTest`.
