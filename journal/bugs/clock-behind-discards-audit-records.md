# Under a clock that was behind, audit records expired at once

**Found by** an independent model-run test of the core under wrong clocks.

**Symptom.** With the clock 500 days behind, the record of a GRANT was gone after 13 s.

**Cause.** A row took its day from the node's clock, and expired by the log's time, which does not go back.

**Fix.** A row whose time is more than a day behind the log's gets the log's time.

**Cost.** So does a row that waited for over a day to be stored.

**Test.** `DurableHistoryTest.recordOfClockThatIsFarBehindDoesNotExpire`.
