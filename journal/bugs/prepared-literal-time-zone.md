# A prepared statement's literals followed a later time zone

- **Found by:** an independent model-run comparison of SQL results with PostgreSQL's.
- **Symptom:** after SET TIME ZONE, a prepared INSERT stored another instant for the same `timestamptz` literal.
- **Cause:** each execution binds the syntax tree again, under the current settings.
- **Fix:** Parse and PREPARE record the time zone and the date order. If they have changed, the binder first evaluates the literals under the recorded ones, as it does for a view. `'now'` and `'today'` are still read at each execution.
- **Cost:** one more binding for each such execution; not measured.
- **Test:** `prepared.sql`, "a prepared statement's literals keep the time zone and date order of PREPARE"; `ExtendedProtocolTest.literalKeepsTheTimeZoneOfItsParse`.
