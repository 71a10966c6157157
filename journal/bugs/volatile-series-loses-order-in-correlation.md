# A correlated LIMIT over a volatile series took other rows than the first

**Found by** an independent model-run test of the fixes of row order. Earlier builds had it too.

**Symptom.** In a correlated subquery, `SELECT g FROM generate_series(1, 70000) g WHERE random() < 2 LIMIT 10` returned rows of later batches.

**Cause.** The LIMIT got no sort keys, because one thread streams a series in order. But decorrelation joins a volatile input to the outer rows, even if it does not use them.

**Fix.** Below a correlated plan with a volatile call, every consumer that observes an order gets keys.

**Rejected.** Giving keys to every volatile series. An ordinary `SELECT random() FROM generate_series(...)` would then be sorted.

**Cost.** Such subqueries sort. It was not timed.

**Test.** A case in `implicit-order.sql`.
