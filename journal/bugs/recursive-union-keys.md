# A recursive UNION refused `timestamptz[]`

- **Found by:** a model-run review of the fix of `timestamptz[]` comparisons.
- **Symptom:** a query or stored view that worked in the second release raised 0A000.
- **Cause:** the recursion compared rows by their bytes, and so refused every type with a comparison key. That fix gave `timestamptz[]` one.
- **Fix:** `RecursionOperator` groups by the comparison keys and keeps each group's first row. `jsonb` and the other arrays now work too.
- **Cost:** one projection for each batch; not measured.
- **Test:** `recursion.sql`, "a recursive UNION compares arrays and jsonb by value".
