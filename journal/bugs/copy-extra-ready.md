# A failed COPY FROM STDIN got two ReadyForQuery messages

- **Found by:** an independent model-run test of clients.
- **Symptom:** after an extended-protocol COPY with a refused option, the client read each result one request late.
- **Cause:** only a read of the data skipped the Sync that follows Execute, and this COPY failed before its first read.
- **Fix:** the session skips a Sync that arrived before CopyInResponse, whatever made the COPY fail.
- **Failed attempts:** none.
- **Cost:** not measured.
- **Test:** `ExtendedProtocolTest`.
