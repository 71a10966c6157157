# The partial-result cache

## Problem

A dashboard query aggregates 4 to 16 million rows of files that hardly change, and costs 11 to 43 ms of
worker CPU time even with every column cached. But a privacy delete gives about 100 of 365 files a new
version twice a second, so a cache keyed by file version would lose a quarter of its entries each time.

## Design

- **An entry is one file's partial states**, keyed by the file and the pipeline: the plan, the time
  zone, the ids of its join tables, and only those conjuncts that the file's statistics do not prove.
  So all date ranges share the entries of the files that they cover.
- **The version is in the value, not in the key.** A later version replaces the entry, so deletes leave
  no garbage. An earlier snapshot scans the file, and leaves the entry alone.
- **Updates.** The newly deleted positions run through the same operators. If none survives, the entry
  is valid as it is, for any function. Otherwise counts and exact sums are subtracted. Other functions,
  keys with several forms (0 and -0), and deletes of over an eighth of the file are recomputed, for the
  whole file: entries by row group would multiply the lookups and merges of every hit.
- **Hidden state.** Each group also has its row count, which drops emptied groups. A sum is stored as an
  average, whose count tells when the sum becomes NULL.
- **The difference of two deleted sets needs no history.** It comes from the inline bitmaps and the vectors
  that differ. A replaced vector is taken only from the cache, because the store may have collected it.
  One merged bitmap for each version was rejected unbuilt: it would be garbage within a second.
- **Admission.** A pipeline gets entries from its second use on, so parameters that never repeat (D7, A1)
  cost one key. An entry may have 2 bytes for each row of its file, and beyond 64 groups needs 4 rows a
  group, which excludes D6. These thresholds are reasoned, not tuned.
- **Join tables** of replicated scans are cached whether or not `wharf.result_cache` is on. A pipeline
  with a join uses entries only once its tables are cached, which keeps the lookup synchronous.
- **Memory.** Entries and join tables share a tenth of the cache budget, so they never evict a column.
  Entries under construction are not charged to the query; each driver's is bounded by a few megabytes.

## Measurements

`standard` scale, 2 workers, 1 coordinator, JDBC, closed loop. **The machine was overloaded (load average
34 to 100 on 32 cores)**, so CPU time is reported, and even that varied by about 25%. With the cache on, 2 deletes
and 2 updates a second were running. Worker CPU milliseconds a query, including about 2 of fixed costs:

|cache|D1|D2|D3|A2|D6|D7|A1|dashboard mix|
|---|--:|--:|--:|--:|--:|--:|--:|--:|
|off|11 to 17|31 to 37|41 to 52|1,050 to 1,320|18 to 22|51 to 58|370 to 380|20|
|on|1.3 to 3.2|4.4 to 7.7|5.0 to 6.4|14 to 19|18|60|444|8 to 10|

D6, D7 and A1 are single runs with the cache on; they do not use it, and their differences are within the noise.
With 32 connections on 16 busy cores, the mix ran at 550 to 950 queries/s with the cache on, and at 290 to 450
with it off. The coordinator adds 5 to 7 ms a query, so 16 free cores would serve about 1,000.
D6 and D7, 15% of the queries, then take over half of all CPU time.

The cached join table alone took A2 from 1,516 to 1,071 ms of CPU time, and D3 from 96 to 50, in one run
each. The first process was less warm, so these overstate the gain.

## What failed

The first admission rule counted accepted minus rejected files for each pipeline, and did not remember
which file was rejected. One small file with many groups was then rebuilt by every query, until the count
was negative and the pipeline admitted nothing. Rejections are now entries too, and are weighted by rows.
