# SQL functions, data-modifying WITH, and other missing syntax

**Problem.** Reports and dbt models written for PostgreSQL or Snowflake failed on a short list of constructs. `reports.sql` has their cases, which PostgreSQL confirms where it has the feature.

**Functions are views.** A new kind of catalog object needs its own log records, owner, transactions and backup. A view has them all, so a function is stored as one, named by its number of parameters, and inlined by the binder.
Its body has no subquery, so it reads no table with anybody's privileges. The costs are no overloading by type and no dependency tracking. Because of the latter, a policy cannot call one:
after a DROP, another role could create it again.

**Data-modifying WITH runs in parts.** A plan has one target table. Several would change scheduling, key checks and reservations. Instead each entry runs as a write of the same transaction, and the coordinator
buffers its RETURNING rows. PostgreSQL hides an entry's changes from the other parts, so a later part that scans a changed table is refused rather than answered differently. The usual forms do not:
moving rows to an archive, and an UPDATE followed by an INSERT of the rest.

**Numbers.** `wharf-bench/scripts/pipelines.sql` with 20 million rows, on a coordinator of 1 GiB and two workers of 2.5 GiB and 8 threads, with a directory store.
The machine was shared, at load averages of 225 and 165, so these single runs show only magnitudes.

| Query | Seconds |
|---|--:|
| `QUALIFY row_number() = 1` | 1.0, 0.78 |
| `last_value IGNORE NULLS` | 1.4, 0.93 |
| `array_agg` over three rows | 9.4, 5.0 |
| `GROUP BY` a primary key | 1.5, 0.87 |
| Median of intervals | 3.0, 2.0 |
| Sum of a function | 0.09, 0.08 |
| `to_number` | 4.0, 4.2 |
| `regexp_matches` | 0.7, 0.65 |
| Data-modifying WITH that moves 200,000 rows (second run only) | 0.45 |

**Open.** `array_agg` over a window builds text and parses it as an array, and each step takes about half of its time.
