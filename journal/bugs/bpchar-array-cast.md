# A cast to `bpchar[]` lost trailing spaces, or compared them

- **Found by:** an independent model-run test of the fix for casts of array constructors.
- **Symptom:** `ARRAY['a ']::bpchar[]` was `{a}`, and `'{"a "}'::bpchar[]` did not equal `'{a}'`.
- **Cause:** the result was a `varchar[]`, and a constructor's elements passed through `bpchar`, which removed their spaces.
- **Fix:** both casts give values of `MIXED_CHARACTER`, which keep their spaces until they are compared, converted or stored. Views of `dialect_version` 0 keep `varchar[]`.
- **Failed attempts:** none.
- **Cost:** none. An array that is built from `char(n)` without that cast still holds it without padding, as documented.
- **Test:** `conversions.sql`, "a cast to bpchar or its array keeps trailing spaces, which comparisons ignore"; `ViewDialectTest`.
