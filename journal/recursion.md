# Recursive queries and analysts' functions

**The coordinator iterates.** A stage for each iteration would cost a round of tasks on every worker, and hierarchies and
calendars have many iterations of few rows. The parts of the recursive term that do not read the working table run on the
workers once, and their rows stay in the coordinator's memory. A graph that does not fit there cannot be traversed.

**Joins build on the invariant side.** The estimator gives the working table 10^12 rows, so it is the probe side, and the
hash table serves all iterations. An iteration then costs its own rows and not the table's.

**The working table is a free variable** of each plan above it. The optimizer already refuses to share or hoist a correlated
plan, so it needs no rule about recursion. The recursion itself is always a shared WITH query, which keeps filters and limits out of it.

**100,000 iterations are the limit.** A shared query is complete before its readers start, so PostgreSQL's idiom of an endless
recursion under a `LIMIT` would never end.

**`approx_percentile` uses the t-digest library**, as Trino uses that algorithm. A digest takes about 56 KB, so a group keeps
its values until it has 512.

**`TABLESAMPLE SYSTEM` samples rows.** Files hold about a million rows, so a sample of files would be empty or the whole of most tables.
