# COPY changed values within lists, maps and structs

**Found by.** An independent model-run test of the connectors and stored formats.

**Symptom.** A nested duration of 5 seconds became 1388:53:20, INT96 moved by the session's offset, and unannotated `abc` became
`\x616263`. COPY also refused Wharf's own export of `jsonb[]`.

**Cause.** The rules for such values applied only to top-level columns. A nested column was decoded as its stored type, and its cast
parsed the text of each scalar.

**Fix.** `ImportedTypes` applies the rules to each leaf, and refuses a pair of types that a top-level column refuses. The strings of a
list are parsed as the array's element type. Refusing bytes and INT96 too was tried first, but Impala and Spark write them by default.

**Cost.** Nested durations, and nested integers for `boolean`, `date` or `bytea` fields, are refused with 42804.

**Test.** `LoadedValuesTest`, `copy_parquet_changes_nested_values.py`.
