# `read_csv` took a row with `NA` for the header

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** Below the header `,,amount`, the first row was dropped and named the columns.

**Cause.** Only one unnamed index column was recognized, and any word above numbers proved a header.

**Fix.** Any number of unnamed columns may precede the only name. `NA`, `null` and the like prove nothing.

**Cost.** A padded title that is not in the first column [needs its columns listed](title-in-later-cell.md).

**Test.** `InferredColumnsTest.keepsFirstRowBelowSeveralUnnamedColumns` and `refusesUncertainHeader`.
