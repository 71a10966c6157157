# A write without a reservation lost conflicts while it waited for view deltas

- **Found by:** `HistoryTest` on an overloaded machine.
- **Symptom:** none of 12 full-table UPDATEs succeeded. Those that were logged had waited 5 to 7 s for their deltas.
- **Cause:** a write of 4,096 rows or more waited for its deltas before its commit, even if nothing protected its reads.
- **Fix:** a write that has reads and no reservation stops waiting once another commit has changed its table's rows. On a quiet table it still waits.
- **Cost:** queries may scan the changed partitions until the deltas of such a write arrive.
- **Tests:** `ViewLimitsTest.writeWithoutReservationStopsWaitingBesideAnotherWriter`.
