# `forget-node` unregistered a running node

- **Found by:** an independent model-run test.
- **Symptom:** with a misspelled `--keep-directory`, the command removed the running node's registration. A purge would not have waited for that node once it was down.
- **Cause:** the option disabled the check for a running node, and was never compared with the registrations.
- **Fix:** the command refuses a directory that is not registered at the address.
- **Failed attempts:** none.
- **Cost:** none.
- **Test:** `StoreCommandsTest.forgetNodeRefusesUnregisteredKeptDirectory`.
