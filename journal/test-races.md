# Tests that fail by chance

Two of four full runs on nearly the same code failed by chance: one on [a port](bugs/minio-port-in-another-range.md), and one on [a background completion of a purge](bugs/slow-completion-reopens-batch.md).
A race with a job that runs every 5 s, within a window of 20 ms, fails one run in 250. Repeating the tests unchanged cannot find it.

## Method

The in-process cluster tests ran on a scratch build in which `PeriodicTask` waits a random time of up to 100 ms, or 400 ms, between the rounds of compaction, indexing, purges, audits, checkpoints and the storage of views.
Heartbeats, leases and timeouts were unchanged. Such a build only gives leads, because it makes a possible order of events frequent.
