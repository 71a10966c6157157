# `current_setting($1)` was NULL for a custom setting

- **Found by:** an independent model-run test of distributed execution.
- **Symptom:** a filter on `current_setting($1)` with `app.tenant` matched no rows, and an unknown name gave NULL instead of 42704.
- **Cause:** a name that was no literal was looked up in `system.settings`, which has no custom settings.
- **Fix:** the binder looks the name up in a constant array of the session's settings, and honors `missing_ok`.
- **Cost:** the error for an unknown name that is no literal does not quote the name.
- **Test:** `settings.sql`, "current_setting takes any expression".
