# A number without a unit in an interval counted seconds

- **Found by:** an independent model-run test of recent SQL fixes.
- **Symptom:** `INTERVAL '2 hours 1' MINUTE` was two hours, and `'1, 2 hours'` was two hours and a second.
- **Cause:** the qualifier gave its unit only to a text that is one number, and the search for following hours stopped at a comma.
- **Fix:** the qualifier also gives its unit to a last number after a unit, and the search skips separators.
- **Failed attempts:** none.
- **Cost:** a stored view with such a literal changes its result.
- **Test:** `conversions.sql`, "the last number of an interval takes the unit of its qualifier".
