# An S3 key with a line terminator was read as a local path

**Found by** an independent model-run test of the fixes to ADD FILES.

**Symptom.** ADD FILES of an S3 directory failed with 58030 if one key had a line terminator.

**Cause.** The pattern of S3 locations lacked DOTALL, which showed once [globs matched such keys](glob-skips-line-terminators.md).

**Fix.** It has that flag, at no cost.

**Test.** `ExternalFilesTest.parsesS3LocationWithLineTerminator`.
