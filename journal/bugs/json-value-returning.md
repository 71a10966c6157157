# `json_value ... RETURNING` changed the value

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL.
- **Symptom:** `RETURNING varchar(5)` truncated a longer string, and `RETURNING jsonb` gave NULL for "Kiel" and 7 for "7".
- **Cause:** the scalar's text went through an explicit cast.
- **Fix:** a string that is too long gives NULL, and a JSON type gets the scalar itself. A Boolean stays `true` as text, where PostgreSQL 18 gives `t`: changing it would silently empty stored views that compare with `'true'`.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "json_value returns the value or NULL, and never a changed value".
