# A `bpchar` parameter missed a `varchar` with trailing spaces

- **Found by:** an independent model-run test of clients.
- **Symptom:** with a parameter of OID 1042, `v = $1` skipped the `varchar` value `'a '` in queries and DML. PostgreSQL selects it.
- **Cause:** the parameter lost its padding, but had the type `text`, so the other operand kept its spaces.
- **Fix:** it has the type `bpchar`.
- **Failed attempts:** none.
- **Cost:** ERASE refuses such a parameter for a `varchar` key (42804), as it does any `char(n)` value. `SELECT $1` is described as `varchar` instead of `text`.
- **Test:** `ExtendedProtocolTest.bpcharParameterIgnoresTrailingSpacesOfVarchar`.
