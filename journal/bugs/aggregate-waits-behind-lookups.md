# A small aggregate waited 3 s behind lookups

**Found by** an independent model-run test of the second erasure fixes.

**Symptom.** While 100 clients saturated two workers with lookups, the same user's `count(*)` of one row took 3.3 s, and selecting that row 0.8 s.

**Cause.** `TaskAdmission` denied a lookup's advance to each fragment with an aggregate or a join, so each lookup that arrived in the next 3 s preceded it.

**Fix.** [That change](../deadline-order.md#the-burst-and-what-stands-in-the-way), whose gain was never measured, was reverted.

**Test.** `manual/aggregate_waits_behind_lookups.py`, whose outcome depends on timing.
