# A MERGE marked rows of a file outside its snapshot (closed by a revert)

**Found by** the combination test, with seed 19.

**Symptom.** With commit 2196d8ba, the second MERGE of a transaction failed, because it marked rows of a file that its snapshot lacked.

**Cause.** Not confirmed. The likely one is `RemovalCapture.extendInputs`, which listed files from its own snapshot for every scan whose id exceeded those that it had seen in the plan.

**Fix.** Commit 80a437a4 reverted the change, which had no measured gain. That method no longer exists.

**Test.** The stored script `second-merge-with-erase-key.txt` of `CombinationTest`. Commit 9f646e97 records that it fails just before the revert.
