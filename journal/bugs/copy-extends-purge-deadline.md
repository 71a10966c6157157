# A copy of a member was purged later than its source

**Found by** the project's own list of limits.

**Symptom.** A table that joined as a copy of a member with `purge_deadline_days = 3` kept erased rows for 30 days.

**Cause.** Only a rebuild passed the option on.

**Fix.** `CopiedKeys` also records the shortest deadline of the sources, which the join applies unless the table declares one.

**Cost.** Such a copy's history ends sooner after an ERASE or a DELETE.

**Test.** `KeyCopyTest.copyInheritsShorterDeadline`.
