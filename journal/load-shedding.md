# Load shedding

## Problem

On 300 workers, 10 s at 400 queries/s gave a p99 of 49 s, and latency was not normal 25 s later. The first guess was that the admission queue kept the backlog.
But four coordinators have 1,024 slots for 500 connections, so that queue was empty: the backlog was on the workers and in the client.

## Options

The rejected options were reasoned about, not built.

| Option | Verdict |
|---|---|
| Controlled delay or adaptive LIFO in the admission queue | The queue is empty unless the slots are few, and then slow but cheap queries, such as cold reads, lose throughput |
| LIFO with a timeout | It would fail queries of 500 closed-loop clients whose FIFO latency is 250 ms |
| A limit on a user's concurrency, by Little's law | It refuses the 95% of queries that a cache answers because of the 5% that pile up |
| Refusing only new queries | The running ones are mostly of the slowest kind, and need longer than 10 s to drain |
| Throttling the fingerprints that are overdue, once their backlog grows | Chosen |

A baseline that weights samples by count would follow a burst: at three times the capacity, latency grows by less than a factor of two within one latency, so
no query would become overdue. Samples are therefore weighted by time. During an overload they count only at the minimum concurrency, or the target would raise itself.

A server cannot tell closed-loop clients from an open-loop client whose pool is exhausted. Shedding gains the former nothing, so a backlog that does not grow is
left alone up to 80 overdue queries. A client with a smaller pool keeps its backlog to itself, and must bound it there.

On 400,000 files, four slow queries after a MERGE kept out the point lookups, which had been overdue once. Each fingerprint now has one permit of its own.

## Measurements

These are single runs on an idle machine with 8 cores, with 2 coordinators, 2 workers of 2 threads and 40 million rows. They precede the permit for each fingerprint.
Without the result cache, 16 closed-loop connections completed 272 queries/s. `mixed` then ran at 136/s, with 816/s from second 20 to 29. There was no such run without shedding.

| Second of arrival | 19 | 20 | 22 | 25 | 29 | 30 | 31 | 32 | 33 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Answered | 123 | 771 | 211 | 251 | 224 | 71 | 132 | 120 | 136 |
| Refused | 0 | 1 | 596 | 527 | 560 | 62 | 1 | 0 | 0 |
| p99, ms | 34 | 3,538 | 4,227 | 3,244 | 1,490 | 1,097 | 356 | 103 | 49 |

Shedding began after 4.5 s. The burst's 2,341 answers took about 11 s, which is three quarters of the capacity; the refusals and the driver used the same cores.

## Bursts and lookups

On 100 workers, 10 s at 400 queries/s had 1,182 refusals, although D6 and D7 were only 600 of its queries. Shedding began when queries had been overdue for 3 s, which a burst of 1.2 times the capacity
reaches. One overdue lookup also throttled its whole fingerprint.

An overload now also needs a wait of 3 s, or a backlog that has lasted 12 s. A fingerprint is spared while it has over four timely answers a second for each overdue query, which [deadlines](deadline-order.md) make true of lookups.
In the simulation of `LoadShedderTest`, 10 s at 1.3 times the capacity now have no refusal.

**Never shedding within 10 s was rejected.** At three times the capacity, that backlog takes 40 s to drain beside the normal load, and the test requires 3.

**The cost:** a client whose pool is exhausted keeps its backlog to itself, so its queries may never wait 3 s on the coordinator. A local burst of about 1.7 times the capacity on 400 connections then had a p99 of 6 s.
