# A refused connection counted as a stopped coordinator

**Found by:** the project's own records, confirmed by an independent model-run test of the commit path under faults.

**Symptom:** Behind a rejecting firewall, a coordinator was replaced while it ran, and served stale reads from then on.

**Cause:** A change of the list took any `ConnectException` for a stopped process.

**Fix:** An old coordinator counts as stopped only if its address is one of this host's and can be bound. Reads also probe the store.

**Cost:** Replacing all coordinators by ones on other hosts needs `--previous-coordinators-stopped` unless an old one answers.

**Test:** `CommitRuntimeTest`.
