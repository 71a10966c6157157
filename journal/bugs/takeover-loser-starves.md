# The loser of a takeover kept competing for the lease

**Found by:** an independent model-run test of the core under load.

**Symptom:** After the committer died, one survivor's commits hung for as long as the other's clients wrote.

**Cause:** A submission that takes the lease looped until it won a slot, and the gap check made each attempt slower than the new
committer's.

**Fix:** After another node's entry, the submission returns to its sender, which forwards it. Repeated attempts share one gap check for 2 s.

**Test:** `ReadBarrierTest.loserOfTheRaceForTheLeaseForwardsToTheWinner`.
