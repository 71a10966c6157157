# The log kept the bounds and paths of purged adopted files

**Found by** independent model-run tests of write races and of the operator's tools, and a model-run review.

**Symptom.** After `purged`, the log held erased values: as bounds in the entry that verified an adopted file, as the file's constants, and in its
path, such as `email=alice@example.org/`.

**Cause.** Redaction knew only the statistics and partition values of written and rewritten files, and skipped every other kind of change.

**Fix.** It lists every kind of change, and covers verifications and constants. Once an original is deleted, its location becomes an alias with the
same digest, before the batch is reported as `purged`. Summaries and progress from before the fix are rebuilt.

**Cost.** Deleting an original rewrites the entries and checkpoints that name it. The first collection after the upgrade reads the retained log once.
A store's reader can test a guessed path.

**Test.** `PurgeTest.purgeRedactsVerifiedBoundsAndLocationsOfAdoptedFiles` and `purge_keeps_key_in_adopted_location.py`.
