# ERASE erased keys that DELETE keeps, and refused an untyped array

- **Found by:** an independent model-run test of recent SQL fixes. The number was found by a model-run comparison of ERASE with DELETE and PostgreSQL, over five key types, and the `bytea` by an independent model-run test of clients.
- **Symptom:** `IN (SELECT 'a ')` erased the `char(n)` key `'a'`. `code = 007` erased the text key `'7'`, and kept `'007'`; a `bytea` erased its hexadecimal form. `= ANY (%s)` with a psycopg list of strings failed with 42804.
- **Cause:** ERASE converted its values as an INSERT does. A subquery's literal took the key's type instead of `text`, any type could become a string, and an array parameter got no type.
- **Fix:** for a `char(n)` key the literal is a `text`, so its trailing spaces fail with 22023. A string key takes only strings (42804). An untyped array parameter is an array of the key's type.
- **Failed attempts:** none.
- **Cost:** a program that passes a number or a `uuid` for a string key needs a cast, as it does for DELETE.
- **Tests:** `conversions.sql`, "ERASE refuses a text with trailing spaces for a char(n) key" and the case after it; `TableKeysTest.untypedArrayParameterOfEraseTakesTheKeyType`.
