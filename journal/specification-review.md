# The review against specifications

Interoperability tests show that Wharf agrees with a few current libraries. They do not show what it does with an older or
defective writer, a newer format version, or a message sequence that those libraries never send. So a model that had not
written the code read it once against the texts below, looking first for wrong answers and lost data.

## What was compared

| Code | Source | Version | Parts read |
|---|---|---|---|
| `storage.parquet`, the statistics in `ScanFilter`, `Domain` and `ColumnBounds`, `ParquetImportSource` | apache/parquet-format | `c71c5ef`, 2026-12-14 | `parquet.thrift`: statistics, column orders, page indexes, encodings, v2 pages, chunks. `LogicalTypes.md`: numeric, temporal and unsupported types |
| | apache/arrow | `4e00e0bd17`, 2027-01-01 | `HasCorrectStatistics`, and the writer's name |
| `wharf-iceberg`, `exec.adopt`, `coordinator.adopt`, `PuffinFiles` | apache/iceberg | `f7ea01160a`, 2026-12-30 | `spec.md`: defaults, evolution, projection, lineage, partitioning, metrics, inheritance, scan planning, delete formats, Parquet types, version 3. `puffin-spec.md`: the vector. `RESTUtil`'s path encoding |
| `server.protocol`, start-up settings, COPY's input | postgres/postgres | `c06fff6daf3`, 2027-01-02 | `protocol.sgml`: message flow and SASL. `statement_timeout`. In the backend: start-up options, negotiation, the end of Execute and of COPY, SCRAM's first message, and `recv` for numeric, date, time, interval and arrays |
| `S3ObjectStore`, `ExportFiles`, `ExternalFiles`, `CommitLog.append` | The S3 service model in boto/botocore | `d5523f5a7`, 2026-12-31 | Conditional puts, ranges, listing, multipart uploads, deletion |

## Found and fixed

Each test failed without its fix.

| Difference | Effect | Fix | Test |
|---|---|---|---|
| parquet-cpp before Arrow 4 (PARQUET-1655), ClickHouse (#83754) and Polars (#29347) computed the bounds of decimals in byte arrays by comparing bytes | Pruning drops matching rows of adopted files | Such bounds are used only from four listed writers | `ForeignFooterTest` |
| Writers have stored a minimum above the maximum, as for unsigned integers (Polars #15323) | The same | Reversed bounds are ignored | `ForeignFooterTest` |
| A reader that ignores a logical type must ignore the column order too. The 12-byte timestamp is one example | The same, for a column read as its physical type | The bounds are ignored | `ForeignFooterTest` |
| An unknown time unit is an unsupported feature, not an error in the file | XX001 for the whole file | 0A000 for that column | `ForeignFooterTest` |
| Spark and Hive write INT96 in UTC. COPY cast it through the session's zone, and ADD FILES did not | Instants shifted by the client's offset | INT96 into `timestamptz` is UTC | `IcebergTest` |
| Impala writes strings without an annotation | COPY stored `\x5a6f...` in a text column | The bytes load as text if they are UTF-8 | `IcebergTest` |
| Spark and Hive stage output inside the table's directory | ADD FILES adopted uncommitted rows | Skipped, like `_temporary` | `IcebergTest` |
| Without field ids, an identity partition's value precedes the name mapping | The import returned the file's stale column | The partition value wins | `IcebergTest` |
| An equality delete reads a missing column as its `initial-default`, even after the column is dropped | Deleted rows came back | Refused with 0A000, like other files that depend on a default | `IcebergTest` |
| S3 answers 412 to the retry of a successful conditional PUT | COPY TO created its object and reported 58P02 | After a retry, equal content counts as the export's own | `S3ResponsesTest` |
| In `options`, PostgreSQL reads `-` as `_`, refuses malformed arguments, and lets other parameters override them | `--default-transaction-read-only=on` was silently dropped | Parsed in the same way | `StartupParametersTest` |
| `statement_timeout` restarts at each fetch, and a cancel request reaches the portal that is running | A slow reader of a cursor got 57014. An older cursor could not be canceled | `StatementResult.resume` | `TransactionTest` |

The Parquet tests use footers built in the test, not files of those writers.

For decimals, a list of defective writers was the alternative. Three independent writers made this mistake, so a list of
trusted ones is safer; it costs only pruning by such columns, and their use as a partition column in ADD FILES. The four
entries are trusted because the search found no such report against their footers, which is weaker than a proof.

## Suspected, and correct

- NaN bounds, absent NULL and NaN counts, signed zeros, deprecated `min` and `max`, INT96 and interval bounds, truncated
  strings, and pages that hold only NaN follow the rules in both directions.
- The commit log decides a 412 by the slot's content, and 409 is retried.
- COPY TO sends one message for each row. COPY FROM reads up to CopyDone after `\.`, so a late CopyFail still aborts it.
- Identity partitions of every type but `interval`, which was not tried, and a table name with a space and a plus sign,
  survive publication. A new test covers them.

## Deliberately left

| Difference | Why |
|---|---|
| Other wrong statistics, such as a maximum that is too low (Polars #7842), still prune rows of adopted files | Only reading every row finds them, which is what COPY does |
| Files with the LZO codec or the ALP encoding cannot be read | ADD FILES decodes every adopted column, so it refuses them. `UnusualParquetTest` checks LZO; ALP was not run |
| Spark's hybrid calendar for dates before 1582 is not converted | It is outside the format |
| Stored row ids of an imported v3 file can collide with Wharf's for other engines | Documented in [iceberg.md](../docs/iceberg.md); compaction ends it |
| The name mapping still wins over a partition value if the import does not keep that partition field | The table cannot hold a constant then, and the two agree in a well-formed table |
| `time '24:00'` is published although it is not a time of day in Iceberg | Refusing it would break PostgreSQL's type |
| A portal takes its snapshot at the first Execute, not at Bind. It survives ROLLBACK TO an earlier savepoint. Its last command tag counts all its rows | They show only the session's own changes or newer commits |
| A cancel request between two fetches ends the cursor, where PostgreSQL ignores it | The statement still holds its workers |
| No channel binding, direct TLS, protocol 3.2, or SASL start without an initial response. `is_superuser` and `session_authorization` are not reported | Clients negotiate without them or get an error |
| Uploads carry no checksum header, which Object Lock's retention requires | Such a bucket could not be collected anyway. Stored objects have their own checksums |
| Cleanup aborts every old multipart upload under the store's prefix | The store owns its prefix |

## Not read

`Encodings.md`, `Compression.md` and `PageIndex.md` (the decoders were read, and rest on the interoperability tests),
Iceberg's manifest and metadata schemas and most of its OpenAPI document (the library writes and reads them), PostgreSQL's
table of message formats, RFC 5802, the AWS SDK's Java source, and S3's user guide. Nothing ran against Amazon's service.
