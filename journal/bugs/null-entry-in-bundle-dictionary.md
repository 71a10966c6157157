# A filter on `jsonb` failed on a bundle with NULLs

- **Found by:** [the combination test](../combination-test.md), in its first 100 seeds.
- **Symptom:** `WHERE j IN (...)` failed with XX000 in about half of the runs, depending on which small files shared a worker.
- **Cause:** a bundle's dictionary has an empty entry for the NULL rows. `SegmentFilter` evaluates the predicate on all entries, and the `jsonb` kernels
  trust their input. They read past the data if the empty entry was the last. No row has that entry's result, so no wrong answer was seen.
- **Fix:** `SegmentFilter` passes the empty entries of JSON and nested types as NULL.
- **Rejected:** omitting the entry in `DictionaryMerger`. A dictionary cannot be empty, so a column of only NULLs would still need it.
- **Failed attempt:** the first reproduction had few values. Such a dictionary is sorted, which puts the empty entry first.
- **Test:** `combination/null-in-bundle-dictionary.txt`.
