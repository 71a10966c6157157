# A purge could leave its last outputs without a spanning index

**Found by** `PurgeTest.purgeReplacesSpanningIndexBeforeItDropsIt`, on a [build with frequent background rounds](../test-races.md).

**Cause.** A background round indexed five of the purge's six outputs. The purge then skipped the sixth, because no index is built for fewer than four files. Lookups scanned that file, so no answer was wrong.

**Fix.** That minimum does not apply to a purge. The minimum cost of the lookups still does.

**Test:** `IndexingPolicyTest.purgeCoversLastOutputThatBackgroundRoundLeft`.
