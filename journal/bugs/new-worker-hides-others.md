# One new worker hid all running workers

- **Found by:** an independent model-run test of the operator's tools.
- **Symptom:** after all coordinators were replaced, a worker with the new list announced itself first. The workers with the old list were never found, so they ran no task and purges stayed `residual`.
- **Cause:** [discovery](added-coordinator-invisible.md) ran only while no worker was reachable, but a new worker holds no roster of the others.
- **Fix:** it always runs.
- **Cost:** each coordinator lists the registered nodes every 5 s, and probes those that it does not know as workers.
- **Test:** `SharedStoreTest.workerWithAnotherListIsFoundBesideReachableWorkers`.
