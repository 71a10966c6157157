# A replaced coordinator released the cluster's reservations

- **Found by:** an independent model-run test of recorded histories.
- **Symptom:** while a replaced coordinator still ran, every reservation ended after 2.5 s, and a long MERGE got 40001.
- **Cause:** renewals go only to the listed coordinators, but every process that follows the log expired the reservations that it had not heard of.
- **Fix:** `PredicateLockManager` counts the time without a renewal only while its incarnation is admitted. It costs nothing.
- **Test:** `replaced_coordinator_releases_reservations.py`.
