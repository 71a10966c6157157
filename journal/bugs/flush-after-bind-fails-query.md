# An ordinary query failed with 72000 beside an ERASE

**Found by** an independent model-run test of the erasure fixes. It was a regression of [the fix of open cursors](cursor-returns-erased-rows.md), and in no release.

**Symptom.** Beside a loop of ERASE statements, 38 of 585 autocommit aggregates from pg8000 failed with 72000.

**Cause.** That driver sends Flush after each message. A Flush after Bind starts and suspends the query, so its first Execute counted as a fetch from an open cursor.

**Fix.** An Execute without a row limit belongs to the request of its Bind, unless a Sync, a Query or another Execute lies between them. Such a request applies no later erasure, and takes no second read barrier.

**Cost.** A client that waits between that Flush and its Execute gets the rows of its Bind's snapshot, like one that reads a result slowly.

**Test.** `ExtendedProtocolTest.flushAfterBindOpensNoCursor`.
