# Two kinds of parameter were decoded wrongly

- **Found by:** an independent model-run test of clients.
- **Symptom:** a `bpchar` parameter did not equal the `char(n)` value that the client had read, and a binary infinite `interval` became a finite one.
- **Cause:** the first kept its padding, and the encoding of infinity was not recognized.
- **Fix:** the padding is removed, and infinity gives 22008.
- **Failed attempts:** none.
- **Cost:** not measured.
- **Test:** `ExtendedProtocolTest`.
