# VACUUM listed the same originals again for each erased table

**Found by** the history checker on 100 workers, in a warehouse that had dropped a table of 4,000 adopted files in 365 directories.

**Symptom.** VACUUMs took 70 to 180 s under that load, and the checker's clients gave up after 30 s. On the idle cluster, one took over 30 s.

**Cause.** Every table with a purge waits for a dropped table's originals, and rebuilds had left 44 such tables. Each listed all directories, one after another, at 0.1 s each.

**Fix.** One pass over the tables looks for each original once (`AbsenceCheck`), and lists 32 directories at a time. An idle VACUUM then took 6.3, 5.8 and 7.0 s, and 2.7 s after `FORGET FILES`.

**Not changed.** Each table's background check still lists for itself, with backoff.

**Test.** `AbsenceCheckTest` covers the shared check, but not that `Purger` uses only one.
