# A node relayed store requests only through its first coordinators

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After the coordinators were replaced at new addresses, the tasks of a worker without a route to S3 failed after 10 s and ran elsewhere. The answers were right.

**Cause.** `RelayingObjectStore` kept the `--coordinators` of the node's start.

**Fix.** A worker also relays through each coordinator that has probed it, and a coordinator through the logged list.

**Cost.** A worker keeps trying former coordinators until it restarts. Those calls run beside the others.

**Test.** `replaced_coordinators_end_store_relay.py`.
