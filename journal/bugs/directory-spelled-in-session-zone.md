# ADD FILES doubled a file under two more spellings of its directory

**Found by.** An independent model-run test of the fixes of loads and exports.

**Symptom.** A copy in `month=1` was added after log format 4 had adopted `month=01`. So was a copy under the same instant with an
offset.

**Cause.** Format 4 recorded only the spelled text. The normalization parsed instants in UTC, but the adoption in the session's zone.

**Fix.** Both parse in the session's zone, and a lookup also tries an integer with two digits.

**Cost.** More lookups. A digest does not reveal the other spellings of format 4.

**Second fix.** For `month=001`, a lookup also pads all integers of a path to each width from 3 to 6. A width for each directory was rejected, since the lookups would multiply.
Under any other spelling, [the comparison of rows](rewritten-file-doubles-rows.md) finds a file whose rows are live.

**Test.** `ChangedFilesTest.refusesCopyUnderAnotherSpellingOfAnInstant`, `refusesCopyOfFileThatWasRecordedOnlyWithPaddedInteger` and `refusesCopyOfDeletedRowsThatWereRecordedOnlyWithWiderInteger`.
