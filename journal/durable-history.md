# A durable query history and audit log

## Problem

Each coordinator kept its last 1,000 statements in memory. At 40 queries/s on two coordinators that is 50 s, and a restart or a purge emptied it.
Nothing recorded who had logged in, granted a privilege or used the CPU.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where are the rows? | Log files on the nodes; objects in a format of their own; hidden tables | Hidden tables. Scans, caches, checkpoints, backups and collection already handle them. |
| How is an audit record atomic with its change? | A second commit; a new kind of change, which the snapshot holds until a flush; an inline file in the same commit | The inline file. A second commit can be lost. A new change needed a codec, a part of each checkpoint, a union in the view and an exactly-once move. |
| Who encodes the rows? | An INSERT plan; `ParquetWriter` on the calling thread | The latter. A plan needs a session, admission and tasks, and would appear in its own history. |
| Which statements are audited? | A list of kinds; all writes except a list | All except DML and COPY, so a new statement is audited unless somebody decides otherwise. |
| What of commands that commit by themselves, such as a purge? | A record afterward; a record first | First, with the outcome `started`. It costs such a command one more commit. |
| How is CPU time collected? | In each task's reply; fetched from the nodes at each flush | Fetched. A statement that hits its timeout sends no reply, and those are the ones that an operator looks for. It also adds nothing to a reply. |
| How are values removed? | From the syntax tree; from the tokens | From the tokens, in the background. A tree needs a printer for every statement. |
| Are error messages kept? | With their quoted parts removed; not at all | Not at all. No rule says which part of a message is a value. |
| Who compacts? | Automatic compaction; a rule of their own | Their own rule, through the same `Compactor`. Automatic compaction takes a partition for idle after 3 s, and so would rewrite after each flush. |
| Where is the retention? | A coordinator option; a stored property | Stored. One coordinator with a wrong file would otherwise delete the audit log. It is a property of the query history even for the audit log, whose new definition would abort every open DDL transaction. |

## What we missed at first

- Removing literals is not enough. `WHERE name = "Ann"` and `WHERE name = Ann` are identifiers to the lexer. A statement that does not bind now keeps only the names that its tables have.
- So is the value in `ALTER ROLE r SET app.customer = Smith`, although that statement binds. A review found it.
- An unknown login name can be a password that was typed into the wrong field, so it is not stored.
- The text that monitoring shows for `CREATE USER ... PASSWORD` omits the other options. The audit log must show `SUPERUSER`, so it uses the tokens instead.
- A write in a transaction block was stored as `finished` even if it was rolled back later. It now waits in the queue for the outcome.
- The scanned row count of one's own statement tells how many rows a view has hidden, so those figures are masked.

## Measurements

The machine was shared, with load averages of 100 and more on 32 cores, so the times are upper bounds.

- 3.5 million synthetic statements of one day (500 users and 2,000 texts, both skewed, with random literals) went through `HistoryWriter` in flushes of 2,000, on an in-process
  cluster with a store in memory and 3 workers of 2 threads. The flushing thread took 10.6 µs of CPU time for each, without the merges. They ended as 15 files of 121 MB, and each id occurred once.
- The top ten users took 1,134, 197, 104 and 122 ms in four runs, with the result cache off. So the first run missed the target of one second. One statement by its id took 132 ms, and a search of all texts 595 ms.
- On 2 coordinators and 2 workers as processes, `pgbench -c 4 -R 400 -T 20` ran a grouped query that a view answered, so that little else hid the cost.
  The CPU time of all four processes for a statement was 2,290, 2,145 and 2,192 µs with `query_history_days = 0`, and 2,408, 2,219 and 2,055 µs with 30, alternating.
  The means differ by 0.8%, but the pairs by -6% to +5%, so this neither shows nor excludes 3%. The 10.6 µs are 0.5% of such a statement. With 0 days, the append to the queue still happens.

## The console

Its searches open a session of the signed-in user and run SQL, so that no second implementation of the privileges exists. They run on request: once a second,
each open page would scan the day's history and add a row to it. The erasures come from the snapshot, and so refresh with the rest of the page.
An error's message stays in memory only, and is dropped if the statement has parameters, because those are promised never to be recorded.
