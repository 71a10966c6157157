# An interval read `4-` as a number and the sign of the next one

- **Found by:** a model-run comparison of generated interval literals with PostgreSQL.
- **Symptom:** `INTERVAL '+4- 21 day'` was -21 days and 4 seconds, or 4 of its qualifier's unit. In PostgreSQL it is 4 years and 21 days.
- **Cause:** the notation `years-months` needed a digit for the months.
- **Fix:** the months may be absent before white space or the end of the text.
- **Failed attempts:** none.
- **Cost:** a stored view with such a literal changes its result.
- **Test:** `conversions.sql`, "the last number of an interval takes the unit of its qualifier".
