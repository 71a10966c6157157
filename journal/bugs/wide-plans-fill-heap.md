# Short statements with large plans ended the coordinator

**Found by** stress tests of what [the heap budget](../heap-budget.md) did not count, after a histogram of `bench overload` had shown 140,000 fields in running plans.

**Symptom.** On 1 GiB, with a table of 1,600 columns, each of these ended the coordinator: 200 sessions with a UNION ALL of 45 scans, which has 824 characters; 100 with a join of 50;
100 with `SELECT count(*)` from a view of 512 scans; and one statement with 9,000 scans. So did 100 sessions with an IN list of 50 calls of `repeat('x', 3000000)`.

**Cause.** A plan's memory was taken to follow the text of the statement and its views. But a table's name stands for all of its columns until they are pruned, and folding makes constants of any size.

**Fix.** Whatever binding or folding expands is charged. Each variable counts as 6 characters of a view, and each column of a FROM entry or join as one, so such statements wait for the plan memory of views.
So do the copies of small WITH queries, the rows of grouping sets, and the operands that `NULLIF` and the like repeat. Of these three, only a CUBE of 12 keys with 1,000 sums was shown to end the coordinator.
A folded value is charged to the statement, less its operands, so that a chain of concatenations counts once.

**Failed attempt.** A refusal inside the evaluator became a `Fail` expression, like any error of folding. Planning went on, and the statements outlasted a timeout of 15 s by a minute.

**Cost.** A statement of more than about 1,100 columns is bound again with a larger allowance. One of more than 1.5 million for each GiB of heap fails with 53200. The weights are estimates from object sizes.

**Test.** `wide_plans_crash_coordinator.py`.
