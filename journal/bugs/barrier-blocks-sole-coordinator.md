# A store outage stalled every read of a sole coordinator

**Found by:** a model-run test of the change that made each barrier probe the store.

**Symptom:** Each read of a past version took 10 s, and neither a cancel nor `statement_timeout` ended the wait.

**Cause:** Each barrier waited for its whole timeout, however long the store had been silent, and polled no cancellation.

**Fix:** A sole coordinator gives up once no probe has succeeded for 3.6 s, so later barriers fail in 0.1 s. Every wait of a barrier polls
the statement's cancellation.

**Cost:** Its fresh reads, and transactions with a pinned snapshot, get 57P03 in an outage of over 3.6 s.

**Test:** `ReadBarrierTest`.
