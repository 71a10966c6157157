# Idempotency keys

## Problem

A key named only "the session's next write". Behind a pooler that write could be another client's ERASE, which was acknowledged and
skipped. A rolled-back savepoint or a temporary table used the key up, `VACUUM RETAIN '0 seconds'` expired it, and a JDBC batch of 1,000
rows that was sent twice left 1,745, because pgjdbc commits after about 255 statements.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| What a key is bound to | Tokens, parameters, COPY rows, and the id of the first target | Raw text: tracing comments differ between retries, and the recorded text of an ERASE is redacted, so all would be equal. The syntax tree: it changes between releases. The written rows: a retry computes others |
| When to compare | The first write at once, and all writes at the commit | Only at the commit: a wrong key would cost a whole MERGE |
| Long autocommit batches | Refuse them before the first part commits, and refuse the remainder of a repeated one | Refuse every batch: short ones were correct. Extend the key over later transactions: nothing marks a batch's end |
| A final "not committed" | Log the key as aborted | Refuse only attempts that began earlier: a request can wait in a socket and begin later |
| The memory bound | Evict the largest user's oldest key after an hour, and refuse before that | Only refuse: one keyed write a second would stop after 56 hours. Only evict: a burst would expire keys within seconds |
| The digest's secrecy | Salted, and never shown, like a tombstone | A short digest: 32 bits still single out one of a million keys |

## What a server cannot see

If a pooler sends a plain `SET` and the write to different sessions, the write simply has no key. Likewise, a driver that commits each
statement of a batch, with inlined parameters, looks like one keyed write followed by writes without a key.
