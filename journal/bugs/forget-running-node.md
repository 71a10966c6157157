# `forget-node` accepted a running node

**Found by:** an independent model-run test of the operator's tools, from the code.

**Symptom:** The node lost its registration and kept its caches, so a purge during its next downtime would not have listed its directory.

**Cause:** The command checked only the store.

**Fix:** It refuses an address that accepts connections, unless `--keep-directory` is given.

**Test:** `StoreCommandsTest.forgetNodeRefusesRunningNode`.
