# HTTP requests without a login broke SQL

**Found by:** an independent model-run test of access control and stress.

**Symptom.** 1,500 unfinished bodies of 1 MB dropped SQL sessions and failed logins.

**Cause.** `HttpServer` buffered each body in direct memory, which all ports share, before authentication.

**Fix.** No route reads a body, so bodies are discarded as they arrive.

**Cost.** None.

**Test:** `CoordinatorMemoryTest.answersSqlBesideUnfinishedHttpBodies`
