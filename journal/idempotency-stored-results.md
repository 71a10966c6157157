# A retry returns stored results, and keys live in the store

## Problem

A retry of several writes ran them again, and its commit discarded them. That needed guesses about which tables the first run had replaced and
which queries had seen discarded rows, and two cases stayed wrong. Every key was also in each heap (900 bytes) and checkpoint (150 bytes), so a limit
of 200,000 evicted keys after 11 hours at 5 keyed commits/s.

## The rule, in a model

A throwaway Python model ran 200,000 random jobs for each variant. A job had 1 to 4 writes, queries, rolled-back writes and caught errors. 30% of
retries gained or lost a step, 20% could overlap the first commit, and some set the key at a random step. It had no catalog or temporary tables.

| Variant | Wrong results | Identical retries refused | Counterexample |
|---|--:|--:|---|
| Tags of the committed writes, by position | 14,579 | 20,089 | A rolled-back write gets the next write's tag |
| Tags of all attempts, by position | 964 | 0 | The retry omits a rolled-back DELETE, and its INSERT gets that tag |
| Discarded writes by digest, without checking rollbacks | 2,116 | 0 | The retry adds a rolled-back write |
| A key may follow a write | 1,025 | 0 | `DELETE; SELECT; SET key`: the query sees both runs |
| 40001 only at COMMIT | 2,934 | 0 | The first run commits between the retry's write and its query |
| Chosen: discarded writes by digest, rollbacks checked, key first, 40001 at each statement | 0 | 0 | |

The first version of the model gave the chosen rule 1,419 wrong results, because it let only the retry set its key late. Such a transaction is keyless
when it queries, so no rule can help it; it is refused at its SET. The model then used the same position in both runs.

The plan was to store 256 bytes of tags, and to refuse after a failed write. That would have refused mixed batches and the INSERT-then-UPDATE idiom, which
worked before. The limit is 4,096 bytes, and a failure stores its SQLSTATE.

A wrong guess: `DROP TABLE IF EXISTS` without a table binds to an empty drop, not to a no-op. It was stored as permanent, so a retry did not drop its
session's temporary table. A test found that.

## Storage

Runs are partitioned by hash into parts of 2 MiB, each with a Bloom filter, and merged eight at a time. These alternatives were reasoned about, not built:

| Option | Why not |
|---|---|
| One object for each key | A serial request for every new key, and no atomicity with the log entry |
| Segments by time, with a filter each | About 230 filters for 30 million keys, and as many requests with a cold cache |
| Lookups on the commit thread | One slow read stalls all writers. That thread defers a submission that has not checked the newest run |

One run each, with a heap of 1 GiB on a busy machine. A program appended 7 days of UUID keys to the real log on a directory store, 500 to an entry.
Lookups had 20 ms added to each read. Checkpoint sizes were sampled.

| | 5 keys/s | 50 keys/s |
|---|--:|--:|
| Keys | 3,024,000 | 30,240,000 |
| Largest checkpoint | 134 KB | 135 KB |
| Runs at the end, and at most | 14, 25 | 14, 34 |
| Live parts, and all that were written | 0.41 GB, 1.6 GB | 4.1 GB, 20 GB |
| Longest flush and merge | 1.3 s | 9.8 s |
| Heap of the filters, and the time to load them | 6 MB, 0.27 s | 62 MB, 1.0 s |
| New key: p50, p99 | 4 µs, 155 µs | 14 µs, 566 µs |
| New keys that read the store | 0.66% | 0.68% |
| Archived key: p50, reads | 21 ms, 1.01 | 21 ms, 1.01 |

With a cache of only 27 MB for 30 million keys, 71% of new keys read the store, with 4.3 parallel requests on average and a p50 of 21 ms.
The session and the leader each look a key up, so a false positive costs two serial reads. Replaced runs stay until their history expires, so
the store holds about the second size above, not the first.

2,500 keys that c25ce429 had committed, in checkpoints and in later entries, were archived after the upgrade. All resolved, and all refused their retries.

`bench mixed --keys` at small scale, with 8 times the writes for 40 s, had no wrong answer. Its commit p50 was 37 ms with 216 refusals, and that of
c25ce429 28 ms with 117. These single runs differ in other commits, in their stores and in the machine's load, so the cost of this change is not known.

## A rerun that overlaps its first run

At first every such rerun failed with 40001. But a client that loses its connection usually reruns while the first commit is still being written. A write that has not
executed now becomes a retry, and a commit succeeds if its client has received exactly the stored results. The first version forgot that this commit is a repeated batch,
and applied a keyless write behind it twice. An existing protocol test caught that.
