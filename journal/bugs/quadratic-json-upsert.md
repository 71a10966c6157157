# An upsert from `jsonb_to_recordset` took quadratic time

- **Found by:** an independent model-run test of clients.
- **Symptom:** 32,000 rows took 14.6 s, and the equivalent MERGE 0.6 s.
- **Cause:** a projection that prunes columns lay between the Series and the NOT NULL filter. `IndexedLists` looked only through filters, so the repeated document cut the batches to single rows, each of which compared the whole document.
- **Fix:** it looks through projections that pass the list on, and these do not count its bytes.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `IndexedListsTest`.
