# FETCH ignored a later statement_timeout

- **Found by:** two independent model-run tests of cursors.
- **Symptom:** after `DECLARE`, a new timeout never fired, and a lifted one still ended the cursor with 57014.
- **Cause:** a suspended query keeps its `Cancellation`, and a fetch reset only the start time.
- **Fix:** each fetch also takes the session's current timeout. So does a further Execute of a portal.
- **Cost:** none.
- **Test:** `SessionTest.fetchHasTimeoutThatIsSetAfterItsDeclaration`.
