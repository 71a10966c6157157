# `char(n)` and `bpchar[]` parameters compared their trailing spaces

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** `has_code(code, 'DE  ')` was false where `code = 'DE  '` is true. A `bpchar[]` parameter of a function or of PREPARE compared its padding, and the protocol refused that type.
- **Cause:** the parser replaced `bpchar` by `text` to drop its length, and only a written cast gave `bpchar[]` its comparison.
- **Fix:** a function keeps `bpchar`, and all three kinds of parameter have the cast's array type.
- **Failed attempts:** the quoted name `"bpchar"` has the length 1, and truncated every argument.
- **Cost:** an earlier function has `text` in its signature, so CREATE OR REPLACE with `char(n)` needs a DROP first.
- **Test:** `binding.sql`, "the char(n) parameters and results of a function ignore trailing spaces"; `BinaryValueTest`.
