# Statement texts outlived a purge

**Found by.** An independent model-run test of the web console.

**Symptom.** A statement that ran across a purge kept the erased key, as did one on another table. A failed ERASE showed its key
in the error. A stuck purge always claimed to wait for its history.

**Cause.** Only ended statements on the purged table were redacted. The registry got a text that was already redacted, and so saw
no difference. The console had one text for each state.

**Fix.** A purge marks the running statements, and removes the literals of the others. A text with the redaction mark keeps no
message. `ErasuresTable` derives the awaited step from the reservations, the watermark and the silent nodes. `system.commits` and
`system.queries` still lose the statements without a live table, whose values nothing attributes to a table.

**Cost.** After a purge, earlier statements on other tables have no plans and at most 4,096 characters.

**Test.** `PurgeProofTest`, `PurgeDerivedDataTest`.
