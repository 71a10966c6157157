# After an upgrade, readers took the log for shorter than it was

**Found by** an independent model-run test of the operator's tools.

**Symptom.** `restore --erasures-from` brought back a customer who was erased after the upgrade, and `verify` missed a damaged file. Both exited with 0. A gap after the upgrade went unnoticed at a start.

**Cause.** A reader of many entries probes slots ahead. It did so under the flat names before it had applied the entry that changes them, and took the absent name for the log's end.

**Fix.** An absent slot counts only under the names that are still in effect: `CommitLog.readUpTo` reads on when they have changed.

**Cost.** One more read for a reader that passes the upgrade.

**Test.** `FormatUpgradeTest.openingReadsPastTheUpgradeOfALongLog`.
