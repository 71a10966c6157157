# Bug: a seed of the view simulation did not replay

**Symptom.** `ViewSimulationTest.seedReplaysExactly` once gave two trace hashes for seed 4.

**Finding it.** Seven runs of each of 40 seeds diverged for seeds 7 and 34. In a trace with the caller of each scheduled event,
the first difference was a job of `DeltaService` that computed the deltas of one more view. Seeds 4, 7 and 34 all evict more
than 200 deltas by size in one run.

**Cause.** The uncommitted deltas were in a Caffeine cache with a maximum weight. It admits an entry by a frequency sketch of
the keys' hash codes, and the key includes the identity hash of its `View`. Answers were right, because a missing delta is
computed again. The policy also fits badly: a delta is read once, so its frequency says nothing, and the cache could reject
the delta of a write that is about to commit in favor of that of an aborted one.

**Wrong guesses.** `SegmentWriter.progressByView` and `DeclaredViews.namesByView` are also hashed by identity, but nothing
depends on their order.

**Fix.** `DeltaBuffer` evicts in the order of completion. Four runs of each of the 40 seeds then gave one hash for each seed.
