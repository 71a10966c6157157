# A coordinator that had fallen behind read the missed entries many times

- **Found by:** the 30-minute `LongHistoryTest` at c2cd8b89, on an overloaded machine. The first fresh read ended 5.7 s after a partition of 40 s, against P7's 5 s.
- **Cause:** a purge or a collection removes the missed entries from the peer's memory, so they come from the store. Every probe read them there, and so did every heartbeat: five more each second,
  and up to 50 that the partition had delayed. Each fetched the same groups of 64. The last 63 entries or fewer, and the first 8, took one round trip each.
- **Wrong guess:** a probe that hangs on a connection from before the heal. The test's proxies resume every connection at once, and reads that began after the heal ended together with the older ones.
  `ReadBarrier` is unchanged.
- **Fix:** one thread at a time reads groups, and one heartbeat at a time reads from the store. No reader waits for another, so a stalled request blocks nobody. Groups shrink from 64 to 8 entries,
  and a reader that knows its target starts them after one entry.
- **Failed attempts:** the limit on groups alone left 1,418 of the test's 3,078 reads for 300 entries, since each heartbeat went on with single ones. The smaller groups then made `SimulationTest` fail at seed 397:
  a failed group did not throw the `IOException` of a failed single read. It does now.
- **Measured:** two coordinators and two workers on 4 shared cores, under `bench history --rate 20`, with repeated partitions of 40 s, in one run each. The first fresh read ended 7.5, 5.0 and 5.9 s after the heal.
  With the fix, except the early start of groups, it took 4.8, 3.1, 1.7 and 2.8 s. Later reads took about 1.2 s in both runs.
  With the whole fix, at a load average near 100, it took 4.0, 4.9, 4.7 and 2.8 s. The checker reported no violation of P7 in any of the three. It failed the last because no VACUUM succeeded:
  each overlapped a partition, and was refused or exceeded its client's timeout of 30 s.
- **Cost:** a probe that finds 8 new entries makes four more reads.
- **Not fixed:** the same run's other report, a read that waited over 8 s while the nodes warmed up after a kill of all of them. Fresh reads that began later ended first, so it did not wait for the log.
  That fits the admission queue, which puts a query that has run for a second behind newer ones, but the logs do not show it.
- **Tests:** `CatchUpTest`, and `CommitLogTest` for the groups.
