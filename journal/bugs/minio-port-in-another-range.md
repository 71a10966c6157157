# A test could take another test's port

**Found by** a full test run, in which a worker of `WideMergeTest` could not restart, because its port was in use.

**Cause.** The reproductions started MinIO 90 ports above their reserved range of ten, which is often in another test's range. That MinIO held this port is inferred, not observed. Reading the code showed three more ways to such a clash:

- The workers of the scripts' `Nodes` listened 20 ports above their range.
- A JVM kept only its last 48 reservations, so a cluster that outlived those lost its own.
- The tests with PostgreSQL, PgBouncer, MinIO, `RpcNode` and `StoreServer` bound port 0, closed it, and passed its number on. Any socket could take it meanwhile, for PostgreSQL during all of `initdb`.

**Invariant.** A port that a test or its child binds by number is reserved for that test until its JVM exits, and lies below the ephemeral range.

**Fix.** `TestPorts` reserves a port by locking that byte of a file which all test JVMs share. It needs no port for the lock and no alignment, so the ports from 12,000 suffice without any release.
It has its own module, because six modules use it. The scripts' `Cluster`, `Nodes` and `Minio` refuse a port outside their range. Chromium is driven through a pipe, and has no port. No limit, timing or workload changed.

**Left.** A node's warm-up still takes the ports of its private cluster by binding port 0 and closing it.

**Test:** `TestPortsTest`.
