# `read_parquet` gave other values than COPY

**Found by.** An independent model-run test of the connectors.

**Symptom.** INT96 instants moved by the session's offset on INSERT, and Arrow durations were integers in mixed units. Nanoseconds were
truncated silently.

**Cause.** The inferred type was the decoder's type, which ignores what INT96 and the Arrow schema mean.

**Fix.** `ImportedTypes.inferType` gives `timestamptz` and `interval`, and every file is compared by that type. An inferred column
refuses nanoseconds (22008). Durations within lists and structs are [refused](nested-durations-mix-units.md).

**Cost.** The types of such columns change. A column that is listed with its type behaves as before.

**Test.** `InferredColumnsTest`.
