# A clock that was briefly ahead ran a pending purge

**Found by** the project's own list of limits, after [an earlier fix](clock-ahead-expires-history.md) had left it.

**Symptom.** Within 30 s of a start with the clock a year ahead, a table with a pending ERASE lost all its history.

**Cause.** Automatic purges compared their deadlines with the clock alone.

**Fix.** The committer logs a step of over 27 hours before a purge acts on it. For an hour after that entry, only what was due before the step runs.
The rewrite waits too, because a correction moves the expiry of a rewritten batch back by the whole error.
A table waits only if all its pending deadlines have passed, so the delay misses none.

**Failed attempt.** An independent model-run test of the first version found three missed deadlines. Its entry had no changes, so the commit service skipped it, and an idle warehouse never purged.
It waited for the end of a step that the clock had undone. And it exempted only deadlines within 12 hours, which a cluster that runs for under an hour between stops then missed.

**Rejected, not built.** Counting a step as a day, as history does, would make a purge weeks late after a real stop. A delay in memory would never end for a cluster that runs for minutes at a time.
Waiting after every step of a series has the same fault, so only the last step counts.

**Cost.** A purge whose deadline passed during a stop runs an hour later. `OPTIMIZE t PURGE` and `VACUUM t` do not wait.

**Left.** A clock that stays ahead for over an hour, goes ahead twice, or lands in the nine days before a deadline leaves the same log as a stop, after which the purge must run.
One batch whose deadline is still ahead also ends the delay for the older batches of its table, so that no rule can make it late.
A clock that was behind passes for a correction, which moves pending deadlines back for good; without that, an ERASE under a clock that was ahead would stay for a year.
A `VACUUM` statement under the wrong clock completes a batch that was already rewritten. `clock_stays_wrong_purges_early.py` is expected to fail in each of these cases.

**Considered later, not built.** An operator's confirmation after each long gap would prevent the early purge, but an unattended warehouse would then miss its deadline after a real stop, which is the stronger promise.

**Why no fix exists on a directory.** After a reboot, a stop of a year and a clock that is a year ahead leave the same bytes on the disks and the same readings of every clock. The first requires the purge, and the second forbids it.
Without a reboot the kernel's uptime could tell them apart, but a virtual machine that was suspended has the same uptime, and would then miss its deadline. Only rewriting the past versions, instead of expiring them, would make an early purge harmless. Neither was built.

**Fixed on S3.** `S3Clock` follows the `Date` headers of the store's responses, at no extra request. If the leader's clock is over 15 minutes ahead of it, purges use the store's time (`PurgeByStoreClockTest`).
A store whose clock is behind leaves only the running time to make a purge due. A directory has no such clock, so the cases above remain there.

**Test.** `PurgeAfterClockStepTest`, `clock_ahead_purges_early.py` and `idle_warehouse_never_purges.py`.
