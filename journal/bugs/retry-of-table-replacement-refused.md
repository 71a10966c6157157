# The retry of a keyed transaction that replaced its own target was refused

**Found by:** an independent model-run check of a recorded history.

**Symptom.** A keyed transaction changed a table's rows and then replaced the table. Its identical retry got 55000 "different statements". Nothing was applied twice.

**Cause.** The digest of the first write includes its target's id, and the retry finds the table that the first run created.

**Fix.** If the stored key lists the target as created, `TransactionController.describeFirstWrite` hashes the id of the table that the first run changed instead. The stored form is unchanged, so earlier keys match.
Any other replacement is still refused. If another job gave the name to a table that the first run created, the retry is acknowledged, which is true of that run.

**Open.** The retry is still refused if the first run changed or created more than 32 tables, or set its key after the first write. So is one that reads a view and then gives it other sources
(`retry_of_view_replacement_refused.py`): a key stores only a digest of the names behind the view, so the same substitution has no candidates, and leaving them out would stop stored keys from matching.

**Test:** `IdempotencyIdentityTest.acceptsRetryThatChangesAndThenReplacesTable`.
