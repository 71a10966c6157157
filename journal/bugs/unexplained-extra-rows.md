# A fault run ended with 333 unexplained rows (closed without a diagnosis)

**Found by** the history checker, in [run 9](../history-checker.md) at commit 7475313.

**Symptom.** The oracle rejected the last two of 50,180 answers: the row count by 333, and the last day's rows by 102. It accepted the other 364 days.

**Cause.** Probably the oracle's search. One state of the table cannot give both differences, and the same symptom was reproduced on serial DuckDB in three of three seeds. That does not prove what happened in run 9.

**Fix.** The search can retract a guess. Nothing in Wharf was changed.

**Why it is closed.** The run's record was lost, so no further analysis is possible. The symptom did not recur in run 11, with 58,242 checked answers, or in run 12.

**Test.** `OracleTest`.
