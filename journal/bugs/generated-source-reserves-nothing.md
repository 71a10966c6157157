# A large MERGE from an array, VALUES or a past version reserved nothing

- **Found by:** an independent model-run test of histories.
- **Symptom:** a one-row DELETE made a MERGE of 50,000 rows fail with 40001, instead of waiting for it.
- **Cause:** `Reservations.isLong` counted only the scans of current table versions.
- **Fix:** the planner also estimates the rows of VALUES, series and past versions. They count if the statement joins them to a user's table.
- **Failed attempts:** none.
- **Cost:** such statements log a reservation, and compute their keys twice. A series whose bounds are not constants counts as 1,000 rows; its retry reserves.
- **Test:** `WaitingWritersTest.mergeReservesTheRowsOfAnyLargeSource`.
