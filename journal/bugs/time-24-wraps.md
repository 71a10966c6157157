# A conversion to `time(p)` turned 24:00 into 00:00

- **Found by:** an independent model-run test of everyday use.
- **Symptom:** INSERT, UPDATE and MERGE stored midnight for a closing time of 24:00.
- **Cause:** the time was treated as a timestamp, modulo one day.
- **Fix:** a time is only rounded.
- **Cost:** none.
- **Test:** `conversions.sql`, "a conversion to time(p) keeps 24:00".
