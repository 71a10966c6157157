# A view within its limit was never built

- **Found by:** an independent model-run test of the fixes of SQL results and views.
- **Symptom:** each build of a view of 72 MB ran out of memory on an idle cluster, with a limit of 128 MiB.
- **Cause:** since [builds reserve memory](view-deltas-crash-coordinators.md), they reserved their hash tables twice. The second reservation stood for the segments, which have their own limit.
- **Fix:** a build reserves only its hash tables.
- **Cost:** a finished build's segments are counted only once they are installed.
- **Test:** `ViewLimitsTest.buildMayTakeMostOfTheMaintenanceMemory`.
