# Upserts and drivers' batches

## Problem

The JDBC sinks of CDC pipelines send `INSERT ... ON CONFLICT`, which Wharf refused, in batches. Each execution of a batch was a statement of its own, with
a plan, a lookup and a file, so a batch ran at 100 to 600 rows a second. The target was 20,000 upserts a second, from batches of 500 on four connections.

## ON CONFLICT

It is bound as a MERGE on the unique key, after a window has reduced each key to one proposed row. That makes the usual second lookup of the unique key unnecessary.

The first version ranked the rows before the erase guard saw them. With `DO NOTHING`, a row of an erased customer then displaced a valid row with the same key, and both were lost.
A review found it. Rows with a tombstone now rank last.

Connectors expect concurrent upserts of one key to succeed, because PostgreSQL makes them wait.

| Option | Verdict |
|---|---|
| Return 40001, as for a MERGE | Connectors and ORMs treat it as a failure |
| Reserve the keys of every upsert | Not built. It adds a log write to each statement, and reservations whose key ranges overlap queue behind each other, which would serialize connections with interleaved keys |
| Run the transaction again after a conflict, and require equal row counts | Chosen. It costs nothing without a conflict |
| Reserve only if the result depends on the existing rows | Chosen too, for single statements with `DO NOTHING`, `WHERE` or `RETURNING`. A second run of those would often have another result |

At first the repetition became available only once an upsert had returned. A batch with several rounds could have a conflict before that, and 3 of 100 failed.

## Batches

| Option | Verdict |
|---|---|
| Look the rows up, apply the executions in order on the coordinator, and write the results | Not built. It would handle any number of repetitions of a key at once, but repeats the checks of NOT NULL, partitions and erased keys outside the plan |
| Rounds without a repeated key, each an ordinary statement | Chosen. An execution that a later one overwrites is in no round, so the busy keys of a CDC stream cost nothing |
| Map each error to its execution | Not built. A failed set is undone and halved instead, so the error is that of a real single statement |

pgjdbc parses the statement again in the middle of a batch whenever a NULL changes a parameter's type, and each `numeric` has its own scale. So a batch is identified by its text,
and its messages are held and processed afterward, which keeps a Parse that follows an error from taking effect.

pgjdbc also sends Sync after about 250 executions, whatever the batch size. Each set writes a file for each partition, so on a partitioned table that was the bottleneck.
Inside a transaction block, upserts that are proven to write one valid row each are therefore answered at once, and run together before the next statement.
The cost is that a concurrent change or a lack of resources is then reported by that next statement.

We expected the lookup of the old rows to dominate. The workers took under a third of the CPU time, and the optimizer's validation of the parameters' constants took a fifth of a coordinator's.
Comparing only their types cut that from 19% to 4% of its samples.

## Measurements

All ran on 2 coordinators and 2 workers with a directory store, on 18 cores of a 32-core machine whose load was 80 to 210. They are therefore noisy, and probably low.

An unpartitioned table of 20 million rows and 4 columns, with heaps of 1 GiB, four connections, and a commit after each batch of 500. The builds alternated, with runs of 3 s and 5 s. Only the row counts were checked.

| Rows a second | c25ce429 | With batches |
|---|---|---|
| UPDATE by key | 153, 216, 245 | 17,078, 17,769, 28,166 |
| INSERT | 110, 91, 126 | 27,329, 29,407, 41,245 |
| DELETE by key | 426, 585, 605 | 32,853, 33,141, 40,376 |
| Upsert, uniform keys | Refused | 26,505, 23,637, 37,663 |
| Upsert, log-uniform keys | Refused | 28,998, 29,662, 39,460 |
| Upsert that adds to a counter, uniform keys | Refused | 22,480, 20,837, 30,387 |
| The same, log-uniform keys | Refused | 5,085, 5,302, 5,025 |

The last row needs about 11 rounds for each set. The first option of the table above would fix it.

`bin/wharf bench upserts --rows 20000000 --files 365 --duration 15` has 17 columns and a partition for each day. These are single runs, with every answer checked.

| Build | Days | Upserts a second, beside dashboards and alone | Dashboard p99 in ms, without and with upserts |
|---|--:|---|---|
| A set for each Sync | 7 | 11,162 and 11,980 | 23 and 47 |
| The same, with an erase key (10 s) | 7 | 12,499 and 10,696 | 17 and 52 |
| The same, without (10 s) | 365 | 2,072 and 1,575 | 22 and 167 |
| A set for each transaction | 7 | 21,033 and 21,874 | 19 and 36 |
| The same, with materialized views in place of the rollup cache, at a load of 230 | 7 | 18,426 and 18,412 | 27 and 58 |
| The same, with an erase key | 7 | 13,934 and 14,837 | 29 and 70 |
| The same, without, in batches of 5,000 (10 s) | 365 | 8,680 and 9,710 | 24 and 279 |

The runs with a set for each Sync also received a notice for each upsert, and had a higher load, so not all of the difference is the change's.
A batch that is spread over hundreds of partitions still writes a file for each. Larger batches amortize that.
The target of a dashboard p99 within 1.5 times the unloaded one was missed in every run here, where the upserts and the dashboards competed for busy cores.

## What the narrower second run costs

An UPDATE, DELETE or MERGE now [ends the redo log](bugs/upsert-hides-conflict-of-update.md). Four psycopg connections on two coordinators each committed 15 transactions of 100 upserts
on a table of 20,000 rows, with uniform keys, and retried after 40001. These are single runs on a loaded machine.

| Conflicts that the clients got, for 60 commits | f031c429 | Now |
|---|--:|--:|
| Each connection has its own keys, and 5 deletes precede the upserts | 0 | 0 |
| Shared keys, only upserts | 0 | 0 |
| Shared keys, and 5 deletes precede the upserts | 1 | 31 |

A sink that sends each key through one task, as the guide advises, loses nothing until another writer changes its rows.
