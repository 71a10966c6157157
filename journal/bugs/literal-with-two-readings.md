# A stored literal that has two types was refused, or lost one of its values

- **Found by:** an independent model-run test of the fix for literals in views, and a model-run comparison of views and prepared statements with PostgreSQL's.
- **Symptom:** a view with `'2024-06-01' BETWEEN '2024-01-01' AND now()` raised 0A000. A prepared statement of that form could change its result after SET TIME ZONE. `'2024-01-01 24:00'` became January 2 beside a `date` bound.
- **Cause:** BETWEEN reads its operand once for each bound, as text beside another literal. `StoredText` replaces it by one text, the instant's.
- **Fix:** a comparison of two constant strings is refused only if the replacement changes its result, and prepared statements get the same check. An instant is spelled with 24:00 if the literal's date is the day before.
- **Failed attempts:** none.
- **Cost:** such a prepared statement raises 0A000 after a change of zone, and must be prepared again.
- **Test:** `conversions.sql`, "a literal between another literal and an instant keeps both comparisons" and the two cases after it.
