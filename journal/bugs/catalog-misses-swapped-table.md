# The Iceberg catalog missed a table during its replacement

- **Found by:** an independent model-run test of the clients and connectors.
- **Symptom:** a load beside a transaction that dropped a table and renamed its successor got `NoSuchTableException`, although every snapshot had that name.
- **Cause:** the name was resolved in one snapshot, and the table was published from a later one.
- **Fix:** if the table has been dropped meanwhile, the request starts again on a fresh snapshot, including its check of privileges.
- **Cost:** none for other requests.
- **Test:** `RevokedPublicationTest.loadFindsSuccessorOfTableThatIsDroppedWhileItWaits`.
