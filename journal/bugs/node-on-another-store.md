# Nodes with a wrong or copied store took part

**Found by:** an independent model-run test of the operator's tools.

**Symptom:** A coordinator with a mistyped `--store` created a second warehouse and acknowledged writes. A worker with the old path of a
moved store wrote an acknowledged UPDATE's file there.

**Cause:** A peer of another warehouse counted as unresponsive, and the handshake compares only the warehouse id, which a copy shares.

**Fix:** A coordinator writes an object with a random name, which each other process must read once. Until then a worker gets no task. If a
listed coordinator has another store, a starting coordinator exits, and a running one gives 57P03. A full store allows no proof, so the
check is repeated until it has space. Comparing paths was rejected, because mounts and proxies give one store several names.

**Cost:** Three store requests for each pair of a coordinator and another process. A new worker does not join a coordinator while one of
them is cut off from the store. A start waits up to 2 s for a silent peer.

**Test:** `SharedStoreTest`, `WarehouseIdentityTest` and `copied_store_stale_worker.py`.
