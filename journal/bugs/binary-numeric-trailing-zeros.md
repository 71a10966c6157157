# A plain `numeric` had trailing zeros in the binary format

- **Found by:** an independent model-run test of dbt and drivers.
- **Symptom:** 1.5 became 1.500000000 at a prepared statement's sixth execution.
- **Cause:** the encoder sent the column's scale as the display scale.
- **Fix:** it sends the digit count of the text format.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `BinaryValueTest`.
