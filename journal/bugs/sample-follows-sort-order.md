# The sample of ADD FILES had the period of a sorted file

**Found by.** An independent model-run test of the loaders.

**Symptom.** A compacted file of 640 groups, of which 90% was old, was adopted, so its rows doubled.

**Cause.** The 64 rows were evenly spaced, so each was the first of its group.

**Fix.** The row of each of the 64 ranges has a hashed offset. The choice stays repeatable.

**Test.** `RewrittenFilesTest.refusesSortedFileWhoseGroupsStartWithNewRows` and the test after it.
