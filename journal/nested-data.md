# Nested data

**Problem.** One list column refused a whole Iceberg import, dbt could not create an array column, and `attrs::json ->> 'carrier'` raised 0A000.

## The representation

| Option | Outcome |
|---|---|
| List and struct vectors, as in Arrow | Not built. Every gatherer, builder, hash table, sorter, spill file, cache and codec switches over four physical types, and would need a fifth. |
| Text in vectors and in files | Not built. Iceberg has one schema for a table, so an adopted struct beside a rewritten string breaks every other reader. |
| Text in vectors, and Parquet's nested types in files | Chosen. Arrays were already text. Operators, exchanges and caches did not change. |

A struct or a map is `jsonb` with a declared structure, which is a type modifier like the length of a `varchar`. The assignment cast
converts a value to exactly the text that the file will return, so `RETURNING`, caches and later scans agree.

The text does not order as the values do, and `1.0` equals `1.00`. Teaching each hash and sort path about that would have touched
their fast cases, so the planner compares a computed key instead.

## What failed

- The reader first seemed to need only the file's schema. A plain `numeric` prints without trailing zeros, a widened float has more digits, and
  Iceberg renames struct fields by id, so it takes the table's field.
- Jackson failed with "No entry 'type' found" on `Type` and `Type.Member`, which contain each other. `MessageCodec` has a deserializer for the second.
- Marking the element lookup as partial put a barrier above the length of `jsonb_array_elements`, so `WHERE jsonb_typeof(j) = 'array'` no longer guarded it.
- Spark 3.5's own vectorized Parquet reader failed on exported lists of strings in DELTA_LENGTH_BYTE_ARRAY, which parquet-java, DuckDB and Iceberg
  read. Exports use PLAIN.
- `unnest` of 500,000 elements was canceled after 100 s. Every row repeats the array, so batches shrank to a few rows, each batch compared
  3.4 MB with the cached array, and a subquery's array was cast again for each element.

## Speed

`bench-sql nested`, 5 million rows, 8 cores. CPU milliseconds, medians of 3. The first column ran on 4 threads and the others on 8, where an
unchanged statement took about 20% more CPU time (`json_contains`: 1,230 and 1,510).

| Statement | Row kernels | `MemberEvaluator` | DuckDB |
|---|--:|--:|--:|
| `json_path_sum` | 1,480 | 1,090 | 1,680 |
| `array_length` | 1,020 | 530 | 110 |
| `unnest_strings` | 1,430 | 1,030 | 500 |
| `unnest_rows` | 5,780 | 4,170 | 600 |
| `row_field` | 1,180 | 940 | 60 |
| `json_build` | 6,110 | 7,170 | 1,040 |

The guess was that a loop without copies would make lookups three times faster. It gained 20% to 50%, and the profile of `row_field` was flat:
scanning, comparing keys, parsing the number and hashing the string. Replacing a tree set by an array in the sort of keys gained nothing for `json_build`.
So scans now read a struct's field as a flat column, which took `row_field` from 940 to 60 ms of CPU time, as in DuckDB. Lists of structs are still searched as text.
