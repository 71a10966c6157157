# Inline files hid a lost end of the log

**Found by** a model-run review of the project's own list of limits.

**Symptom.** `verify` and `restore --erasures-from` missed lost entries if those held only deletions and small writes.

**Cause.** Their evidence was the sequences in object names, and such commits write no object.

**Fix.** The leader raises `gc/tail` to its newest sequence each second, and every coordinator does so when it stops. Both commands compare it with the log.

**Left.** The entries of the last second before a crash. Covering them would put a second write into every commit.

**Cost.** One GET and one conditional PUT in each second with a commit, outside the commit's path.

**Test.** `LostTailMaintenanceTest.verifyAndRestoreNoticeLossOfSmallWrites`.
