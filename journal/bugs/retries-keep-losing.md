# Retries kept failing with 40001

- **Found by:** independent model-run tests of limits and of recorded histories. The last three rows were found by reading the code for the same mistake.
- **Design:** [retry-progress](../retry-progress.md).

| Symptom | Cause | Fix |
|---|---|---|
| The retry of SERIALIZABLE `SELECT; UPDATE` lost again, and some of 50 clients never committed | The SELECT had pinned the snapshot before the UPDATE reserved | The retry first reserves the failed attempt's reads |
| Every attempt to declare a unique key beside inserts lost | `DefinitionRunner` read the whole table without a reservation | It reserves the table in a retry, or if the check is long |
| So did `ERASE ... IN (SELECT ...)` beside writes to the subquery's table | The keys are evaluated outside the deletion's plan | A retry reserves that query |
| A retry lost to an older transaction that had written two tables | A reservation recorded only its last target | It records all |
| An INSERT or ALTER could wait forever beside overlapping reservations | It waited for younger ones too | After three waits it logs an empty reservation |

`SET NOT NULL` reads only the NULLs, so other rows are no conflict. RESTORE, REVERT, REFRESH and the deletions of a table that joins a domain run as writes, whose retries already reserved.

- **Cost:** the retry of a pinned transaction logs one more entry. Writers wait while a unique key is checked on a million rows or more, and then get 40001, as after any ALTER TABLE.
- **Tests:** `RetryProgressTest`, `serializable_retry_does_not_reserve.py` and `unique_key_declaration_never_reserves.py`.
