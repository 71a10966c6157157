# A reproduction's MinIO could take another test's port

**Found by** a full test run, in which a worker of `WideMergeTest` could not restart, because its port was in use.

**Cause.** The scripts started MinIO 90 ports above their reserved range of ten, which is often in another test's range. That MinIO held this port is inferred, not observed.

**Fix.** It uses a port of the script's own range. No limit, timing or workload changed.

**Left.** The workers of the scripts' `Nodes` also listen outside their range.

**Test.** None.
