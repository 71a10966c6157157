# A slow validation failed without a conflict

- **Found by:** it was a documented limit. `SlowValidationTest` reproduced it with slow reads beside inserts of other keys: 40001 after 13 s.
- **Cause:** the leader refuses a statement whose checks keep timing out, fall behind, or stall both coordinators. A retry's reservation did not help, because it admits the writers of other rows, and their rows must be checked too.
- **Fix:** the session recognizes that refusal (`SlowValidation`). It reserves the whole of each table that it read, validates the now finite backlog on its own thread, and submits the transaction again.
  The second request's snapshot follows any logged refusal, so a late copy of the first one stays refused.
- **Rejected:** longer timeouts. The committer's checks delay every other writer, and a backlog that grows never ends.
- **Cost:** the writers of those tables wait for that validation, which starts again from the snapshot. After 10 s, or if the second submission is refused too, or if the transaction changes only temporary tables, the client still gets 40001.
  Its retry then reserves the whole tables before it runs, and so has no backlog.
- **Failed attempt:** without that timeout, an independent model-run test saw one small write with a costly condition block a table's writers for 85 s.
- **Test:** `SlowValidationTest`.

A sole coordinator [refused too late](validation-rounds-outlast-timeout.md) for this fix to apply.
