# The benchmark hung on a coordinator that had lost power

**Found by** the main job on 100 workers.

**Symptom.** `bench mixed` waited until its sockets were closed by hand, 10 minutes later.

**Cause.** Only the history checker set keepalive and a socket timeout, and the manual told no user to.

**Fix.** Every session of the shipments benchmark has keepalive and a socket timeout of 60 s, and asks for a progress notice every 10 s, so that a long MERGE outlasts the timeout.
[Clients](../../docs/clients.md#timeouts) lists the parameters of three drivers. The history checker turns the notices off, and so keeps its limit of 30 s for a reply.

**Rejected.** Keepalive alone: TCP sends no probe while a request is unacknowledged, and Java cannot set `TCP_USER_TIMEOUT`.

**Cost.** The coordinator starts a virtual thread for each statement of the benchmark.

**Test.** `BenchSessionTest` checks the settings. No test drops packets.
