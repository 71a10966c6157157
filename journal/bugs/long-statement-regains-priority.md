# A long statement's later tasks competed with dashboards

- **Found by:** a model's reading of the code, after dashboards had slowed during the recovery of a MERGE.
- **Symptom:** not reproduced on a cluster. A task that started over 30 s after the statement's previous one on that worker ran in the short lane, and then without `StoreThrottle`.
- **Cause:** a statement's CPU account expired 30 s after the start of its last task.
- **Fix:** `CpuAccounts` keeps the account of a long statement for 10 minutes after its last use of the CPU. A worker that has restarted still begins a new one.
- **Cost:** a few hundred bytes for each long statement.
- **Test:** `CpuAccountsTest.onlyLongStatementKeepsItsAccountBetweenDistantTasks`.
