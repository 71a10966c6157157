# A node could not listen on a port in the ephemeral range

**Found by:** the project's own benchmark runs.

**Symptom.** A worker failed to bind its port, and the cluster ran without it.

**Cause.** An outgoing socket without SO_REUSEADDR keeps a listener off its local port, also for a minute after it has closed. The readiness probe can get the very port that it polls, and then connects to itself. The original runs were not repeated.

**Fix.** The probe and the nodes' calls set SO_REUSEADDR, and the probe does not count a connection to itself. Other programs' sockets can still take such a port.

**Test:** `ReadinessProbeTest`.
