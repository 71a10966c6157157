# Views kept their memory when the heap was full

- **Found by:** the sum of the shares in [the heap budget](../heap-budget.md#a-second-pass). `HeapBudgetTest` had checked it only from 4 GiB. No run has shown an exit from it.
- **Cause:** below 4 GiB, the shares that never yield added up to 1.07 heaps. Views had an eighth of the heap, and kept it while `HeapGuard` failed tasks.
- **Fix:** before it fails tasks, the guard evicts segments of the largest views, declared or not, down to a thirty-second of the heap. No view is filled while the heap is under pressure. Workers drop their divided files at the same point.
- **Cost:** queries scan the evicted partitions until they are filled again.
- **Test:** `ViewEvictionTest` checks which segments the guard evicts, and `HeapBudgetTest` the sum on every heap from 256 MiB. No test covers the divided files, or the pause of filling.
