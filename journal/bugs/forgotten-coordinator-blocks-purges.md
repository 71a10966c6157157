# A forgotten coordinator failed every purge

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After a coordinator was retired with `forget-node`, each VACUUM failed with 58030.

**Cause.** A purge asked every address of the coordinator list, with or without a registration.

**Fix.** It skips a coordinator that is silent and has no registered directory, as it does a worker.

**Cost.** None.

**Test.** `ForgottenCoordinatorTest`.
