# Spark's range filters missed a file of only NaN

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** `f > 5` omitted the row of a one-row INSERT with NaN.

**Cause.** Iceberg skips a file whose published count of NaN equals its count of values.

**Fix.** The count is not published for such a file.

**Cost.** None was measured.

**Test.** `ReaderDefectsTest.javaReaderFindsFileOfOnlyNan`.
