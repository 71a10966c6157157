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

| Problem | Chosen | Rejected |
|---|---|---|
| A key stored without a digest | Refuse every write under it, and give the first result in the error | Compare only the command: another INSERT was acknowledged and skipped |
| A driver commits each statement of a batch, so only the first has the key | After a repeated write, refuse keyless writes that have its command and table, or were pipelined behind it | Refuse every keyless write that follows: built, but it refused the usual program that retries once and goes on to its next step |
| A pool sends a plain `SET` and its write to different sessions | Document `SET LOCAL`. Each coordinator remembers recent SETs and keyless writes, and refuses the retry | Refuse a `SET` that outlives its transaction: the only complete fix, but it breaks every program with a key, also on a direct connection. Report "in transaction" while a key is pending, which pins a pooler's connection: drivers then omit BEGIN. Refuse all keyless writes of the user while a key is pending: one idle session would stop the privacy deletes |

The detection misses a retry if the SET and the two runs do not reach one coordinator process, or if another client uses or replaces the pending key first. The first version also refused the retry after another client had used the key. A history run showed that this
looks exactly like a recurring keyless write beside a correct retry, which it refused.

A retry that lost the race at the committer was at first not recognized as a repetition, so the rest of its batch ran. The session now checks whether the
log entry holds its own statement.

## A plain SET behind a pool

The first detector lived in each coordinator's memory, so it missed a retry on another coordinator or after a restart. None of these options was timed.

| Option | Outcome |
|---|---|
| Refuse a SET that its transaction does not use | Complete, but it breaks the released form on direct connections |
| Report "in transaction" after the SET, so that the pool pins the session | Drivers then omit their own BEGIN, and the client's next transaction is not atomic |
| Send pending keys to the peers | Needs every peer during a failover, and loses the record when all restart |
| Log the SET, and let the committer compare digests | Chosen. A plain SET costs a commit, so `bench` now sets its key in the write's transaction |

The first version refused any second equal write while a retry was unclaimed, so one abandoned key blocked unrelated recurring statements. The
earlier write must now have started between two SETs of the key.

One history stays undecidable: session A runs `SET k; X; SET k`, and session B runs `W` after each SET. That is a direct client's retry beside a
recurring write, or a pooled client whose key was taken by X. Wharf accepts it.

If X lost its connection, the second SET came from another session, and Wharf refused W. A short history run did so once, and that was
wrongly judged too rare to be worth a third commit. The 30-minute run then refused 96 unrelated statements, some before any fault. X now logs a claim
when it begins. A SET whose session ends before any write still looks like a separated one, so the checker's long UPDATEs differ in their text.
Two tests that pause the next log entry now send the key with the write, so that they still pause its commit.

## Runs that overlap

A review against the promises found three faults, each of which `IdempotencyTest` then reproduced.

| Fault | Fix |
|---|---|
| A separated retry that committed before its first run was not compared with it, so an INSERT was applied twice | The comparison covers both orders |
| A keyed write declared its digest only if a retry was already logged, so a retry could overtake it on its way to the committer | Every write under a logged SET declares it |
| A COMMIT logged the session's next key after its writes, and reported a failure of that step as a rollback | The key is logged first |
