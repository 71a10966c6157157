# Slow and failed store requests

## Problem

The log has one append in flight, so one slow request stalls every writer. With 1% of requests taking 2 s, 7% to 13% of single-row INSERTs
took over 1.5 s. A refused connection got the SDK's three attempts, so a restart of the store failed writes within 0.3 s. Uploads had no
checksum, a 512 MiB file was 32 requests in sequence, and each deletion was a request of its own, after a read of slot 0.

## Hedges

| Option | Verdict |
|---|---|
| A short attempt timeout in the SDK | Not built. It discards a request that is about to finish, and no constant suits both a 1 ms store and a 100 ms one |
| Hedging by time to first byte, inside `S3ObjectStore` | Not built. It would cover whole-object reads and adopted files, but adds a second thread hand-off and a second multi-route loop |
| Hedging in `RelayingObjectStore`, which already waits for the first of several routes | Chosen |

`HedgePolicy` tracks the 90th percentile with one multiplicative step for each request, and hedges after 1.5 times that.
A budget of one hedge for ten answered requests bounds the load on a store that is slow for everyone, and a throttling store gets none.
By arithmetic, one hedge is too few: at 16 appends a second and 2% slow copies, both copies are slow every 160 s, and that stall alone is over 1% of the time. So there are two.

16 sessions insert 150 single rows each, on the simulated store with 20 ms latency and `--delay-percent 0.5 --delay-ms 2000`. The two builds
differ only in the hedges, and ran side by side on a busy machine, before rows were carried in log entries:

| | INSERTs over 1.5 s, of 2,400 | p50, ms | p99, ms |
|---|--:|--:|--:|
| Without hedges | 194, 312, 177 | 163, 171, 236 | 2,221, 3,035, 2,245 |
| With hedges | 0, 0, 0 | 168, 160, 219 | 347, 317, 417 |

The first version had one policy for all writes. A model-run review noted that large files would nearly always be hedged and use up the log's budget, so each operation
has two size classes. The same review found that a losing copy kept retrying for 55 s, and could recreate a deleted file. A copy now stops
retrying when its caller has an answer. One that is already in the store's queue can still land late; the sweep of late objects covers that.

Not hedged: requests above 2 MiB, listings, whole-object reads outside the log, whose size is unknown, and reads of adopted files.

## One deadline for an outage

The first idea was to retry each failed connection for 10 s. Then every layer that repeats a call multiplies the wait, and each statement
of a long outage waits 10 s for its error. The deadline belongs to the outage instead: it starts at the first failed connection after a reply.
Later calls get three attempts, which they need to pass the closed connections of the pool. An INSERT beside a restart of 2 s failed after 234 ms before, and now commits.

## Uploads and deletions

The SDK's multipart client exists only for the asynchronous client, which would add a second HTTP stack and connection pool. `S3Uploads` sends four parts at a time
with the synchronous one. It computes the CRC-32C itself, as a header, which needs no chunked encoding. Their gain was not measured.

Deletions go in batches of 1,000, one batch at a time, because S3 counts each key against the write rate of its prefix. A directory store syncs each directory once for a batch.

## With rows in log entries

`bench writers` ran 50 clients on the simulated cloud store, on a busy machine. With 1% of requests taking 2 s, the p99 of disjoint commits was 331 and 259 ms in two runs, beside 269 to 293 ms without that fault.
When the store was killed under that load and started again 4 s later, the slowest commit took 5.6 s, no statement failed, and no answer was wrong.
