# A reused key acknowledged and skipped another write

- **Found by:** an independent model-run test of clients, and a model-run design review.
- **Symptom:** equal text under one key was skipped with a success tag although it named another schema's table, a replaced table or another
  `current_setting` value, or came from a recreated role. The key `"bob".k` of `wharf` was bob's key `k`.
- **Cause:** the digest covered text, parameters and one table id, and not what the text was bound to.
- **Fix:** `TransactionDigest` adds the role, resolved names, settings read and target ids. DROP ROLE removes the digests of the role's keys, and the prefix is refused.
  The earlier digest stays as the first part, so stored keys match their retries. No error for a committed key advises a new key.
- **Rejected, not built:** hashing the target ids. The retry of `DROP TABLE IF EXISTS u; CREATE TABLE u ...` finds another table than its first run did.
- **Cost:** log format 3, and about 25 bytes per key plus 17 per table. A retry of DDL under another `search_path` gets 55000. Speed was not measured.
- **Tests:** `IdempotencyIdentityTest`, `ReleasedStoreTest`.
