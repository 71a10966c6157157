# A view stored a date literal as another day

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** outside UTC, a view with `'2024-01-01' BETWEEN valid_from AND now()` returned other rows than its query.
- **Cause:** the literal was stored as its instant in UTC, and the `date` bound read that text too.
- **Fix:** an instant is stored with its local time and offset, and a literal that is read as several types as the widest. One that is also read as text is refused.
- **Cost:** views that are already stored must be recreated.
- **Test:** `conversions.sql`, "a literal of a view that is read as several types keeps each value".
