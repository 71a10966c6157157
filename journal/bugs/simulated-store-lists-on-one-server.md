# No VACUUM finished in 30 s on a simulated store of 48 servers

**Found by** the history checker on 300 workers.

**Symptom.** Every VACUUM exceeded the client's timeout, and the first store server's core was saturated.

**Cause.** Mostly the simulator. Every node sent its listings to the first server, which asked the other 47 one after another, and a batch deletion did the same.
The engine lists little: 9 to 13 times for a VACUUM that completes no purge, and about 200 times in the first 75 s of the history checker.

**Fix.** A server asks all shards concurrently, and nodes spread their listings over the servers by prefix. With 48 servers in one process, an empty listing
takes 38 ms instead of 106, of which 20 are the simulated latency.

**What remains.** Before the fix, on an overloaded machine, two VACUUMs beside the history checker took 26 and 29 s, while all listings of that run took 32 s on all threads together.
A VACUUM that completes purges is a long sequence of steps, and rewrites each expired log entry. The checker has not run on 48 machines since.

**Failed attempts.** None. **Cost.** None.

**Test.** `ShardedStoreTest`.
