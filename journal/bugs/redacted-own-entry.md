# A committer did not recognize its own redacted entry

- **Found by:** reading, in an independent model-run test of the core. It was shown with an intercepted store, not on separate processes.
- **Symptom:** a committed INSERT was reported as failed with 58030, so a client that retries would apply it twice. The reply to the entry's PUT must be lost, a purge on another coordinator
  must redact that entry before the committer retries, and then one read of the log's history must fail.
- **Cause:** `CommitLog.append` compared the slot's bytes with its own, and took a difference for a lost race. Validation normally finds the statement's id in the log, but when it cannot read the log,
  it refuses a statement that it believes was never written.
- **Fix:** `append` compares the writer tokens, which redaction keeps. It still applies the stored bytes, so no erased value returns to memory.
- **Test:** `CommitLogTest.writerRecognizesItsEntryAfterRedaction`.
