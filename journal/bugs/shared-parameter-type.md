# A parameter that filled two columns was truncated

- **Found by:** an independent model-run test of clients.
- **Symptom:** `INSERT INTO t (day, created_at) VALUES ($1, $1)` stored midnight.
- **Cause:** the first column decided the type of the parameter, and the second converted from that type.
- **Fix:** all values of a row are bound before any is converted, and conflicting types give 42P08, as in PostgreSQL. Two string types or two integer types do not conflict.
- **Failed attempts:** none.
- **Cost:** such a statement needs a declared type or two parameters.
- **Test:** `ExtendedProtocolTest`.
