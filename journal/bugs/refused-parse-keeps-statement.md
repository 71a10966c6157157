# A refused Parse left the previous unnamed statement

- **Found by:** an independent model-run test of clients.
- **Symptom:** after a Parse failed with 53200, a Bind and Execute ran the earlier INSERT again.
- **Cause:** the statement was removed only after the Parse had got its memory.
- **Fix:** it is removed first. The name of a message whose body was discarded is unknown, so that removes it too.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `refused_parse_keeps_statement.py`.
