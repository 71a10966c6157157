# One page buffer for results and exchanges

**Problem.** `ResultStream`, `PageStore` and `PushedPages` each held pages by their own rules. A read of the first discarded its pages, so one broken connection
failed a query whose worker was healthy.

**Decision.** Every output of an attempt is a `PageBuffer` of numbered pages, and no read removes one. A fetch of results names its first page, and so acknowledges
the earlier ones. `ResultCursor` repeats a fetch once after a disconnection. The cost is memory: a worker holds up to two windows of 1 MiB for each streaming attempt, instead of one.

These options were rejected by reasoning, without a measurement:

| Option | Why not |
|---|---|
| Block the producer on unacknowledged bytes instead of unsent ones | It would idle for a round trip in each window |
| Charge results to the exchange pool, and spill them | A MERGE that fills the pool would send dashboards' results to disk |
| Let the readers of an exchange acknowledge | A retried or hedged reader needs the pages again |
| Keep pushed pages in a `PageBuffer` at the receiver | They arrive on a network thread, which must not spill. A push is only an early reply to a fetch, so `ExchangeClient` caches it. A pushed shuffle of large outputs must revisit this |
