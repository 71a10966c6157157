# Adoption and Iceberg publication

## Adoption

**Problem.** A table must take over 400,000 files without a copy, and a repeated statement must not
count a row twice.

- *Idempotence.* Comparing with the live files is wrong: compaction or a DELETE removes an adopted
  file, and the next statement would bring its rows back. The table keeps a 128-bit digest of every
  location that it ever adopted.
- *Column identity.* Each file stores the field id of each column by position, so a scan needs no table
  definition and renames cost nothing. Iceberg has only one name mapping for a table, so the table also
  records every name's first meaning and refuses a file that would contradict it. Without that, Wharf
  and other engines would read different columns.
- *Equality deletes* are resolved with sets of boxed values. An import runs once, so the join operator
  was not worth wiring in. Its speed was not measured.

## Publication

Options: publish every commit, publish periodically, or publish when the catalog is asked. Only the last
was built: it is as fresh as the request and costs nothing when no one reads. Its price is the first load.

The library's own commit API assigns sequence numbers and row ids, which must be Wharf's. So manifests
are written with explicit EXISTING entries, and the manifest list with the library's Avro writer.
An update compares the file list with a hash map in memory, which is O(files), and writes O(change).

PyIceberg applies every vector in a Puffin file, not only those that manifests name. A stale vector is
harmless while deletes only grow, but not after RESTORE. So each delete manifest owns its Puffin file.

## Measurements

200 million rows in 400,000 files of about 24 KB (9.4 GB) in a local directory; one coordinator with a
5 GiB heap and two workers. The machine's load average was 43 to 89 on 32 cores and the cluster ran at
idle priority, so the times are upper bounds.

| Step | Result |
|---|---|
| `ADD FILES`, two runs | 33 s and 43 s. The workers read one 16 KiB tail of each file (6.1 GiB) in 59 CPU s; the coordinator used 102 CPU s. The change manifest has 195 MB. |
| The same statement again | 5.5 s, 0 files |
| First `loadTable`, two runs | 6.0 s and 6.6 s; 394 objects, 45 MiB |
| `loadTable` of an unchanged table | 7 ms |
| 23 loads in 30 s, during 892 one-row DELETEs and UPDATEs | median 0.33 s, maximum 0.40 s; 74 KiB written for each |
| After one UPDATE of 164,383 rows in 30 days' files | 1.1 s; 69 objects, 11 MiB |

The last two rows use writes that prune. [many-files.md](many-files.md) has `mixed` on this table, and
publication during it.

## Wrong guesses

- `IcebergGenerics` ignores name mappings and falls back to positions, so it cannot check adopted files.
  The test composes the library's Parquet reader and delete filter instead.
- A name mapping may omit the id of an ignored column, but PyIceberg then fails. Ignored columns get
  unused ids. It also needs ids inside nested columns, which Wharf does not record.
- Listing leases before raising the fence is not enough: a lease may be written in between. The collector
  lists them again afterward.

## Tables that Spark wrote

Spark 3.5 with Iceberg 1.10.1 wrote 22 kinds of table for a check outside CI: versions 1 to 3, position deletes and vectors, five partition
transforms, evolved partitions, renamed and widened columns, a branch, migrated files, and nested columns with evolved fields. One
is refused, because its delete files are Avro. Wharf exports Spark's rows for the other 21, and Spark reads the same rows through the catalog after an
UPDATE and after `OPTIMIZE`.
