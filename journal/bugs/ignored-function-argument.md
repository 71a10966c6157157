# GROUP BY did not check an argument that a function ignores

- **Found by:** a model-run [differential test](../privacy-test.md).
- **Symptom:** `SELECT take_first(a, b) ... GROUP BY a` ran, and an aggregate of such a call could belong to the wrong query.
- **Cause:** inlining removed the argument before those checks.
- **Fix:** it remains in a branch that is never taken, which the optimizer removes.
- **Failed attempts:** none.
- **Cost:** none known.
- **Test:** `binding.sql`, "GROUP BY checks and matches an argument that a function ignores".
