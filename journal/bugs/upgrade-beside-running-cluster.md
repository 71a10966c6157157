# An old cluster kept serving a store that had been upgraded

**Found by** an independent model-run test of the operator's tools.

**Symptom.** The new release acknowledged an ERASE, and the old coordinators went on returning the row.

**Cause.** They take an entry that they refuse for an outage, and answer from each other's reports. The new release did not look for them.

**Fix.** Before it converts a store, a coordinator reads the greeting at each logged address, and refuses to start if an earlier release answers. The protocol version is now 4, so that the greeting tells.

**Left.** An old coordinator that is paused or unreachable during that check is not noticed.

**Cost.** Up to 4 s for each silent address, once.

**Test.** `UpgradeTest.refusesStoreWhoseCommitterStillRunsEarlierRelease`.
