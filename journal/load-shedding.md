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
