# Tests that fail by chance

Two of four full runs on nearly the same code failed by chance: one on [a port](bugs/minio-port-in-another-range.md), and one on [a background completion of a purge](bugs/slow-completion-reopens-batch.md).
A race with a job that runs every 5 s, within a window of 20 ms, fails one run in 250. Repeating the tests unchanged cannot find it.

## Method

The in-process cluster tests ran on a scratch build in which `PeriodicTask` waits a random time of up to 100 ms, or 400 ms, between the rounds of compaction, indexing, purges, audits, checkpoints and the storage of views.
Heartbeats, leases and timeouts were unchanged. Such a build only gives leads, because it makes a possible order of events frequent.
Some runs also delayed 4% of the store's calls by 3 to 250 ms. The machine had 32 cores, and a load average of 30 to 170.

| Run | Classes | Tests | Failures |
|---|--:|--:|--:|
| Rounds within 100 ms | 127 | 2,542 | 4 |
| Rounds within 400 ms: SQL scripts, purges, restores and views | 39 | 1,731 | 0 |
| Rounds within 300 ms, and delays | 133 | 2,606 | 1 |
| Rounds within 60 ms, and delays: 13 classes, repeated | 91 | 1,459 | 2 |
| Rounds within 100 ms, and delays: the 20 classes that changed last, three times | 60 | 1,797 | 3 |
| Unchanged build, on two cores beside a busy loop | 15 | 227 | 0 |
| Unchanged build, with node processes | 9 | 46 | 0 |
| Unchanged build: the reproductions with timeouts, threads or small heaps | | 81 | 0 |

Starving the CPU found nothing. Every failure came from a background round.

## Findings

| Test | Cause | Change |
|---|---|---|
| `MaterializedViewTest.aPurgeLeavesNoErasedValueInASegment` | [A NULL key stored an erased value](bugs/null-key-keeps-erased-value.md) | The system |
| `PurgeTest.purgeReplacesSpanningIndexBeforeItDropsIt` | [A purge left an output unindexed](bugs/purge-leaves-output-unindexed.md) | The system |
| `AutomaticViewTest.aViewSurvivesAPurgeIfLiveRowsHaveItsConstants` | [A purge deleted a new chain](bugs/purge-deletes-new-view-chain.md) | The system and the test |
| `FreedSlotsTest` | [A restore took a compaction for a lost ERASE](bugs/restore-takes-compaction-for-lost-erase.md) | The system |
| Two of `BackupTest` | [They assumed that no compaction runs](bugs/tests-race-compaction.md) | The tests |
| `ObstructedPurgeTest.failedCollectionBlocksPurgeOnlyWithObjectOfDroppedTable` | Probably a background completion that preceded the expiry of the dropped table, which is a valid order | None |
| `DroppedCopyTest.rewriteLeavesTimeForDroppedTablesOfOtherOwners` | Probably `purgeIfDue` skipped the table, because a background round had its job | None |

The last two have their own cluster, and take about a second. Its first round of purges with any work comes after 10 s.

## Wrong guesses

- The erased value in a view first looked like a late write of an old chain, and then like a lost delta, which would have been a wrong answer. Queries after each step ruled the second out. The page had seven keys `k3` for four groups, which pointed to the NULL keys.
- Ending a view's chain when the purge completes did not make its test deterministic, because two completions can overlap.

## A run on an overloaded machine

A full run at 4ce906c6 shared its 32 cores with the final promise check and four bug scripts at a time, at a median load of 173. Three tests failed:

- `HistoryTest`: after a restart with an empty disk, a coordinator committed again only after about a minute, and the step missed its limit of 90 s. The other coordinator kept committing. That step took 27 and 34 s in two other runs. It is the README's known issue of saturated cores, and nothing was changed.
- `ConsoleHistoryTest`: a statement that runs until its timeout was not the first by CPU time in the history. It probably got little CPU in its 1.5 s. Its timeout is now 6 s.
- `clock_moves_in_daily_steps.py` printed nothing, so it probably reached the runner's timeout of 300 s. It started 12 coordinators, which takes over two minutes of CPU time. Its two cases are now two scripts, with the same steps and checks. No second reader has seen these two changes.
