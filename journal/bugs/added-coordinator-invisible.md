# An added coordinator was invisible to the running ones

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** CONNECTION LIMIT, `pg_terminate_backend` and the system tables missed its sessions, and it had no workers.

**Cause:** Sessions and monitoring used the configured list, and a worker announces itself only to its configured list.

**Fix:** They use the logged list. A coordinator probes the nodes that are registered in the store. Asking the other
coordinators was tried first, but found no worker once all of them had been replaced, as a model-run test of that fix showed.

**Test:** `SharedStoreTest.addedCoordinatorIsListedAndFindsTheWorkers` and `coordinatorThatReplacesAllOthersFindsTheWorkers`.
