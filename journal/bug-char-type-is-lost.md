# `N'...'` and `ARRAY(subquery)` lack the type `char(n)` (open)

- **Found by:** an independent model-run comparison of DELETE and ERASE with PostgreSQL.
- **Symptom:** `= N'a '` selects the text `'a '`, where PostgreSQL selects `'a'`. A `varchar` value `'a '` equals neither `N'a'` nor an element of `ARRAY(SELECT 'a'::char(3))`. Queries, DELETE and ERASE agree with each other on `text` and `varchar` keys.
- **Cause:** the lexer reads `N'...'` as an untyped literal, which PostgreSQL gives the type `bpchar`. An array of `char(n)` has the type `varchar[]`.
- **Fix:** none. A cast to `bpchar` or `bpchar[]` gives PostgreSQL's comparison.
- **Failed attempts:** the cast that the parser would add to `N'...'` was tried in SQL, and not built. It turns `'a' || N' ' || 'b'` into `'ab'` and refuses `current_date > N'2020-01-01'`, so stored views would change or fail without a new dialect version.
  Rejected, not built: a cast of `ARRAY(subquery)` under ANY, which misses `array_agg` and arrays that a derived table returns.
- **Cost:** none.
- **Test:** `char_type_is_lost.py`, expected to fail.
