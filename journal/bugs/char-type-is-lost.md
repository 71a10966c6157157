# `N'...'` and `ARRAY(subquery)` lack the type `char(n)`

- **Found by:** an independent model-run comparison of DELETE and ERASE with PostgreSQL.
- **Symptom:** `= N'a '` selects the text `'a '`, where PostgreSQL selects `'a'`. A `varchar` value `'a '` equals neither `N'a'` nor an element of `ARRAY(SELECT 'a'::char(3))`. Queries, DELETE and ERASE agree with each other on `text` and `varchar` keys.
- **Cause:** the lexer reads `N'...'` as an untyped literal, which PostgreSQL gives the type `bpchar`. An array of `char(n)` has the type `varchar[]`.
- **Fix:** from dialect version 2 on, `N'...'` is a `bpchar`, and `ARRAY[...]`, `ARRAY(subquery)` and `array_agg` of `char(n)` are `bpchar[]`. The parser only marks the literal, because the binder knows the version.
  A column default has no version, so the literal stays untyped in constant expressions: otherwise a stored `date DEFAULT N'2026-01-02'` would fail every INSERT.
- **Failed attempts:** the cast that the parser would add to `N'...'` was tried in SQL, and not built. It turns `'a' || N' ' || 'b'` into `'ab'` and refuses `current_date > N'2020-01-01'`, so stored views would change or fail without a new dialect version.
  Rejected, not built: a cast of `ARRAY(subquery)` under ANY, which misses `array_agg` and arrays that a derived table returns.
  The first version dropped the padding of an element that `||` appended.
- **Cost:** new statements get PostgreSQL's stricter typing. A table still stores such an array as `varchar[]`.
- **Test:** `operand-types.sql` and `ViewDialectTest`.
