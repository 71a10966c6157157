# A data-modifying WITH entry could not have its own WITH

- **Found by:** an independent model-run test of clients.
- **Symptom:** it failed with 42601.
- **Cause:** the entry's first word decided whether it is a query.
- **Fix:** the word after its WITH clause decides.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "an entry of WITH that changes rows may have its own WITH".
