# Many groups and sparse distinct values

## Problem

`count(DISTINCT customer_id)` cost over 40 times more with ids from a range of 10 billion than with compact ones. Each thread filled a hash table for each group,
although 93% of the values were distinct, and one node merged the tables. A count of 16 million such values failed with 53200 on a 1 GiB coordinator.
Other aggregations of many groups hashed, copied and compared strings that had arrived as dictionary codes.

## Method

One coordinator (1 GiB) and two workers (2.25 GiB, four threads each), with the result cache off. The figures are CPU-ms of all three processes for
one query in a closed loop, after compilation had settled: the range of three runs that alternated between the builds. Both builds gave equal answers.
**The machine had a load average of 70 to 180 on 32 cores**, which makes each cache miss dearer, and identical runs differed by up to 30%.
The old build is 5668b46d. The new one also has other changes of the same day, which do not alter these plans.

| Query | Rows scanned | Before | After | Main cause |
|---|--:|--:|--:|---|
| D7 with sparse ids, a quarter of the rows | 16M | 2,725-2,845 | 300-360 | Lists, and the split by range |
| D7 with compact ids | 16M | 53-67 | 58-60 | Unchanged path |
| The same count of 2,000 sparse values, half of the rows | 16M | 254-300 | 181-204 | Lists |
| Sparse ids in 500 groups | 16M | 628-697 | 281-293 | Lists |
| D6: 1.7M groups, then the top 20 | 16M | 171-190 | 138-161 | Packed runs, narrow sums |
| 3.7M sparse integer groups | 4M | 316-362 | 230-299 | The same |
| 1M dense integer groups | 16M | 1,325-1,545 | 960-990 | Unhashed groups, narrow sums |
| 97,000 groups of an integer and two dictionaries | 16M | 655-720 | 348-363 | The same, and codes |
| 1.9M groups of a plain string and a dictionary | 2M | 414-468 | 293-347 | Codes, packed runs |
| `lag` in 200 partitions of two dictionaries | 2M | 637-773 | 296-306 | Codes, sorted by rank |
| `lag` in 660,000 integer partitions | 2M | 246-254 | 257-280 | No gain, perhaps a small loss |
| `top_products` of `retail`, one year | 5.8M | 163-172 | 128-143 | Codes |
| `buyers_by_segment`, one year | 5.8M | 434-520 | 264-376 | One pass over the join |
| `affected_users` of `observability`, one week | 5M | 137-170 | 124-148 | Within the noise |

The causes come from profiles. The changes were not switched off one by one.

## Distinct counts

A set is now a bitset and a plain list, which is deduplicated when it has grown four to eight times. A list of over 32,768 values is first partitioned by hash.
The planner splits sparse values into 61 to 1,021 sets for each group on any cluster, so that all threads merge them and they can spill.
It takes a remainder by a prime, since ids with a machine number agree in whole bit fields. A value is sent in the bytes that its range needs.

| Deduplication in one thread, ns for each value | 1,024 values | 30,000 | 4 million |
|---|--:|--:|--:|
| A sparse hash table, 7% repeated | 7.5 | 13.3 | 10.3 |
| **A bitset of hashes first**, 7% repeated | 5.6 | 6.6 | 8.5 |
| The table, 75% repeated | 6.1 | 8.5 | 11.4 |
| The bitset first, 75% repeated | 8.2 | 10.5 | 13.2 |

Wrong guess: that a table in the L2 cache would take 3 ns. It was 41% of the query's samples. The bitset and skipping the last compaction of a
partial list with few repetitions took that to 16%. What remains is mostly allocation and the copies of the exchange.

## Dictionary codes

`ColumnBuilder` can keep codes while its rows share one dictionary, and merges small dictionaries into one of up to 1,024 entries. Otherwise it
returns to strings. Group tables, sorts, windows and exchange pages use it, so no operator needs a second form. Cached states do not, because a dictionary
holds the values of other rows, which a purge must not leave behind.

A dictionary for each query was not built. It needs a lock, cannot spill, and must be chosen before a column's cardinality is known.
Neither was a table of keys packed into words: verifying integer keys column by column was at most 5% of any profile.

## Many groups

- Reading deferred rows back was a fifth of the time, since a slice of 48 rows missed the cache four times in each column. A run now packs its
  integers and codes into bit fields of one array, and is three times as long.
- A sum takes 9 bytes for each group instead of 24. High words are allocated by the first overflow.
- While the array of dense codes has every group, new groups are appended without hashing.
- Large tables are probed in rounds, without branches. Its own gain was not established: the probe stayed at 13 to 15% of the samples.

**The goal of 10 to 22 ns for each row, and 4 with dense codes, is missed:** these runs took 58 to 75 ns for sparse groups and 22 for 97,000 dense ones,
scan and exchange included. Each thread still has its own accumulators, each in its own array, so a dense row misses the cache once for each of them.
The next steps are one array for all accumulators, and dividing dense codes among the threads.
