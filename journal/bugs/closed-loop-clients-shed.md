# Closed-loop clients were shed while their number grew

- **Found by:** an independent model-run test of joins under load.
- **Symptom:** 40 clients that each waited for their answer, and started 0.25 s apart, got 910 refusals (53000) and 64 answers.
- **Cause:** `LoadShedder` took any growth of the unfinished queries by a quarter for an open loop. Clients that start, or return from writes, cause that too.
- **Fix:** an overload starts only with at least 80 unfinished queries.
- **Cost:** an overload by few, slow queries is noticed later, and never if the client's pool has fewer than 80 connections.
- **Test:** `LoadShedderTest.growingClosedLoopIsNotRefused`.
