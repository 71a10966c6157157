# Probes of spanning indexes time out beside heavy maintenance (open)

**Found by** the main job on 300 workers, while 74 indexes were unmerged, and on 100 workers during a purge's rewrite.

**Symptom.** A lookup waits for its timeout, and then scans the index's files. Its answer is right.

**Suspected cause.** A load on many workers commits one index for each 32 runs, and merges them only in the next round. A lookup probes each with two reads,
under the same prefix, and so the same request limit, as the reads of maintenance. This was not reproduced: 74 such indexes need about 10 billion entries.

**Considered.** Committing only the merged index leaves lookups without any for longer. Merging all runs at once needs a read of every run for every part.
A prefix of their own for indexes would change the stored format.

**Partly fixed.** A probe that had timed out kept its request and its retries, so every lookup added to the overload, and waited a second for nothing.
An index now gets no probe while four of its probes are overdue. Interrupting them was rejected, because an interrupt closes any file channel that the thread is using. The gain on many machines was not measured.

**Test.** `SpanningIndexTest.stalledIndexGetsFewProbesAndIsUsedAgainAfterward` covers that limit. No test shows the unmerged indexes, which need that many entries.
