# One key made the listings of its prefix fail

- **Found by:** an independent model-run test.
- **Symptom:** with an S3 key that has the byte 0x01, no listing of its prefix could be parsed.
- **Cause:** XML 1.0 cannot represent that character.
- **Fix:** all listings ask for URL-encoded keys, which the SDK decodes.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `S3ObjectStoreTest.listsKeysThatXmlCannotRepresent`.
