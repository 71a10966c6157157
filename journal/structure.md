# Packages, the protocol module and the cache registry

Several bugs had one cause: a feature added a cache, a record component or a variant, and a list elsewhere did not get it. Each
rule below makes such an omission fail the compiler, `ArchitectureTest` or `ChangeEncodingTest`.

## Package cycles

| Cycle | Resolution |
|---|---|
| Twelve packages of `wharf-exec` | `pipeline` held both what operators use and what uses them. It became `morsel`, `pipeline`, `operator` and `compiler` |
| `sql.expression`, `sql.function`, `sql.plan` | A subquery is an expression that contains a plan, so expressions joined `plan`. Overload resolution moved to `resolution` |
| `table`, `table.format`, `table.access` | The logged values moved to `table.model`, below their codecs |
| `storage`, `storage.parquet` | File descriptors, which read footers, moved to `storage.file` |
| `type`, `vector` | Orderings of vectors moved to `vector`, and statistics and domains to `statistics` |

## Caches

Purges, dropped tables and memory pressure each had a list of caches. Uniting them in `CacheRegistry` showed five omissions: a
purge missed decoded key sets and expired task replies, a drop missed file descriptors, and memory pressure missed small files and
packed join tables. The partial results of dashboards, rollups, file descriptors and past snapshots keep their limits under
pressure, on the unmeasured assumption that their misses take more heap than they free.

Most caches hold only ids or counters. An annotation that exempts each of them from the registry would have touched 26 classes,
so `ArchitectureTest` lists them instead. It sees only Caffeine caches, not plain maps.

## Default branches

A `default` on a sealed type remains where it throws, or where it matches a few forms of the syntax tree or of packed columns.
All others list their variants.

## The archive

DuckDB's driver only wrote the demo's Parquet files. Wharf's own writer could have replaced it, but the benchmark would then depend
on the engine that it checks. The demo streams its rows with `COPY FROM STDIN` instead, and the archive has 61 MB instead of 139.
