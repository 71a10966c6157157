# ADD FILES of a compaction's output committed beside that of its input

**Found by** an independent model-run test of purges and adoption.

**Symptom.** Both statements committed, and the input's rows were doubled. One after the other, the output was refused.

**Cause.** The commit validated that the output's row digest was still absent, but not the markers of a contained file.

**Fix.** It also validates the first markers of the statement's 4,096 smallest row hashes.

**Cost.** Up to 4,096 more digests in the commit request. Concurrent statements whose files share a row can now fail with 40001, and the retry decides.

**Left.** An input that is under about a thousandth of the statement's rows can be missed. If the output commits first, only the sample of live rows would show it, which is not validated.

**Test.** `RewrittenFilesTest.conflictsWithConcurrentAdoptionOfContainedFile`.
