# A purge could leave a surviving view unstored

**Found by** `AutomaticViewTest.aViewSurvivesAPurgeIfLiveRowsHaveItsConstants`, on a [build with frequent background rounds](../test-races.md).

**Cause.** A purge evicts the caches, and then deletes every stored chain with constants. The leader starts a new chain after the eviction. If it did so before the deletion, it went on to extend a chain without a base, so a restart had to scan the table. No answer was wrong.

**Fix.** Such a chain also ends when a purge of its tables completes.

**Left.** A second, overlapping completion can still delete the chain that followed the first one. That costs a scan after a restart, until the view gets its next base.

**Test.** The same test, which now stores the view just before the deletion, and lets only its VACUUM complete the purge.
