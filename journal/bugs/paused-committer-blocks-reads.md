# A paused committer blocked the other coordinator's reads on MinIO

- **Found by:** an independent model-run test of the core, in 1 of 4 pauses under load.
- **Symptom:** no read or commit succeeded on the healthy coordinator until the pause ended.
- **Cause:** every PUT had `Expect: 100-continue`, which puts a round trip between its headers and its body. MinIO locks the name of a conditional PUT before it reads
  the body, and a GET of that log slot waits for the lock.
- **Fix:** a PUT below 64 KiB sends its body at once. A larger one still waits, because a server that refuses it early would reset the connection.
- **Failed attempt:** that change alone. MinIO silently closes the connection after a 412, and racing writers then used up their retries on closed connections of the pool.
  Such a connection is now aborted.
- **Second symptom:** a pause within the transmission of an entry still holds the lock until MinIO gives up, after 30 s. A second test saw no stall in 150 pauses with entries of up to 4 KB, but one within 8 pauses at 200 KB and within 119 at 30 KB.
- **Second fix:** a listing takes no lock, and proves as well as a GET that a slot is absent. Once probes have been unanswered for a second, the read barrier also lists the next slot's name (`CommitLog.probeTailByListing`).
  The first read then takes about a second. **Cost:** fresh reads now rely on consistent listings, as purges already did.
- **Open:** commits still wait for the lock. That slot is the only commit point, and no other writer may skip it, because the paused PUT can still complete.
- **Not tried:** keeping every entry within one write to the socket, by moving larger ones to another object. It adds a round trip to small writes, and a partition can still split that write.
  Accepting the reports of fewer than all coordinators would allow stale reads.
- **Tests:** `S3ResponsesTest.onlyLargePutWaitsForTheServerBeforeItsBody`, `doesNotReuseTheConnectionOfRefusedPut` and `paused_committer_blocks_reads.py`. `paused_committer_blocks_commits.py` is expected to fail.
