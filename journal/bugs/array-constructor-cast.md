# `ARRAY[a, b]::T[]` passed through the elements' common type

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** beside a `real`, 1234567.89 became 1234570.
- **Cause:** the array was constructed first, and then cast.
- **Fix:** `ArrayBinder.bindTypedConstructor` casts each element.
- **Failed attempt:** doing so for all floats gave `ARRAY[0.1::float8, 2]::numeric[]` 16 fractional digits. The whole array is cast again if its common type is exact.
- **Cost:** none.
- **Test:** `conversions.sql`, "a cast of an array constructor converts each element" and "floats in an array constructor keep their own scales as numerics".
