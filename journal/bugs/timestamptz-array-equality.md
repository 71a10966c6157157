# Outside UTC, elements of a `timestamptz[]` equaled nothing

- **Found by:** independent model-run tests of SQL results and of clients.
- **Symptom:** `= ANY`, `@>`, `=`, joins and groupings missed stored elements, so `DELETE ... WHERE t <> ALL (slots)` removed the wrong rows.
- **Cause:** arrays are held as text and were compared as text. A scan writes instants in UTC, and an expression in the session's zone.
- **Fix:** `Type.hasUnequalEquivalents` includes the type, so every comparison uses the sort key, as for `numeric[]`.
- **Cost:** not measured. Comparisons parse the elements.
- **Test:** `arrays.sql`, "elements of a timestamptz[] compare as instants outside UTC".
