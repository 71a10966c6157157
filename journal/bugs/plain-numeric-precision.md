# A plain `numeric` had the precision -1 in `information_schema`

- **Found by:** an independent model-run test of dbt and drivers.
- **Symptom:** dbt built the type `numeric(-1,65531)`.
- **Cause:** the view decoded the absent type modifier, which is -1.
- **Fix:** precision and scale are NULL.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "a plain numeric has no precision or scale in the catalog".
