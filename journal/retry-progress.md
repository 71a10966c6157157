# Progress of retries

**Problem.** The manual says that the retry after a 40001 does not lose again. Only the scans of a write were reserved, at the time of that write. So a
SERIALIZABLE `SELECT; UPDATE` had pinned its snapshot before it reserved, and statements that read outside a write's plan never reserved.

**Invariant.** A retry reserves what it will read before it takes the snapshot in which it reads it. Validation is unchanged, so none of this can lose a write.

## A pinned snapshot

| Option | Outcome |
|---|---|
| Each SELECT of a retry reserves its own reads | Rejected on paper. Only the first statement can still move the snapshot, so `SELECT a; SELECT b; UPDATE` would keep losing |
| Reserve all tables that the failed attempt read | Rejected on paper. Retries on different rows would run one at a time |
| **The session keeps the failed attempt's read set, and the retry reserves it first** | Chosen (`ConflictedReads`). A pinned transaction fails only at COMMIT, so that set is complete |

The next transaction of a pooled connection may be an unrelated report. So the read set is used only by a writable transaction whose first statement has the same text, apart from literals.
Beyond 256 reads or 128 KiB, the session keeps only the tables.

With 50 clients on 3 rows and the simulated cloud store (`manual/serializable_retry_starves.py`), a transaction had needed up to 21 attempts, and 5 to 34 clients never committed.
Now 319 commits took 633 attempts in 30 s, none needed more than two, and every client committed. The load average was 84 on 32 cores.

## Which reservations a retry waits for

A retry waits only for older reservations that probably overlap it, because [a privacy delete must not queue behind a MERGE](validation.md#reservations). That estimate had three gaps:

| Gap | Now |
|---|---|
| A reservation had one target, which each extension replaced. A retry did not wait for the earlier tables of an older transaction | It has a list. The field's encoding is unchanged for one target |
| A read of a whole table did not wait for a writer of one key | In a retry it waits for every older writer of the table |
| Conditions on different columns never wait for each other | After two conflicts in a row, a retry waits for every older writer of the tables that it reads. It may then wait for an unrelated MERGE |

## Writers without a reservation

An INSERT or an ALTER never gets 40001 from a reservation's owner, and so never reserved. It waited for every live reservation, also the younger ones, and contending retries
can keep one live forever. After three waits it now logs a reservation of no rows, which blocks nobody but gives it a position.
A younger reservation that does not wait for it can then lose to it once. Three waits, and not one, keep a long MERGE safe from the writers that the MERGE before it had blocked.

**Test:** `RetryProgressTest`.
