# The fixed cost of a short query

A short query used 6 to 15 ms of CPU time outside its operators. The goal was 2 ms. It is now about 3.8 ms on the coordinator and 2 ms on
three workers, so the goal was missed. The profile is flat, and consists of code that runs once for each query.

All figures come from the tuning half of `bench-bi` with 10 million rows, replayed one query at a time without the result cache. The
machine was shared, at a load average of 20 to 200, so the variants alternated three times.

## A direct codec

`ComponentCodecs` encodes the components of records in order, and replaces Jackson Smile. Six short templates took:

| Alternation | Median before, ms | After | CPU before, ms | After |
|---|---|---|---|---|
| 1 | 17.3 | 15.0 | 15.4 | 13.1 |
| 2 | 10.8 | 9.9 | 9.5 | 9.1 |
| 3 | 9.2 | 8.8 | 8.8 | 8.4 |

## No cache of bound plans

Parsing, binding and planning are 14% of the coordinator's samples, or about 1 ms. Binding is 0.4 ms of that. The dashboards send literals, so a
cache would also have to parameterize them, and the optimizer needs their values. That does not repay revalidating catalog reads and privileges.

## One process for a short query

A prototype ran scans in the coordinator's own fragment, with no task on a worker. The table gives the mean of the templates' medians in
milliseconds, as the range of three alternations. "Heavy" is their instances with the longest time range.

| Scans on the coordinator | 2 workers | 2 workers, heavy | 12 workers | 12 workers, heavy |
|---|---|---|---|---|
| None | 11.8 to 14.7 | 24 to 32 | 9.4 to 14.7 | 24 to 39 |
| Those of up to 1 million rows | 7.4 to 9.6 | | 6.1 to 7.3 | |
| All | 7.5 to 8.1 | 22 to 31 | 5.8 to 6.2 | 14 to 19 |

With 2 workers, the CPU time of all nodes fell from 16.7 ms a query to 12.0 and 9.8. With 12, it fell from 25.7 to 20.0 and 10.8. These
include what idle nodes use, and the 12 workers, with heaps of 700 MiB, were still compiling.

So one process lowers the median by 24% to 58%, and this is the largest gain left for short queries. The prototype was not adopted. Its coordinator had a heap of 3 GiB that
cached all columns, and one client. A real one has a small cache, may have no access to the store, and limits the cluster's throughput. The
next step is to place the whole plan on one worker, chosen by its files. Overlapping the stages of distributed plans was not tried.
