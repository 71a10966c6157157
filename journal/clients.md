# PostgreSQL's client features on Wharf's model

BI tools and dbt failed on catalog queries, `DECLARE`, `COMMENT`, `PRIMARY KEY` and `CREATE INDEX`.

| Subject | Chosen | Rejected, without being built |
|---|---|---|
| Comments | A change beside owners and grants, which already follow an object through renaming, dropping and checkpoints. | Table properties. They raise the schema version, so each dbt run with `persist_docs` would conflict with every concurrent write of the table. Schemas have no properties. |
| `WITH HOLD` | The query keeps streaming after the commit. | Materializing at the commit, as PostgreSQL does. psqlODBC declares every cursor `WITH HOLD`, so a preview of a large table would copy all of it to a coordinator's disk. For the same reason there is no `SCROLL`. |
| Indexes | Names over `unique_key` and `index_columns`. Options without a declared index get generated names, so old tables need no migration. | Accepting a second unique key, or a foreign key, as documentation only. A client would trust it. |

## What the real tools found

- Npgsql joins `pg_type.typreceive` to `pg_proc.oid`, and ADBC reads the same column as a function's name. `CatalogColumns` lets it be both.
  The first `regprocout` cast its argument to text, which called it again until the nesting limit.
- We first returned `pg_index.indkey` as text with spaces. psqlODBC converts it by its type OID, and reported 8,243 rows
  for an index of two columns. It is now sent as `int2vector`.
- ADBC 0.11 lists a table's columns in the order in which its join returns them, which in Wharf is by type. We left that.
- Superset 4.1 shows no primary key. We took that for a fault of the catalog, but Superset converts the list of columns to `None` itself.

## Binary COPY FROM

5 million rows took 13.7 s (13.7 to 13.9), and 1.7 s as CSV. Each field allocated a column builder and a string, and each byte
passed through a synchronized stream. With reused buffers it takes 8.2 s (8.2 to 8.4); the two builds ran one after the other, three times each.
The rows are still converted to text on one thread. Decoding them straight into columns was not tried.

## Transfer speed

| Milliseconds | 10,000 rows | 5,000,000 rows |
|---|---|---|
| SELECT with a fetch size of 10,000 | 18 | 3,296 |
| A cursor, `FETCH 10000` | 16 | 3,228 |
| A cursor, `FETCH 100` | 45 | 15,349 |
| COPY TO STDOUT, binary / CSV | 10 / 14 | 1,568 / 2,263 |
| COPY FROM STDIN, binary / CSV | 35 / 24 | 8,184 / 1,642 |
| DuckDB: a streamed SELECT | 10 | 4,454 |
| DuckDB: COPY to / from a CSV file | 6 / 22 | 519 / 592 |

One thread converts a binary COPY FROM to text, so CSV is faster for a large load. The figures are medians of 3 runs after a warm-up,
through JDBC, on a table of a `bigint`, a short text, a `numeric(12,2)`, a float and a date. The client, one coordinator and one worker shared
8 cores of an AMD EPYC. DuckDB ran in the client's process, with 8 threads.

Outside the tests, dbt-postgres 1.11.0rc1 built the tests' dbt project twice, and ran `dbt docs generate`. The tests use a small adapter of their own, because conda-forge has no dbt-postgres.
