# `to_regclass` missed a table whose name has a capital outside ASCII

- **Found by:** an independent model-run test of recent SQL fixes.
- **Symptom:** after `CREATE TABLE Ärzte`, `to_regclass('Ärzte')` was NULL and the cast to `regclass` raised 42P01.
- **Cause:** `parse_ident` lowered every letter, whereas the lexer and PostgreSQL lower only those of ASCII.
- **Fix:** both call `Utf8.foldIdentifier`.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `conversions.sql`, "a name in a string lowers only its ASCII letters".
