# ERASE with a `char(n)` value left rows that DELETE removes

- **Found by:** an independent model-run test of clients.
- **Symptom:** on a `varchar` key, `= 'a'::char(3)` erased `'a'` but not `'a '`, although the condition holds for both.
- **Cause:** the value was converted to one key, whereas the comparison ignores trailing spaces. A tombstone is the hash of one key.
- **Fix:** ERASE refuses that pair of types with 42804, as it refuses a fractional value for an integer key.
- **Failed attempts:** none.
- **Cost:** such a statement needs a cast to `text`, or a subquery that selects the table's own keys.
- **Test:** `conversions.sql`, "ERASE refuses a char(n) value for a varchar key".
