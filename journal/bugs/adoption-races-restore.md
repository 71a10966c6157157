# ADD FILES beside a RESTORE doubled rows

- **Found by:** an independent model-run test of clients and connectors.
- **Symptom:** an ADD FILES overlapped the RESTORE that undid a TRUNCATE, or an ADD FILES through a link. Both committed, and a deleted row returned.
- **Cause:** validation compared only the names of added files, and not the locations that a table inherits or records as aliases.
- **Fix:** `AdoptionHistory.sharesLocation` compares the digests of both kinds.
- **Failed attempts:** none.
- **Cost:** none measured.
- **Test:** `AdoptedLocationsTest.adoptionConflictsWithRestoreOfTheSameFile`.
