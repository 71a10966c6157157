# Valid recursive terms and field selections were refused as invalid

- **Found by:** an independent model-run test of everyday use.
- **Symptom:** 42P19 for EXCEPT or INTERSECT in a recursive term, and 42601 for `(address).position.x`.
- **Cause:** both set operations become an aggregation, which a recursive term must not have. The parser read one field name.
- **Fix:** the binder records those aggregations and applies PostgreSQL's rules to them. The parser reads a chain of fields.
- **Cost:** none.
- **Test:** `recursion.sql`, "a recursive term may have INTERSECT, and EXCEPT with the reference on its left"; `json.sql`, "field selections can be chained".
