# One INT96 column changed the type of the others

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** Outside UTC, once a statement stored one INT96 column in a `timestamp`, `WHERE b < now()` and `b::timestamptz` gave 42804. `b::text::timestamptz` moved by the session's offset, and `extract(hour FROM b)` changed.

**Cause.** [The earlier fix](int96-shifts-into-timestamp.md) chose one type for all INT96 columns of a statement.

**Fix.** `Int96Columns` records from which columns each value derives, and only those that would move become `timestamp`. If such a value is cast to `timestamptz` unchanged, `Int96Instants` converts it in UTC, so one column can serve as both.
The rewrite includes the query for erased keys, which must select the same rows. It stops where a value is stored, because RETURNING and policies see an ordinary column.

**Cost.** A statement is bound up to three times. `coalesce(a, now())` into a `timestamp` is still refused, since its operands need different conversions. `localtimestamp` works there.

**Test.** `InferredColumnsTest.keepsInstantBesideInt96InTimestampColumn`, `storedInt96HasNoInstantInReturning` and `skipsErasedKeyOfRowThatItsInstantSelects`. `refusesInt96ThatEitherTypeWouldShift` now uses `date_trunc`, because its former statement succeeds.
