# VACUUM deleted another engine's files

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** With `--store` at a lake's root, VACUUM deleted everything under `iceberg/tables/`, including adopted files.

**Cause:** `Publications.adjustGarbage` took every object there without a lease for garbage.

**Fix:** It collects only names of the form `<table id>/<series id>/<file>`.

**Cost:** Not measured.

**Test:** `ForeignObjectsTest`.
