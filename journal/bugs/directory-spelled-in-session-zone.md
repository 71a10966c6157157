# ADD FILES doubled a file under two more spellings of its directory

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** A copy in `month=1` was added after log format 4 had adopted `month=01`. So was a copy under the same instant with an
offset.

**Cause.** Format 4 recorded only the spelled text. The normalization parsed instants in UTC, but the adoption in the session's zone.

**Fix.** Both parse in the session's zone, and a lookup also tries an integer with two digits.

**Cost.** More lookups. Other spellings of format 4, such as `month=001`, cannot be recovered from a digest.

**Test.** `ChangedFilesTest.refusesCopyUnderAnotherSpellingOfAnInstant` and `refusesCopyOfFileThatWasRecordedOnlyWithPaddedInteger`.
