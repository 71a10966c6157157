# `ARRAY[a, b]::T[]` passed through the elements' common type

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** beside a `real`, 1234567.89 became 1234570.
- **Cause:** the array was constructed first, and then cast.
- **Fix:** `ArrayBinder.bindTypedConstructor` casts each element.
- **Cost:** none.
- **Test:** `conversions.sql`, "a cast of an array constructor converts each element".
