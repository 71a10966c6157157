# Nodes logged "the warm-up failed", and errors of Netty

- **Found by:** the logs of the fault benchmarks, and of the main job on 100 workers.
- **Symptom:** a warning with `DirectoryNotEmptyException`, or "Failed to submit a listener notification task". No statement was affected.
- **Cause:** closing the warm-up's private warehouse does not wait for its compactions. They still created files while its directory was deleted, and called a closed `RpcNode`, whose calls then never ended.
- **Fix:** the directory is renamed before it is deleted, and a closed node fails its calls.
- **Not changed:** such a compaction can still log "maintenance failed" for the table `public.facts` or `public.groups`, which is harmless.
- **Tests:** `CompilerWarmUpTest.deletesDirectoryInWhichJobStillCreatesFiles` and `RpcNodeTest.callOfClosedNodeFails`.
