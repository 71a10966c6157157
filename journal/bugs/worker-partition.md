# A partition between workers stalled every shuffle

**Found by:** an independent model-run test of the commit path and of faults.

**Symptom.** With two groups of workers cut off from each other, a 0.2 s query took 10 to 20 s each time.

**Cause.** Only coordinators probe workers. A fetch waited for the transport's timeout, and nothing remembered the link.

**Fix.** `ExchangeClient` probes the producer of a slow fetch, and relays through the coordinator while that does not answer. Cost: those pages cross the coordinator's network, at most four fetches at a time for each producer.

**Test:** `ExchangeClientTest`.
